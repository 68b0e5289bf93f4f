# Where the time goes on the new refresh path

## The question

On one machine, a warm panel no longer needs an engine of its snapshot. That says nothing about the target load's p99, which also has a round trip to an owner, the pages of each seal,
the leader's promise of `latest`, and scanners on the same cores. So one run at full size must answer: **which stage do the slowest refreshes wait in, and how many bytes does a host receive for each seal?**
