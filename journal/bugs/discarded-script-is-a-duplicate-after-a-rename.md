# After a rename and a `table restore`, a discarded script is acknowledged as a duplicate

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of table restores
- Test: `tests/regressions/test_discarded_script_is_a_duplicate_after_a_rename.py`

## Symptom

A keyed script created and filled `orders_new`. Other requests dropped `orders` and renamed `orders_new` to it. After `table restore orders`, the script's retry was acknowledged as a duplicate, although no table had its rows.

A regression of [table-restore-matches-keys-by-name](table-restore-matches-keys-by-name.md): 0.3.0 refuses the retry.

## Cause

`list_restored_tables` (crates/gateway/src/sequencer/commit/keys.rs) omits each restore whose table is not in the script's filter of names. The filter has the names at the time of the write.

## Fix

A restore stores the position of the last commit that may have renamed a table, or of its term's start. A script's filter of names counts only if the script is not older than that. Otherwise the duplicate is bound again, as in 0.3.0.

## Cost

None.
