# During an upgrade, a gateway of 0.3.0 refuses the retry of a load that a newer one has stored

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_load_retry_is_refused_after_a_failback.py`
- Known issue: If a gateway of 0.3.0 takes over from an upgraded one, it refuses the retry of a stored keyed load with `key_reused`. Do not load the file again under a new key. Upgrade the active gateway directly after the standby.

## Symptom

With only the standby upgraded, it took over and committed a keyed `POST /v1/load`. The gateway of 0.3.0 took over again, and answered the retry with `key_reused`, not applied, and "use a new key". A job that obeys stores the rows twice.
The test suite has no build of 0.3.0, so the test compares the stored fingerprint with the one that 0.3.0 stored for the same load. With that release it passes.

## Cause

[An earlier fix](load-key-repeats-or-refuses-a-file.md) put a hash of the file into the high 32 bits of the stored fingerprint (`Fingerprint::to_stored`), and 0.3.0 compares all 64.

## Fix

Three changes were worked out, and none was built:

| Option | Why not |
| --- | --- |
| A second record for the file's hash | An append's log record holds one key record, and 0.3.0 cannot replay another layout. Loads would have to leave the append path |
| The fingerprint of 0.1.0, which 0.3.0 accepts | It covers neither values nor files, so a key that is reused for another file would drop that file silently |
| No file hash | That undoes the earlier fix, whose trigger needs no upgrade |

## Cost

None.
