# A restore forgets the fences if the replaced snapshot cannot be read

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_restore_of_a_damaged_database_forgets_fences.py`

## Symptom

A retry got `unused`. All copies of a catalog page were corrupted, the gateways restarted, and an earlier snapshot was restored. The first attempt was then not refused. Without the restart, it was.

## Cause

`inherit_facts` (crates/gateway/src/sequencer/replacement.rs) reads the fences from the replaced snapshot, and continues without them if that fails. This remains after [an earlier fix](restore-forgets-sessions-and-fences.md).

## Fix

The lost fences cannot be recovered, so the gateway refuses every id that could be among them. If the first term cannot read the replaced snapshot, it commits a record of the loss before it serves (`commit/fact_loss.rs`), and later replacements inherit that record.

- For `--idempotency-key-retention`, an attempt's fence id must start with a prefix that names the loss. The refusal, `conflict`, gives that prefix in a header, and the Python package and the commands repeat the attempt with it. An id with the prefix was chosen after the loss, so its fence is in the database.
- The records of sessions were lost in the same way: a session that had run `USE` wrote to another table. New session ids now carry 20 bits that name the loss, and any other session counts as lost.

| Rejected option | Why |
| --- | --- |
| Failing the term | The damaged database could not be restored |
| A copy of the fences in Raft | It changes the format of the state, and cannot hold a record for each session |
| An older snapshot's fences | It lacks the newest ones |
| Refusing each id once | The next attempt with that key may be a delayed one too |

An idle database's term reads the previous snapshot too. It records no loss if it has its lineage's marker, or if that snapshot is not retained, as in a clone.

## Cost

After such a restore, all open connections must reconnect. For the retention time, each write of the package or a command takes one more attempt, and those of release 0.3.0 are refused, because they ignore the prefix.
Protocol: the reply header `idempotency-fence-prefix`. Format: two more rows in the key table, which 0.3.0 keeps and ignores. A term's start makes one more query.
