# A faster CI

**Problem.** CI took 26 minutes on 32 cores. It ran lint, the Rust tests, the release build, the installs and the Python tests one after the other, and the Python tests on eight workers that mostly wait for timers.

## Changes

- **One `make --jobs`.** The installs, the three builds and the linters start together. The debug build and clippy have the lowest priority, because the Python tests wait only for the release build.
- **Three workers for every four cores, up to 24,** each pinned to four cores. Neighboring ranges overlap, so the kernel can still balance them. One worker for each core left too little for the tests with deadlines.
- **Work stealing, with the slowest tests first.** The longest test takes 145 s. `tests/slow_tests.txt` lists the eleven over 85 s; a stale line costs only time. The other tests keep their order, so they still share clusters.
  Below 16 workers the order is unchanged: with two shared cores for each worker, both history tests and a benchmark test made too little progress beside the other slow tests.
- **Thread pools follow the affinity.** The first attempt with 32 workers had 20,000 threads after a minute, of 32,768 process ids. DuckDB counts the host's cores whatever the affinity, and starts four asynchronous threads for each in every instance, so each gateway engine had 292 threads.
  Even 16 workers reached about 15,000. The engine now takes both counts from its affinity, and the workers set `SLURM_CPUS_ON_NODE`, which DuckDB reads, for their own instances. 32 workers peaked at 12,700.
  `async_threads = 0` was rejected for the gateway, because DuckDB's block allocator returns memory on those threads.

## Measurements

Eight other builds and test runs shared the machine, at a load average of 90 to 160 and with a higher priority. So these are upper bounds, and no change was timed by itself. `.ci/run` has not been timed on an idle machine.

| Run | Time |
| --- | --- |
| Python tests, 16 workers, the engine of 0.3.1 | Stopped at 3,551 of 3,912 tests after 12:07 |
| Python tests, 32 workers | 10:17, of which collection took 0:54 |
| `.ci/run` from a fresh clone, 32 workers | 29:18: the release build took 15:57 on the cores that were left, the Python tests 11:10, and the Rust tests 2:22. The clone took 6.6 GB |
| Python tests, 24 workers | 11:33 for 4,220 tests, with at most 8,800 threads |

## Intermittent failures

| Failure | Cause | Fix |
| --- | --- | --- |
| A restarted metadata node accepted a revoked token | The node had learned of the revocation from the leader's view, and the quorum of the other two had committed it. Its own log lacked the entry | The test stops another member first, so the quorum includes the node |
| A probe of a query service was refused for 10 minutes | The test crashes engines, and the probe `SELECT 1` had run on dying ones, so the quarantine refused its text | Each probe has another text |
| Four benchmark and client tests exceeded their deadlines, at a load average of 180 | The first list of slow tests had all over 45 s, with every parameter. So all benchmark programs, which use several cores each, ran at once and on neighboring workers | The list names single cases over 85 s, spread over the cores, and there are 24 workers |
| The history test with maintenance had session jobs without an acknowledged write, twice, on two cores that other programs shared | Not established. Those jobs wrote 3 rows in one such run, and 155 in another with the same binary; 0.3.1 gave 153. It passed in every run on four cores | None |
| None observed | `up` reported a cluster as ready before each process had loaded the tokens, and while the placement of more than three storage nodes was moving | It waits for both |
| None observed | A restarted `up` could take a port that another cluster had reserved since, because both bind with `SO_REUSEADDR` | Each reservation also holds an abstract Unix socket with the port's number |
