# A key that 0.3.0 used for `./a.csv` does not skip that file after the upgrade

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_repeats_a_file_after_the_upgrade.py`

## Symptom

A regression. `load t ./a.csv --idempotency-key k` on 0.3.0, then an upgrade and the same command: it succeeds and the rows are stored twice. Paths with `//` or `/./` do the same. Other paths, and `'./*.csv'` in quotes, are skipped. The changelog's notes warn of it, but a scheduled job that repeats one key over a growing directory never finishes.

## Cause

The key hashes the normalized path (crates/cli/src/commands/load.rs:222), and nothing looks up the key of the path as it was written.

## Fix

If a path differs from its normalized form, the command also sends the key of the path as it is written, in a header. The gateway uses that key if it is committed. A gateway of 0.3.0 ignores the header, so the gateways must be upgraded before the command.

## Cost

Not measured.
