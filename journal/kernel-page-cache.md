# Cached reads

## Problem

A cached 256 KiB read costs 26 µs from a local file and about 180 µs through FUSE, nearly all of it two cross-core wakeups. No
faster reply closes that gap. Only a read that never leaves the kernel does, but each snapshot is a new file, and a new inode starts
with an empty cache every 10 s.

## Options

All three are built, behind `--kernel-cache`.

| Mode | Cached read | After a seal | Memory |
| --- | --- | --- | --- |
| `off` (`direct_io`) | A request | The same | One copy |
| `per-snapshot` | Local speed | A request for every page | A copy for each open snapshot |
| `recycled` | Local speed | Unchanged pages stay, and new ones are stored before the publication | Two copies in the kernel |

A cached scan of 1 GB on 8 cores took 0.97 to 1.05 times a local file with `recycled`, and 1.15 to 1.26 times with `off`.
`recycled` is the default.

The comparison on dashboards with 1 and 2 cores, `python -m bench.reads.kernel_cache`, ran once, on a machine so overloaded that
the readers fell 40 s behind. It gave no usable figure.

## A hazard found by reading

Prefetch stored pages into the kernel's cache while readers had the file open. A store waits, uninterruptibly, for a read of the
same range. Had the mount been killed in that wait, it could neither have answered the read nor exited, and no successor could have
taken over. Stores now happen only while no file is open on the inode. The cost: pages that arrive after the first reader are
served by request, once.

## Not tried

Caching the file's directory entry would save several requests in each connect. The recycling protocol depends on seeing every
lookup, so it was left alone.
