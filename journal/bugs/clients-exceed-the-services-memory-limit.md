# Clients take a query service's process far above its memory limit

- Id: availability-12
- Section: availability
- Rank: 2
- Status: fixed
- Found by: models that tested overload and resource limits and tested the previous round
- Test: `tests/regressions/test_clients_exceed_the_services_memory_limit.py`

## Symptom

With a limit of about 1 GB, the service's own process passed it in each of these four cases.

## Cause

`run_script` (crates/frontend/src/postgres/connection.rs) tokenizes whole messages outside every budget. Results are charged by their Arrow size, and formatted without a limit. No budget counts sessions' settings. Unread results are buffered by batch count.

## Fix

- The tokens of a PostgreSQL message above 64 KiB are counted before they are stored. They and the sessions' variables are charged to a budget (`session/client_memory.rs`), of which one token gets three quarters of what the others leave.
- A batch whose `ENUM` labels would add over 128 MiB is refused as text or JSON (`check_expansion`). The gateway's measure of decoded sizes has moved to `crates/values` for that.
- JSON is formatted in slices of about 1 MiB, so a client that does not read holds a few of those instead of four batches.

Not counted: the 16 MiB that each PostgreSQL connection may send at once, its prepared statements, and the field names of a list of structs as JSON.

## Cost

The port refuses SQL with more tokens than the budget holds, about 3 million with a limit of 8 GiB, by calculation. A value without a JSON form that follows the first MiB of a result now breaks the body instead of setting the status. Not measured.
