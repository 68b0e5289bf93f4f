# One status page for the whole cluster

**Problem.** The page must show the ingest rate and each mount's cache hits, which only those processes know.

| Option | Why not |
| --- | --- |
| The serving process scrapes every `/metrics` | It would need their addresses and a route to every query host, and a mount without a certificate has no port |
| Require Prometheus | The page is most useful before monitoring is set up, and when it is broken |
| Add the figures to lease renewals | Puts display data into the protocol that safety depends on |
| Each gateway and mount sends a small report to the metadata leader every 2 s | Chosen |

The leader keeps the reports in memory, and accepts them without confirming its leadership, so they cost no Raft round.
They are computed from the process's own Prometheus text, so the roles' code knows nothing about the page.

Looking at the first screenshots found three faults that the assertions had passed: nodes were in registration order, a node
that was down showed 0 pages and 0 bytes free, and a dead standby just vanished from a page that said "healthy".

**Seal age is not an alert.** An idle database makes no snapshots, so the rule also requires recent writes.
