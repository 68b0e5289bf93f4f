# A congested gateway link

## Problem

In one fault run on 60 hosts, ingest fell to a third for four minutes on one gateway host (separate-machines.md). Its write
records were lost. To look for a feedback loop, an 8-core gateway with 12 storage nodes was slowed in two ways at 150,000 rows/s.

| Fault | Result (843d930) |
| --- | --- |
| 64 busy processes on the host | No effect. Probably the scheduler gave the gateway's session its own share |
| The gateway and engine confined to one core, beside a busy process, for 60 s | Ingest averaged about 100,000 rows/s, and caught up 15 s after the fault. No feedback loop |
| The link limited to 300 Mbit/s for 50 s | **Ingest fell to zero** within 20 s, and the term ended with "no log record became durable for 10s" |

A row costs about 500 bytes on the link, so 300 Mbit/s allow 75,000 rows/s.

## Cause

The log writer replaced any replica that left a request unanswered for 0.6 s plus the transfer time at 40 MB/s. With its own link
congested, that was every replica. A replacement ignores the old segment's replies and sends up to 8 MiB again to each of three nodes,
while the old requests still use the link. That made the next replicas slower still. With only three storage nodes there is nobody
to replace them with, which is why runs on one machine never showed it.

Wrong guess: a storm of client retries. Each job has one call outstanding and doubles its timeout, and the run after the fix
had 136 retried writes and no collapse.

## Options

`log/tests.rs` models one shared link. The figures are durable bytes as a share of what three copies allow.

| Link, MB/s | 5 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| Before | 0 | 0.14 | 0.55 | 0.77 |
| Each replacement doubles the timeouts, up to 8 times | 0.02 | 0.74 | 0.84 | 0.87 |
| It also halves the batches. Chosen | 0.75 | 0.82 | 0.83 | 0.83 |

Not built: replacing a replica only while another one answers in time. TCP shares a congested link unevenly, so one of three
often does.

On the same machines and the same limit, ingest then averaged 80,000 rows/s, with no second without an acknowledgment and no failover.
Whether this loop caused the original incident cannot be proved without its records.
