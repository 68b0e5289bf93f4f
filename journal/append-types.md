# Which rows take the append path

An append is acknowledged before DuckDB has it, so a row that DuckDB later refuses stops every
snapshot. Release 0.1.0 admitted every table except those with keys, checks, indexes, triggers,
generated columns, volatile defaults or a UNION. Each of these got through that list:

| Input | Result in 0.1.0 | Now |
| --- | --- | --- |
| A struct cast to a MAP with two equal keys | The importer refused the logged rows in every term | MAP is not listed |
| An INTERVAL of more than 292 years of hours | DuckDB's export wrapped at 64 bits of nanoseconds | The cast detects it, and the ingest takes the statement path |
| `SET TimeZone` | Ignored below 8 MiB and in transactions, obeyed above | The cast gets the session's time zone and calendar |
| A user type named `json` | The apply's own `::JSON` resolved to it | The name is qualified, and the list compares type ids and aliases |
| An ENUM of 200 members and 33,000 rows | Concatenating 8-bit dictionaries overflowed | The values are concatenated and encoded again |
| A millisecond timestamp of 1.8e18 | An internal error invalidated the cast instance | Refused on arrival, on every path |
| VARIANT with 5,000 keys, or 1,500 columns at 256 MiB | No seal completed | See below |

The list is now of what is allowed (`crates/engine/src/writer/append_types.rs`). The timestamp check is in
the gateway and not in the importer, because records of 0.1.0 may hold such values and must apply.
Among extreme values of all temporal Arrow types cast to twelve DuckDB types, only second and
millisecond timestamps without a time zone gave internal errors.

## Memory

Embedded DuckDB with 256 MiB and two threads, one INSERT:

| Table | Result |
| --- | --- |
| 200 DOUBLE columns, 130,000 rows | Commits and checkpoints |
| 400 columns, 42,000 rows; 1,500 columns, 24,000 rows | Out of memory |
| 1,500 columns, 600 rows | Commits and checkpoints |
| One VARCHAR column of 4 MB values, two rows in each commit | The 34th commit fails |

So a column costs about 1 MiB once its segments have their full size, and the last row suggests
that a commit holds a whole vector of values. A table takes appends if it has 4 MiB of the limit for
each stored column, and a batch if its mean row is below 1/16,384 of the limit. The factors are
margins, not measurements. Other work shares the limit, so an apply that fails is repeated one
table at a time, in transactions that halve. Retrying the same transaction, as 0.1.0 did, cannot help.

The first guess for VARIANT was that the apply ran out of memory, and that the statement path would
cure it. It did not: 160,000 rows insert in 0.3 s, and the checkpoint, which shreds them into a
column for each key, had not ended after 20 s. With `variant_minimum_shredding_size = -1` it took
0.05 s, so shredding is off. Readers lose faster scans of single keys; that was not measured.

## Extension types in maps

Through the ADBC driver, a map's keys and values arrive without their extension metadata. A VARIANT
became a struct, and a TIMETZ a BLOB that could not be cast. The engine takes the extension type
from the target column or parameter if the storage types are equal, and recognizes a VARIANT by its
storage. A table that the ingest creates has no target, so its other such values are BLOBs.

## Decoded size

A dictionary batch of 0.5 MB can describe 2 GB. Refusing every batch that decodes to more than a
message's 256 MiB would be simplest, but a large pandas frame of categories is such a batch and used
to work. So it is sliced. A slice repeats its dictionary or view buffers when it is encoded, so
slices are at least 1.5 times as large as those buffers, which bounds the copies. With that 2 GB
batch the gateway peaked at 320 MiB.

## Idempotency keys

A key's record has 64 bits for its request. A new field would have changed the log record and the key
table, so the low 44 bits now hash the values, and a stored value that equals the old hash still
matches. The high 20 bits let the retry of a commit match when its transaction no longer exists.
Hashing IPC bytes would depend on batch boundaries, and hashing row by row costs a call for each
cell. Each column instead feeds three XXH3 streams: NULL positions, lengths and values.
