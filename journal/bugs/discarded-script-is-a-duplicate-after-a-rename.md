# After a rename and a `table restore`, a discarded script is acknowledged as a duplicate

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of table restores
- Test: `tests/regressions/test_discarded_script_is_a_duplicate_after_a_rename.py`
- Known issue: If a keyed script fills a table that is later renamed, and `table restore` of the new name discards its rows, a retry succeeds as a duplicate. After a restore, repeat such scripts with new keys.

## Symptom

A keyed script created and filled `orders_new`. Other requests dropped `orders` and renamed `orders_new` to it. After `table restore orders`, the script's retry was acknowledged as a duplicate, although no table had its rows.

A regression of [table-restore-matches-keys-by-name](table-restore-matches-keys-by-name.md): 0.3.0 refuses the retry.

## Cause

`list_restored_tables` (crates/gateway/src/sequencer/commit/keys.rs) omits each restore whose table is not in the script's filter of names. The filter has the names at the time of the write.

## Fix

Not attempted yet. Store the position of the last rename with a restore, and apply the filter only to later writes.

## Cost

Not measured.
