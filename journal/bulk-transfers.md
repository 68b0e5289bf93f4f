# Import, export and restore: two faults that only a large file showed

`python -m bench.transfers` on 16 cores of a shared 32-core AMD EPYC VM, files in memory. At 8 MiB every command took under
0.1 s, plus the publication delay. At 2 GiB the old and new builds alternated three times; `cp` took 1.8 to 2.6 s.

| | Before | After | Change |
| --- | --- | --- | --- |
| `export`, CPU seconds | 39, 21, 18 | 6.4, 4.1, 4.3 | One writer |
| `export`, seconds | 4.4, 2.4, 2.1 | 4.1, 1.8, 1.9 | |
| `backup restore`, peak MiB | 1,887, 2,085, 1,960 | 474, 504, 482 | Allocator settings |
| `backup restore`, seconds | 3.6, 4.3, 4.0 | 4.2, 4.3, 4.8 | |
| `import`, peak MiB | 476, 455, 450 | 395, 333, 405 | Allocator settings |
| `import`, seconds | 3.4, 3.7, 4.0 | 4.3, 3.6, 3.9 | |

Both changes were in one build. The export change touches only `export`, so the other rows are the allocator's alone.

**Export** wrote 64 pages at a time from the blocking pool, on the guess that parallel writes are faster. Buffered writes to one
file take the inode's lock in turn. Fetching in parallel and writing in order runs at the speed of `cp`, with a fifth of the
CPU time.

**Restore's memory** equalled the file's size (about 750 MiB at 512 MiB), although every queue is bounded: 128 MiB of reads and
256 MiB of uploads. The 8 MiB pack buffers are allocated on many threads and freed on others, and glibc kept them in its
arenas. Commands now use the mount's allocator settings: one arena, and `mmap` for large buffers. That costs about 40% more
CPU time in a restore and 10% of its speed, which is acceptable for a restore that cannot run out of memory.

**Not changed.** An import takes 1.7 times as long as `cp`, while it hashes every page and stores it three times on the same cores.
Between hosts the network is the limit. `restore` takes 0.55 s at both sizes, nearly all of it the publication delay; it
compares two page tables, so it does grow with the page count.
