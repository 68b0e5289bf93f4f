# Keyed upserts

## Problem

Upserts through a staging table reached 0.62 to 0.73 of embedded DuckDB's rate with 10,000-row batches, and 0.46 with
100,000. The target is 0.7. The guess was that the transfer, the staging copy and the WAL upload add up to the gap.

## Profile

That guess was wrong. The engine was made to log the start and duration of each request. Milliseconds for a typical batch, one
client, 16 cores of a shared 32-core AMD EPYC VM:

| Step | 10,000 rows | 100,000 rows | Embedded, 10,000 / 100,000 |
| --- | --- | --- | --- |
| Resolve, create and fill the staging table | 12 | 32 | |
| Prepare call, then analysis for the execution | 15 | 18 | |
| DuckDB executes the upsert | 100 | 200 | 98 / 218 |
| DuckDB commits | 55 to 75 | 340 to 410 | 13 / 43 |
| WAL upload, acknowledgment, the client's next batch and its transfer | 18 | 45 | |

DuckDB writes one WAL entry for each column of each updated vector, through a buffer of 4 KiB, and calls `fstat` for each.
100,000 rows made 1,309 writes. On the gateway's FUSE mount each write is a round trip between two idle cores, and also
invalidates the size that the kernel caches for `fstat`: about 250 µs in all.

## Roofline

One client cannot overlap these steps, so the best ratio is DuckDB's own time over that time plus the staging copy and the WAL
upload. For 100,000 rows those are 12 ms for the copy, 5 ms for the transfer and about 15 ms for three copies of 8 MB, on top of
200 to 260 ms: about 0.87. With the two analyses and the staging table's DDL it is about 0.8.

## Options

| Option | Outcome |
| --- | --- |
| FUSE's writeback cache for the WAL | Not built. The kernel sends pages in any order, so a capture for another commit could log a WAL with a hole. It also adds an `mtime` update to each small commit |
| The WAL outside FUSE | Not built: the volume's captures rely on seeing the WAL and the blocks in the engine's order |
| Replace `write`, `fstat`, `fdatasync`, `ftruncate` and `close` in the engine, and send 1 MiB at a time | Kept (`wal_buffer.rs`). By itself: the commit takes 15 and 33 ms, and the ratios went from 0.58 and 0.41 to 0.74 and 0.64 (one run of 12 s each) |
| Do not ask DuckDB to resolve a fully qualified name | Kept. 4 ms less for each batch |
| Socket buffers of 4 MiB to the engine | Kept for loads. No measurable change here |
| Reuse the prepare call's analysis | Not built. It would save 4 ms, and DDL between the two calls would make it stale |

The buffer must count its bytes in `fstat` and not flush there, since DuckDB calls it more often than `write`.

## Review of the buffer against DuckDB's source

The source is that of `libduckdb-sys` 1.20001.0. The imports are from `nm`, for the shared library and for the bundled build.
The review found no way to lose, reorder or misread a WAL byte.

| Entry point | DuckDB's use | Why it is safe |
| --- | --- | --- |
| `write` | The only way that it writes a WAL, through a write-only `O_APPEND` descriptor | Replaced. The other users of `O_APPEND` (file logging, extension installs, the C API's files) are off or unused |
| `fdatasync` (shared), `fsync` (bundled) | Each commit, and the checkpoint's marker before the new header | Both flush first. `fsync_mode = 'none'` would skip them: settings are locked, and a test checks this one |
| `__fxstat` (shared), `fstat` (bundled) | The size, also to roll back | Both count the buffer. It does not call `statx`, and does not take a WAL's size from its path |
| `ftruncate`, `close` | Rollback; the switch to and from the checkpoint's WAL | Both flush first |
| `rename`, `unlink`, `read`, `pread` | Replay, and the end of a checkpoint | Only when no writer has the file open |
| `lseek` | After a truncation | The buffer is empty then, and `O_APPEND` ignores the offset |
| `pwrite`, `fallocate`, `mmap` | Not on a WAL's descriptor | A block can precede earlier WAL bytes that are not synced, as on a disk |
| `dup`, `writev` | None | |

In the bundled build the disassembly shows that `LocalFileSystem` calls the replacements. Binaries from the documented
`cargo install` commands passed 173 write, failover and crash tests, and a history check with 39 faults.
