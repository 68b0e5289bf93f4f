# The count of missing pages omits the newest unsealed pages, so a disk roll loses acknowledged rows

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the core under faults
- Test: `tests/regressions/test_count_omits_newest_unsealed_pages.py`

## Symptom

Two of five storage nodes were down, so a statement's pages went to one replica and a substitute. Both nodes returned at once, and `under_replicated_page_count` was 0 for 6 s. Replacing the other three disks in that time, one by one, lost the pages.

## Cause

A node learns of unsealed pages from its peers, which listed only those of their last pass. Later polls come every 3 s, and count a page at its second sighting. A wiped substitute does not miss its surplus copy.

## Fix

A peer also lists the pages that have arrived since its last pass. After any member's restart, each node polls at once, and counts a page at its first sighting.

## Cost

One more poll of all peers by each node for each restart. No protocol change.
