# `restore` of an intact snapshot hangs if the gateway needs a page without a valid copy

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_restore_hangs_if_the_gateway_needs_a_lost_page.py`

## Symptom

All three copies of the latest snapshot's catalog page were corrupted, which is more than the guarantees assume. `verify` named the affected snapshot, and the runbook says to restore an intact one. The gateways began 78 terms in 150 s, which ended with "no storage node holds page", and `restore` printed nothing in that time. `recover` did not return within 25 s either. A clone of the intact snapshot accepted writes. With two corrupt copies, or a lost data page that the gateway did not read, `restore` works. Release 0.3.0 does the same.

## Cause

Only an active or a halted term can replace the database (crates/gateway/src/term/mod.rs:143). A page that cannot be read ends the term (crates/gateway/src/volume/mod.rs:296), and `record_failed_start` (crates/gateway/src/term/halt.rs:69) does not count that as a rejection, so the gateway never halts.

## Fix

A start that ends because a page has no valid copy counts as an engine's exit does (`record_lost_page`). After 10 of them the gateway halts, which lets `restore` replace the database, and it retries at doubling intervals in case a copy returns.
A lost chunk of the index was not run: a restore reads the old page table, so it probably still needs a clone.

## Cost

The `restore` of the test waits about 25 s for the halt.
