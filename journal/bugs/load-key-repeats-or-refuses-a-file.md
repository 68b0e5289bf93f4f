# A load's key repeats a file, or refuses its own retry

- Id: clients-31
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_key_repeats_or_refuses_a_file.py`

## Symptom

With one key, `./exports/a.csv` and `'./exports/*.csv'` stored the file twice. A repeated command failed at a file that had created its table, or whose column had been widened since, and advised a new key.

## Cause

The key hashed the path's bytes. The gateway parsed a file before it looked at the key, and the fingerprint covered the values after their conversion.

## Fix

The path is normalized lexically; a relative and an absolute path stay different. Half of a load's fingerprint now hashes the uploaded bytes, and is compared before the parsing. The other half is that of the values, so keys of 0.3.0 still match, and so does a file with other bytes and the same values.

## Cost

A key that is misused for other data is taken for a duplicate with a probability of 2^-31 instead of 2^-44. A gateway of 0.3.0 answered a retry of a newer gateway's load with `key_reused`, until [a later fix](load-retry-is-refused-after-a-failback.md). The key of a path that starts with `./` changes, so the command [also sends the earlier key](load-repeats-a-file-after-the-upgrade.md). Speed was not measured.
