# `load` succeeds with part of a file that is rewritten during its upload

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_load_stores_a_file_that_changed_during_its_upload.py`
- Known issue: `pagelayer load` does not notice that a file is truncated or rewritten while it uploads, and commits the part that it read, also with `--mode replace`. Write files under another name, and rename them.

## Symptom

An exporter opens its output file again, which truncates it, while `pagelayer load --mode replace` uploads the previous version. The command exits with 0, and the table is replaced by the first part of the rows. Neither version of the file had those rows. No document promises a check for `load`, and plain DuckDB was not compared.

## Cause

`create_request` (crates/cli/src/commands/load.rs:250) streams the file until its current end. `Input::size_bytes` is used only for the progress bar, no `content-length` is sent, and the modification time is not checked.

## Fix

Not attempted yet. End the body with an error if the bytes read, or the descriptor's size or modification time, differ from those at the open.

## Cost

Not measured.
