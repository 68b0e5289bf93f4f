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
A counter of the whole cluster would keep up to 60 files a minute apart, but needs a field in the stored snapshot record; that is still to try. A wider modulus would put `mtime` days before the seal, which misleads `rsync -u` and `find -newer`.

## Cost

Not measured.
