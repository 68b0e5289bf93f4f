# The backup format

**Problem.** A 2 TB database is 8.4M pages. A backup must send only changed pages, resume after an interruption, run in
bounded memory, and never look complete when it is not.

**Options.** Only the last was built; the others were rejected by arithmetic.

| Option | Why not |
| --- | --- |
| One object for each page, named by checksum | Simplest, but 8.4M PUTs for the first backup, and each later one must list 8.4M keys (8,400 serial requests) to learn what exists |
| Copy layers and pages by `PageId` | Ties the backup to the cluster's index format. Ids also change when a backup is restored into a new cluster, so the next backup would be a full one |
| Packs, and one manifest with every page | About 45 bytes for each page: 380 MB to read, hold and write for every backup, however little changed. An interrupted backup has no manifest, so its packs are useless |
| Packs, one table for each range of 1,024 pages, and a manifest of table names | Chosen |

Each range is compared with its newest table, found by listing `tables/`, and not with the previous manifest. That one
rule gives both increments and resumption, without a local state file. A page is reused only at the same key, which loses
nothing, because DuckDB does not move blocks.

**Cost.** An incremental backup still reads every table (46 KB for each 256 MiB) and lists every pack. In return it notices
a deleted or truncated pack and sends those pages again, so one careless lifecycle rule does not break all later backups.

**No pruning.** Deleting packs races with a running backup that has just decided to reuse them, and object stores have
no lock that both could rely on. A new prefix for each month needs no coordination, and the backup's credentials need no
delete permission.

`object_store`'s directory backend does not sync by default; without `with_fsync` a power loss could keep the manifest and
lose a pack.
