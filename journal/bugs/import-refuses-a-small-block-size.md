# `import` refuses a valid file with a small block size

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that ported the scripts of known bugs to tests
- Test: `tests/regressions/test_import_refuses_a_small_block_size.py`

## Symptom

The import of a file with `BLOCK_SIZE 16384` and 300,000 or more BIGINT rows failed with "the gateway cannot read the file" and a checksum error. A file with 100,000 rows was accepted. 0.3.0 imports such a file with 8 million rows.

## Cause

From reading: since the fix of [imported-keys-name-foreign-sequences](imported-keys-name-foreign-sequences.md), the gateway opens the uploaded file before it commits (`get_highest_key_sequence`). The error is the same as in [table-restore-fails-on-valid-snapshots](table-restore-fails-on-valid-snapshots.md), where the volume serves a pinned snapshot with the current term's geometry.

## Fix

The volume splits a read of a mounted snapshot by that snapshot's block size, instead of the term's.

## Cost

None.
