# Log rolls without a metadata quorum

## Problem

The runbook said that writes continue without a metadata quorum. They stopped once the open log segment reached 128 MiB. A roll
ends the segment before Raft answers, because recovery reads only the last segment that Raft lists, and a roll with an unknown
outcome cannot be withdrawn. A failed or slow replica started a roll too, although the other two could have gone on.

## Options

| Option | Outcome |
| --- | --- |
| Keep acknowledging from the old segment during the roll | Unsafe: the roll may have committed, and would then cut those records off |
| Larger segments | Moves the limit, and slows trimming and recovery at all times |
| Register the next segment in advance | Doubles the limit only, and changes recovery |
| Skip rolls while the gateway's lease renewals fail | Not built. A renewal fails only after its timeout, which leaves seconds in which a roll still starts |
| A linearizable read before each roll of an open segment | Chosen. Appends continue during the read, so it delays only the roll, by one quorum round |

## What remains

The quorum can be lost between the read and the roll's commit; writes then wait for it. Two of the segment's three replicas must
stay up without a restart, since a restarted one needs a new segment. Nothing is trimmed without seals, so the disks are the limit,
and a failover after a long outage replays all of it.

`tests/test_metadata_outage.py` appends 192 MiB without a quorum, the last 16 MiB with a storage node down too, then fails over.
