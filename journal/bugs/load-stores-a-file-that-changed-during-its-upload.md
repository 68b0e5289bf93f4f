# `load` succeeds with part of a file that is rewritten during its upload

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_load_stores_a_file_that_changed_during_its_upload.py`

## Symptom

An exporter opens its output file again, which truncates it, while `pagelayer load --mode replace` uploads the previous version. The command exits with 0, and the table is replaced by the first part of the rows. Neither version of the file had those rows. No document promises a check for `load`, and plain DuckDB was not compared.

## Cause

`create_request` streamed the file until its current end, and checked neither its size nor its modification time.

## Fix

The first attempt records each file's inode, size and modification time. The body ends with an error if they differ after the last byte, and a retry fails if they differ before it.

## Cost

A file that is appended to during its upload is refused too. Speed was not measured.
