# A load stores a file twice if a link gives it a second path

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_stores_a_linked_file_twice.py`

## Symptom

With `latest` as a link to a directory, `**/*/*.csv` stored its files twice, and so did a link to a file beside that file. A command with a key loaded a linked directory again after a second link to it, with an earlier name, had appeared. 0.3.0 does the same.

## Cause

Only `**` compared real paths, and only those of directories. A key covers a path, and `**` takes the first of two links.

## Fix

Two different paths of one command with the same real path are refused before anything is loaded. Skipping one was rejected: in a content-addressed store, `day=1/a.csv` and `day=2/a.csv` can be links to one file and stand for different rows. A repeated path and a hard link still load.
With `--idempotency-key`, two links under `**` to a directory that is not listed otherwise are refused. A key of the real path was rejected: it would load everything again once the link's target has moved.

## Cost

Links to one file that are meant as separate inputs need separate commands.
