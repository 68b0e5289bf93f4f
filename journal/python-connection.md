# A DuckDB connection on the gateway

## Problem

Readers moved by changing a path, but each ingest job needed a rewrite: jobs name files and DataFrames in SQL, and keep transactions
open across calls. dbt did not run.

## Where a statement runs

| Option | Result |
| --- | --- |
| Send it to the gateway, and run it locally after an error | Rejected: any error fails a transaction |
| Mirror the gateway's catalog locally, and bind there | Not built: the mirror is stale after any other client's DDL |
| `get_table_names` | It binds, fails on a missing target, omits files, and gives no positions |
| **`json_serialize_sql`, and the gateway's binder for names that could be both** | Chosen |

DuckDB serializes only queries. INSERT, UPDATE and DELETE parse as the body of a CTE. MERGE, CREATE AS, CALL and a PIVOT without an IN list do not,
so their other tokens are overwritten with spaces, which keeps every offset. A subquery in a WHEN clause of MERGE is therefore not seen, and fails on the gateway if it reads local data.

Relations are DuckDB's own, built over an empty placeholder query. `sql_query()` gives their SQL, in which the placeholder is replaced. That avoids both a second
implementation of about 100 methods and DuckDB's private binding calls.

## Types

Arrow alone cannot tell HUGEINT from DECIMAL(38, 0), or UUID from VARCHAR. A DESCRIBE for each result with a string column would double the round trips and
does not cover RETURNING, so the gateway names these types in field metadata. Uploads send them as text and cast them back, because
`arrow_lossless_conversion` would also change the user's own Arrow results.

## Sessions

An upload is a temporary table, which gives a session state, and a session with state cannot fail over. So the client tracks whether the *user* created state, repeats
uploads and the time zone in a new session, and closes a session that held only uploads. A plain `INSERT ... SELECT` of local rows is a bulk ingest instead, so it takes the append path.

ADBC cannot repeat a failed commit, and an empty commit with the same key succeeds whether or not the key is known. The client sends a different, empty write with that key:
a refusal proves that the commit took effect, and success takes the key.

## dbt

`modify_cursor` lets a plugin replace each cursor, so nothing is patched. dbt derives the database's name from `path`, hence the placeholder attachment.
`disable_transactions`, which a prototype needed, is not used: a seal between dbt's two renames would publish a snapshot without the table.

## Wrong guesses

- A failed statement fails DuckDB's transaction, but a failed `table()` or `sql()` does not. COMMIT after it rolled back silently, as DuckDB does after a failed
  statement, and so lost writes that DuckDB would have kept. It now raises an error.
- Evaluating a local source query whole dropped its COLLATE, and took the defaults from `VALUES (..., DEFAULT)`.
- TLS depends on the address, not on `tls.ca_file`.
- ADBC reports "transactions not supported" when no gateway answered while it connected. Only the test that kills gateways under load found it.

## Speed

`python -m bench.connect`, on a 32-core VM at a load average of about 50, so only ratios mean much.

Skipping ADBC's prepare and close was expected to pay for the analysis. It did not: a query with a literal took 20.4 ms against ADBC's 16.1 at the median, and one with dates and
decimals 26.4 against 18.2. Serializing a parse tree took 2.5 ms, and converting a result through DuckDB 4.8 ms. Statements that differ only in constants
now share a tree, and pyarrow converts the types for which it agrees with DuckDB. That left 1.0 and 1.3 ms more than ADBC.
Preparing a statement with parameters on each call cost 5 to 8 ms more, so the prepared statement is now reused.

A load of 5 million Parquet rows takes three times DuckDB's time: 1.3 to 2.1 s to read and spool it, and then the upload and the insert. Overlapping the spool with the
upload would give about 2x. It is not built, because the ingest's timeout needs the size in advance, and a read error must never end the stream cleanly.
The reader's peak memory was 0.7 to 1.0 GB for 5 million rows and 0.6 to 0.9 GB for 15 million, under varied read-ahead and memory settings; 0.2 GB of it is the imports.

