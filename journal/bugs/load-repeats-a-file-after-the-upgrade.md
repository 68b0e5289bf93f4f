# A key that 0.3.0 used for `./a.csv` does not skip that file after the upgrade

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_repeats_a_file_after_the_upgrade.py`
- Known issue: A `load --idempotency-key` that ran with the 0.3.0 command stores its files again when the newer command repeats it, if their paths contain `./` or `//`. Finish such loads before upgrading.

## Symptom

A regression. `load t ./a.csv --idempotency-key k` on 0.3.0, then an upgrade and the same command: it succeeds and the rows are stored twice. Paths with `//` or `/./` do the same. Other paths, and `'./*.csv'` in quotes, are skipped. The changelog's notes warn of it, but a scheduled job that repeats one key over a growing directory never finishes.

## Cause

The key hashes the normalized path (crates/cli/src/commands/load.rs:222), and nothing looks up the key of the path as it was written.

## Fix

Not attempted yet. If the two keys differ, send the earlier one in a header, and let the gateway answer with its outcome if it is committed. Or hash a literal path as written, and keep only the normalization of patterns.

## Cost

Not measured.
