# One query of any reader aborted the query service

- Id: answers-14
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port, and one that tested limits
- Test: `tests/regressions/test_one_query_aborts_the_query_service.py`

## Symptom

A number of 70,000 digits, a COLUMNS before `set_config`, a chain of operators with no-break spaces, or 20,000 joins ended the process with all its sessions.

## Cause

Rust's format widths end at 65,535. A call's result column was found by its position in the select list. The limit on syntax trees counted the port's tokens, not sqlparser's, which also recurses for joins outside its own limit.
Every panic aborted.

## Fix

Each cause is fixed: `repeat`, a marker in the call's column, and one module for both uses of sqlparser that counts its tokens and joins and has a stack of 64 MiB.
The commands' table printer had the same format width, and has a unit test. The regression test also tries 18 kinds of chains at the limits.

Programs now unwind. A hook still aborts at every panic outside `contain_panic`, which encloses the port's message decoding, parsing, rewriting, parameter conversion and row encoding, and the JSON encoding over HTTP.
It does not enclose a whole connection, because the backend changes shared state. The request fuzzer was not extended.

## Cost

A catalog query can have 500 joins. The effect of unwinding on size and speed was not measured.
