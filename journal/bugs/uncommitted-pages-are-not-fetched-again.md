# A storage node never fetches an uncommitted page that it has freed before, so copies dwindle while `status` counts none as missing

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_uncommitted_pages_are_not_fetched_again.py`

## Symptom

An import is unfinished, or a large acknowledged write is unsealed because no gateway runs. A storage node is added, and the others free their surplus pages. When those pages are assigned to the old nodes again, they do not fetch them:

- After `node add`, `node remove` of the new node, or of an old one, waits with "the node is still handing over its pages". It had not ended after 120 s; without the import it took 1.5 s.
- Two added nodes die and are removed in turn, each after `under_replicated_page_count` has reached 0. The three old nodes then hold 84, 83 and 90 of 136 pages, and `status` shows 0 missing pages and no problem.
  The loss of one more disk destroys about 20 pages. The resumed `import` exits with 0, and `verify` finds 21 pages without a copy; in one run of four, the import failed instead.
  With the unsealed write, every term ends with "no storage node holds page".

Without the added nodes, or with the import committed first, the same faults lose nothing. With periodic seals, a gateway's pages are exposed only for seconds; an import's are for hours.
No operator is needed (seen once): one of four nodes was down twice, each time beyond `rereplication_delay`. After the first outage the others held all 136 pages; after the second 103, 100 and 106, with 0 counted as missing.

## Cause

From the code, and the controls: `free_pages` (`crates/storage/src/reconciliation/pages.rs:218`) removes a surplus page from `Ledger::surplus`, but not from `Ledger::unclassified`. `update_missing_unsettled` (line 252)
subtracts that set from its candidates, so the node takes the page as held. It also goes on listing the page to its peers (line 155).

## Fix

A freed page leaves `unclassified` too, so the node neither lists it to its peers nor takes it for held. An import still does not confirm the pages of its saved parts before it commits; that matters only if more than one disk is lost at once.

## Cost

None expected; not measured.
