# Snapshots of two databases share size and mtime

- Id: answers-25
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_two_databases_share_an_mtime.py`
- Known issue: Snapshot files of different databases, such as a clone and its parent, can have the same size and mtime second, so `rsync -a` of one over a copy of the other keeps the old file. Use `--checksum`.

## Symptom

24 snapshots and 24 clones had 8 to 13 such pairs with different contents. `rsync -a` kept the wrong file.

## Cause

The mtime's second is the snapshot's id plus a hash of the database, modulo 60.

## Fix

No code was changed. Within the manual's promise that `mtime` is at most a minute before the seal, no complete fix exists: the files of one minute have fewer than 120 seconds to share, and any number of databases can seal files of one size in it.
The manual also promises distinct seconds within one database. One that seals every second therefore uses all of them, and any file of another database shares one.

Partial fixes were worked out, and not built:

| Option | Why not |
| --- | --- |
| A counter of the whole cluster | Above 60 seals a minute in the cluster, it breaks the promise within one database. It needs a field in the snapshot record, which a metadata node of 0.3.0 cannot decode |
| The counter in the microseconds of `sealed_at` | Stored snapshots have random microseconds, so one pair in 60 would lose that promise at the upgrade |
| The mount avoids the seconds that it has given out | A file's `mtime` would depend on the host and the order of lookups. After a restart, two snapshots of one database could share a second |
| A wider modulus, or a hash of the contents | `mtime` would be days before the seal, and unordered. `rsync -u`, `cp -u` and `make` would then skip newer snapshots of one database |

## Cost

Not measured.
