# DuckDB 1.5 readers share a spill directory, and answer wrongly

- Id: answers-9
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the mount
- Test: `tests/regressions/test_old_readers_share_a_spill_directory.py`

## Symptom

About half of the concurrent spilling queries were silently wrong in three setups: the package's pool with one `temp_directory`, two ADBC connections of one process, and two processes with one alias on a mount in its own PID namespace.

## Cause

Instances of DuckDB 1.5 give their spill files the same names. `config` could replace a `Reader`'s private directory. The mount counted a process's open files only after a link had changed inside `connect()`, and never refused an alias.

## Fix

A `Reader` creates its private directory inside `temp_directory`. The mount refuses the spill link with EBUSY while the caller's process has the snapshot open twice, unless the file needs DuckDB 2.0, whose instances prefix their files.
All callers outside its PID namespace count as one process.

A directory for each instance is not possible: FUSE shows neither the instance behind a request nor the path by which a file was opened. The mount also cannot tell DuckDB 2.0 from 1.5 before the first file is created.
Files that were opened before a mount's restart are not counted, because their process is not recorded.

## Cost

On a file of a storage version before 2.0, some safe queries now get EBUSY unless they set `temp_directory`: those of DuckDB 2.0 in such a process, and concurrent readers outside the mount's PID namespace.