An insert with a parameter took 4.6 ms more than through ADBC, at a load average of 7 to 42. As one `DoPut`, instead of a bind and a query, it takes -0.1 to 0.5 ms more at a load
average of 4; the old code was not measured at that load. `CREATE TABLE AS` as an ingest, instead of a temporary table, took 2.03 to 2.28 s against 2.25 to 2.60 s on an idle machine.
The spool takes only 0.3 to 0.5 s, whatever the streaming buffer, so the guess above was wrong: overlapping it would leave about 2.7x. The limit is the gateway's ingest (file-loading.md).

Beside the freight load on a shared machine, refresh p99 during dbt builds was 7.8 s against 0.22 s, from one stall. On an idle machine it was 114 against 112 ms, and the slowest
of 3,000 refreshes took 145 ms. That one run does not prove that other processes caused the stall.

## Power loss of a gateway

On separate machines, a dbt build hung after its gateway lost power: the driver's socket had the kernel's keepalive of two hours, and ADBC has no option for it.
The package now finds its sockets to the gateway in `/proc/self/fd`, and shortens their keepalive. The first version set only that, but Linux sends no probe while data is
unacknowledged, so it also sets `TCP_USER_TIMEOUT`. In a network namespace that dropped the gateway's packets, a statement moved to the standby after 8 to 16 s, against
its call timeout of 40 s before. A socket that gRPC opens by itself, as after 30 idle minutes, is covered only from a later call.

## Checks of the release

At commit ef729f1, all 81 scripts of the differential test equal DuckDB, and so do the 71 without session state across a failover. The wheel runs the migration guide outside the checkout.
`python -m bench connect dbt` built its project of over 20 models three times with results equal to a local build. Its timings are void: other work held the load average at 150 to 210 on 32 cores,
the first build took 234 s, the freight jobs fell up to 128 s behind, and the load had ended before the second build. So the only valid ratio is still the 1.02 above, from earlier code.

At the median, the three small queries took 5.3, 2.6 and 6.0 ms more than ADBC's 25 to 27 ms at a load average of about 40, with 1,000 samples each. With 200 samples at a load average of 30
they took 6.1, 3.2 and 6.1 ms more, and the two inserts 1.7 and 4.1 ms less. That misses the target of 2 ms, which the earlier 1.0 to 1.2 ms met. ADBC itself was slower than its 16 to 18 ms above.
No idle machine was available to tell whether the load or a later change is the cause.

Two later runs with 1,000 samples missed it too. Medians in ms, with the load average at the end of each case:

| Case | Run 1: `connect`, ADBC | Load | Run 2: `connect`, ADBC | Load |
| --- | --- | --- | --- | --- |
| Query with a literal | 36.0, 30.0 | 45 | 36.5, 31.5 | 95 |
| Query with a parameter | 32.8, 30.3 | 45 | 34.9, 31.8 | 83 |
| Query of dates and decimals | 34.3, 29.4 | 60 | 26.5, 22.5 | 42 |
| Insert with a literal | 17.0, 18.3 | 61 | 11.6, 12.5 | 32 |
| Insert with a parameter | 9.9, 14.9 | 60 | 9.0, 12.0 | 30 |

`python -m bench connect dbt --duration 150` gave no ratio either. The load average rose from 57 to a five-minute mean of 131, and refreshes fell 75 s behind. The three builds equalled
a local build. Then the freight load's final audit failed with `FileNotFoundError` when it read the size of its snapshot. Probably a build that outlasted the load sealed a newer one,
and the benchmark's retention of 1 s removed the audited one; that was not confirmed.

Rolling upgrades from 0.1.0 under the history checker had no violation: seed 1 shortly before that commit, and seed 2 on it.

Later changes to loads are in [slow-interfaces.md](slow-interfaces.md).

A third run of small statements, at a load average of 9 to 15, gave these medians for `connect` and ADBC, in ms: 28.8 and 24.4 with a literal, 26.0 and 23.4 with a parameter, 28.9 and 25.3 for dates and decimals,
and 17.4 and 19.2, and 16.3 and 23.9, for the inserts. So saturation does not explain the miss. The keepalive does not either: it searches the sockets once in 10 s.
