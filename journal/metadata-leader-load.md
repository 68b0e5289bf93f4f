# The metadata leader under 1,000 mounts

## Problem

One leader must serve about 1,000 mounts and 36 storage nodes with TLS in under half a core. `bench.metadata_leader` runs
real metadata and storage processes, and 1,000 clients that make a mount's calls. The first run took 0.98 cores.

A mount renews its promise of `latest` about 3 times a second, so the leader gets over 3,000 such calls a second whatever
else happens. Each mount also listed all leases every 3 s to find its peers, which is quadratic.

## Measurements

16 cores of a shared 32-core AMD EPYC VM, at a load average above 100, which inflates every figure. One seal in 10 s.

| Version | Leader cores |
| --- | --- |
| Before | 0.85, 0.83, 0.78 |
| Peer list only when it has changed | 0.46 |
| And `latest` without a quorum round, the peer list every 20 s, and 500 activity reports a second that mounts had gained meanwhile | 0.45, 0.42, 0.39 |
| And 2 worker threads instead of 16 | 0.33; later, at a higher load, 0.40, 0.35, 0.43, 0.34 |

The third row mixes three changes. In an earlier pair of runs on the same calls, the quorum round alone made the
difference between 0.54 and 0.47 cores.

## Decisions

- **The peer list has a version that needs no state:** the highest lease id and the count. Ids only increase, so equal
  versions mean equal sets.
- **`latest` reuses a confirmation of leadership that is under 25 ms old,** and subtracts its age from the promise. A
  successor publishes nothing for `publication_delay` after its election, so this needs no assumption beyond the promise's
  own. I expected it to be the largest gain, and it was the smallest.
- **Two worker threads.** The profile was flat, apart from 17% in context switches and wakeups. The gain is near the noise of this machine.

## Not done

Each follower takes 0.2 to 0.3 cores only to refuse calls: a client probes the other members every 700 ms while a long poll
is outstanding, so that it finds a new leader quickly. Followers could hold those polls instead.
