# POSITIONAL JOIN of a partitioned table pairs the wrong rows

- Id: answers-22
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_positional_join_of_partitions_pairs_wrong_rows.py`
- Known issue: POSITIONAL JOIN reads a partitioned table's partitions in no defined order, so it pairs the wrong rows. Join on a key instead.

## Symptom

400,000 to 800,000 of 800,000 rows that one writer stored in order are mismatched, differently on the gateway and the service.

## Cause

Inferred: the view's UNION ALL has no order below that join.

## Fix

Not attempted yet. Refuse the join on gateways and services. That does not cover a mount, where it was seen once too.

## Cost

Not measured.
