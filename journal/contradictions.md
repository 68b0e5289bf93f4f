# Where the documents of 0.3.0 disagreed

A model that listed the documents' promises found 19 pairs that disagreed. Each is settled for the stronger promise, unless no system could keep it.

| | Disagreement | Verdict |
| --- | --- | --- |
| C1 | A majority suffices; a restarted node of three needs both peers | **The stronger one is impossible** without state outside the disk, while a node may restart with an old disk: [the proof](bugs/restarted-metadata-node-does-not-vote.md). It applies to the log's replicas too. The assumption now says when a restarted node counts, and the bug stays open |
| C2 | Without a metadata majority writes wait; the gateway goes on | The gateway goes on, and the guarantees say so |
| C3 | `verify` checks the log; it does not | It does. The backup page now lists those findings |
| C4 | Every unlimited token sees others' SQL; only an administrator does | Only an administrator. The other text is the changelog of 0.2.0, and the current changelog withdraws it |
| C5 | `--warm-up-time` is a hard limit; the wait can be 1.75 times as long | [Fixed in the code](bugs/warm-up-time-is-no-hard-limit.md) |
| C6 | A reused answer is DuckDB's; it can succeed where DuckDB fails | Fixed in the code, and the caveat is gone |
| C7 | No request ends another's work; an engine can be ended for its memory | The invariants stay. Each remaining breach is a bug, in the README's known issues |
| C8 | No interface reveals an unpublished snapshot; mounts can open one | I12 stays. Only the internal protocol and a path that derives from a mount's token reach it, as prefetching needs. No SQL, HTTP or listed path does. Mounts no longer get pages before the seal, and the security page is corrected |
| C9 | A key applies a write once, however often the command runs; keys expire | **The stronger one is impossible** with bounded storage: an unbounded series of keys must be forgotten or refused, and refusing stops every keyed job for good. P1 keeps its wording, so the difference is [an open bug](bugs/rerun-after-the-key-retention-writes-twice.md). Automatic retries send the key's age, and fail instead of repeating a write. The help and the Python manual name the retention, which an operator can raise |
| C10 | A script is one transaction; it can fail after its first has committed | It is one, unless it has its own `BEGIN` and `COMMIT`. Ignoring those would differ from DuckDB. Both pages say so |
| C11 | A session without state survives failovers; one with only an open transaction does not | An open transaction is state: its writes were never logged, and ADBC sends no transaction id with an ingest, so going on would commit half of it. The sessions page says so, and lists the failed commit. The package's 5 s are its own timeout, not the session's |
| C12 | An idle transaction is rolled back after 30 s; uncommitted ingests last an hour | Both hold, for different transactions. The 30 s protect other writers, and a transaction with only ingests holds no lock. Ending it early would break jobs that follow the command reference |
| C13 | The loading page's advice by status; the errors page's by outcome | The outcome decides, and the loading page says so |
| C14 | A mount's successor takes over open files; only on Linux 6.9 | The promise stays. It was first narrowed as impossible, because an earlier kernel cannot send again the requests that the killed process had read; a review showed that it is only costly. The breach is [a bug](bugs/old-kernel-prevents-a-takeover.md). A `Reader`'s queries fail after an unmount, not after a takeover |
| C15 | Readers need DuckDB 1.5; 1.4 works | 1.4 reads a file that is old enough, and the migration guide says so |
| C16 | Wall clocks may jump; they must agree within 2 s | [Fixed in the code](bugs/clock-offset-delays-publication.md), and the requirement is gone |
| C17 | A gateway needs twice the engine's limit; it can take much more | No promise, but a sum that was incomplete. The sizing page now has the ceiling, the second engines and the loaders |
| C18 | A failover takes a few seconds; one took 69 s | The promise stays. The breach is [a bug](bugs/large-wal-stops-writes-after-failover.md) |
| C19 | `node forget` covers query services; it does not | It does, and its help says so |
