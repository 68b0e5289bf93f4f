# Publishing a snapshot when the hosts are ready

## Problem

0.1.0 published each snapshot a fixed `publication_delay` after it was staged. A host was ready after 0.23 s for a seal of 120 MB, so the default of 0.5 s was too long for it. It was too short for slow links, and
for a [query service](query-service.md), whose warm-up takes 1.2 to 1.5 s, or 5 s on 300,000 row groups.

## Options

| Option | Result |
| --- | --- |
| A longer fixed delay | Not built: every database would pay for the slowest. An explicit `publication_delay` remains a minimum |
| Each host switches when it is ready | The service's prototype did. A client that changes hosts goes back in time, against P3 |
| Wait for all active hosts | Not built: one slow host would delay all |
| Wait for a quorum, then a grace period, within a deadline | Chosen |

A reader is active for five minutes after it has resolved `latest`. The quorum is all but one in twenty, and all but one of two or more, counted separately for mounts and services, so that many mounts cannot outvote a few services.
The others get a quarter of the time that the quorum took, unless they missed the last grace period. A reader that misses three reports is removed. The deadline is 10 s after staging and 12 s after the cut, which leaves 3 s of P3's 15.

Readers cache `latest` under promises of at most 0.5 s. Reports only choose when the leader stops extending them, so a wrong or missing report costs time and never an answer. `scripts/plant-bugs` has a publication that ends a promise early.

## Measurements

With 21 query hosts, seal to visible took 3.7 s at the median, against 2.5 s for 0.1.0 without any ([dashboard-runs.md](dashboard-runs.md)). With a service that could not open 300,000 row groups in time, on an overloaded machine,
snapshots appeared 12.1 to 12.2 s after their cut, and once 13.1 s.
