# Memory that DuckDB does not count

`json_serialize_sql('SELECT ' || repeat('(', 10000))` makes DuckDB's parser take quadratic memory outside its limit. So does a type name in `json_transform()`. Large plans and long strings
are not counted either. Any token could make a query service end an engine with the other sessions' queries (I22).

| Option | Result |
| --- | --- |
| Refuse those functions, or check their arguments | Not built: arguments can be computed, and the list has no end |
| A permanent `RLIMIT_DATA` | Not built: it counts address space, such as each connection's stack of 256 MB and what jemalloc has already returned, so no value matches the budget |
| Replace `operator new`, and count by thread | Not built: the parser allocates through DuckDB's own jemalloc |
| Lower `RLIMIT_DATA` to one byte while an engine is above the budget and grows | Chosen. It acts only where the engine would have been ended, so its worst outcome is the old one |

Embedded DuckDB turned each such failure into an error of its query, and answered the next. Rust aborts instead, so the engine's allocator raises the limit and retries, and the service
lowers it again 100 ms later.

A wrong guess: that the failed query's memory returns by itself. After `json_serialize_sql()`, which reports the failure in its result, 739 MB stayed for 3 s, until the next large query.
jemalloc purges only while a thread allocates, and the pooled connection was idle. Setting DuckDB's memory limit flushes both allocators, so the service repeats that once the growth stops.

The first version let new queries start while the limit was lowered. They failed, as did the client's own next query, and one of four parses still reached 837 MB and ended the engine.
New queries now wait until the growth stops.

## Measured

One run with `--memory-limit=1GB`, of which the engines have 569 MB, beside one session that repeats a small aggregation. The machine's load average was about 100.

| Statement | Peak, MB | Engine ended | The other session's failed queries |
| --- | --- | --- | --- |
| `json_serialize_sql()`, 10,000 parentheses, twice | 738 | No | 0 of 631 |
| `json_transform()`, the same | 686 | No | 0 of 653 |
| 20,000 times `UNION ALL` | 593 | No | 0 of 406 |
| 20,000 times `UNION`, which reaches DuckDB's own limit first | 275 | No | 2 of 618 |
| Strings of 900 MB | | Yes | 1 of 349 |

## A ceiling inside the engine

That left two faults. One allocation that is mapped before the measurement can be touched without limit. And the gateway's engine had no protection, because a failed allocation in a commit or a checkpoint is fatal there.

| Option | Result |
| --- | --- |
| Limit the tokens or the size of the SQL | Not built: 15 nested calls of a macro take gigabytes, and `repeat()` needs no long text |
| `RLIMIT_DATA` on the gateway | Not built: it cannot spare the thread that commits |
| Replace `operator new` | Not built: it must throw through a Rust frame, which aborts |
| Define `malloc`, `realloc`, `mmap` and `sbrk` in the engine, and compare the resident size with a ceiling | Chosen. The failing thread is the one that allocates, so commits, appends and checkpoints are exempt |

Two wrong starts. Without `sbrk` nothing changed for `repeat()`: jemalloc falls back to it when `mmap` fails. And charging `realloc` its whole size refused a result of 300 MB that fits, so it is charged its growth.

A third wrong guess was that the calling thread does all of a commit. With a session's variables holding the engine at its ceiling, 1 of about 60 ingests of a 9 MB row failed with
`Failed to commit: Allocation failure`, and an apply of acknowledged appends could fail alike. During an append or a commit, worker threads are now refused only more than 512 MiB at once.

One run each, at a load average of 150 to 350. The gateway had `--engine-memory-limit=256MB`, and so a ceiling of 2,536 MiB. A watchdog stood in for the kernel, and killed an engine at 3.6 GB. The service's engines had 542 MiB.

| Statement | Before | After |
| --- | --- | --- |
| Gateway: 15 nested macros over a name of 100,000 bytes | Killed | An error after 25 s, at 2,593 MiB |
| Gateway: `repeat('x', 4000000000)` | Killed | An error |
| Gateway: `IN` with 7 million values | Not run | An error after 8 s, at 2,579 MiB |
| Gateway: `json_serialize_sql()`, 12,000 parentheses | Not run | It reports the failure in its result after 27 s, at 2,665 MiB |
| Service: `repeat('x', 2000000000)` | The engine was ended | An error after 0.2 s, at 92 MiB |
| Service: `list_resize([1], 500000000)`, which never touches its 2 GiB | Answered | An error. This is the cost |

After each measured error, the gateway's engine was back at 94 MiB or less within a second.
500 small statements took the engine 5.72, 6.36 and 6.52 s of user time before, and 6.32, 6.59 and 6.32 s after, in alternate runs. A cost of a few percent would not show in that noise.

## Still open

- The limits are the process's, as DuckDB's own is, so another query can be the one that fails. Its error is retryable.
- Only touched memory counts, and only [large buffers](bugs/one-query-exceeds-the-memory-ceiling.md) are touched at once. A list of structs with 1,500 fields still ends a service's engine. The third time, the statement is quarantined.
  Address space that jemalloc has retained is also used again without a check.
- That quarantine cannot tell the cause from a long query beside it. A statement of another token that ran during three such ends was refused, while the cause changed its text and was not.
- The engine aborted in 4 of 53 overruns beside four sessions. The three that were logged failed to start a thread, as a cancellation does. The engine now raises the limit before it starts
  one. The service can still lower it between those two steps.
- `json_serialize_sql()` reports a failed allocation in its result, also in another session: 4 of 4,400 such calls did. They are not cached.
- On the gateway, small allocations are not checked while a statement runs, and worker threads are not checked during a checkpoint. Under constant appends they are rarely checked below 512 MiB.
- The ceiling needs glibc.
