# CPU time for each served byte

**Problem.** Storage nodes can be small (two cores), and every cold read crosses TLS. The first measurement was 1.4 to 1.7 CPU
seconds for each GB. A loop of one `pread` and one plain `send` for each page takes 0.4 to 0.6, and AES-GCM and XXH3 add about
0.13 (8.5% of the profile), so the roofline is about 0.6.

**Profile.** A quarter of the samples were in `finish_task_switch` and `_raw_spin_unlock_irqrestore`: wake-ups, which are
expensive in a virtual machine. Encryption was only 6.5%. Each read woke a blocking thread and then the async worker again, and
rustls's 64 KiB send buffer cut each page into five writes, each of which woke the receiver.

**Options.** `python -m bench.storage_nodes --page-count 600 --seconds 2 --tls-host ADDRESS`, with the pages in the kernel's
cache, on 16 cores of a shared 32-core AMD EPYC VM; three alternated runs. Each row includes the one above.

| Version | CPU s/GB, 1 reader | CPU s/GB, 64 readers | GB/s, 64 readers | p50 ms, 1 reader |
| --- | --- | --- | --- | --- |
| Start | 1.66, 1.49, 2.01 | 1.41, 1.52, 1.56 | 4.2, 4.4, 4.1 | 0.59, 0.54, 0.70 |
| Read a cached page on the async worker (`RWF_NOWAIT`) | 0.91, 0.94, 0.98 | 1.00, 1.06, 1.06 | 5.4, 5.5, 5.4 | 0.38, 0.40, 0.38 |
| TLS send buffer of 320 KiB | 0.72, 0.88, 0.77 | 0.82, 0.93, 0.90 | 6.7, 5.8, 6.1 | 0.34, 0.41, 0.39 |

Both are kept. The second costs up to 256 KiB more for each connection whose peer stops reading.

**What did not work.** `memset` was 5% of the profile, so the reply was encoded into reserved, unzeroed memory
(`postcard::to_extend`). It was slower in all three pairs (1.01, 1.18, 1.23 against 0.84, 1.11, 1.04; a noisier hour), and was dropped.

**Limits.** tmpfs refuses `RWF_NOWAIT`, so the first change gains nothing there. A page that is not cached, and a request for several
pages, still go to the blocking pool.

**Not tried.** Kernel TLS with `sendfile` would remove the remaining copies, but also the node's own checksum test, which is how it
finds damage. At 0.9 s/GB two cores serve 2 GB/s, eight times what such a node's link carries.
