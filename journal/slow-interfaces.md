# The four slow interfaces

## Problem

In 0.1.0, a large fetch, CSV and Parquet loads and `import` were far slower than embedded DuckDB or a file copy. The aim was twice the reference, or a roofline.

## Result

`python -m bench interfaces` on 32 idle AMD EPYC cores with the files in tmpfs, release 0.1.0 alternated with commit ef729f1. Seconds; a run repeats the short cases twice.

| | 0.1.0 | Now | Reference, in the same runs |
| --- | --- | --- | --- |
| Fetch from the gateway over ADBC | 2.10, 2.42; 2.15, 2.50; 2.26, 2.37 | 0.43, 0.36; 0.41, 0.41; 0.41, 0.36 | 0.10, 0.06; 0.12, 0.05; 0.10, 0.05 |
| Fetch from the query service over ADBC | | 0.47, 0.38; 0.50, 0.42; 0.44, 0.41 | The same |
| The same as Arrow over HTTP | | 0.28, 0.32; 0.30, 0.36; 0.30, 0.28 | The same |
| `load` of CSV | 5.23; 5.06; 4.87 | 5.05; 5.24; 4.73 | 3.80; 3.87; 3.23 |
| `load` of Parquet | 1.97, 1.90; 1.86, 1.88; 1.80, 1.96 | 1.62, 1.57; 1.76, 1.77; 1.57, 1.60 | 0.36, 0.33; 0.39, 0.41; 0.35, 0.35 |
| `INSERT` from Parquet through `pagelayer.connect` | | 1.65, 1.73; 1.98, 1.91; 1.77, 1.91 | 0.60, 0.61; 0.69, 0.68; 0.63, 0.61 |
| `import` of 1 GiB | 1.98; 2.01; 2.16 | 1.76; 1.91; 1.67 | 0.81; 0.76; 0.74 |

Only CSV is within 2x, and it is no faster than on 0.1.0. An earlier `python -m bench loading` on an idle machine had DuckDB at 2.3 to 2.7 s for that file, which would give about 2x.
It also took 4.8 to 5.2 s against 1.9 to 3.3 s for CSV into a new table. For 2 million rows of JSON Lines it took 3.2 to 3.3 s against 1.6 to 1.7 s, and 5.3 to 5.7 s against 2.0 to 2.2 s for a new table.

## Rooflines

**Fetch.** The same ADBC client needs 0.21 to 0.30 s for the same rows from a pyarrow Flight server that holds them in memory. That is already 2 to 5 times embedded DuckDB,
so the target is out of reach with this client. The gateway takes 1.3 to 1.7 times that bound, and also runs the query.

**Import.** Three simultaneous copies, as the three replicas need, take 0.71 to 0.79 s. An import also commits and publishes a snapshot, which does not depend on the size:
a file of 1 MiB took 0.9 to 1.2 s with 0.1 s of CPU time, on an overloaded machine. That fixed part probably explains most of the gap; it was not measured on the idle one.

**Parquet.** The file has 273 MB, and its rows 510 MB as Arrow. The gateway spools a whole load before it inserts any row, so that it can retry the load and a slow client holds no
transaction. The stages therefore add up. These bounds are computed from measured rates, here and in [file-loading.md](file-loading.md):

| Stage, seconds | `load` | `pagelayer.connect` |
| --- | --- | --- |
| Upload | 0.2: the file at 1.5 GB/s | 0.55 to 0.75: the rows at ADBC's 0.7 to 0.95 GB/s in the fetch above |
| Parse | 0.3 to 0.4 | During the upload |
| Insert, at embedded DuckDB's speed on 32 threads | 0.35 | 0.35 |
| Sum | 0.85 to 0.95, or about 2.5 times the reference | 0.9 to 1.1, or about 1.6 times the reference on 8 threads |

Both paths take about 1.8 times their bound. CPU samples of a `connect` load of 1.6 s on the shared machine showed 0.75 s of upload, with the client's main thread busy throughout,
0.6 s of insert on 6 to 12 cores, and 0.2 s in which the client freed its spool file. A third of the CPU time was in the engine's DuckDB, and 41% in the kernel.
Inserting into a staging table during the upload is the largest gain left. It was not built.

## Each change

| Change | Gain by itself | Outcome |
| --- | --- | --- |
| The gateway sends a call's rows while the engine inserts the previous ones | `load` of Parquet: 1.8 to 2.0 s on 0.1.0, 1.6 to 1.8 s now. No other change aimed at that path, but this one was not timed alone | Kept. A large load holds one more frame of up to 160 MiB in the engine, outside DuckDB's memory limit, and up to 160 MiB of spool chunks in the gateway |
| The client uploads a source above 32 MiB while it reads it | Not timed alone. It overlaps 0.3 to 0.5 s of spooling. With the rows above and below, `connect` went from 2.4 to 2.5 s to 1.7 to 2.0 s | Kept |
| The client frees its spool file in another thread | The three best of seven alternated loads, shared: 2.15 to 2.27 s before, 1.83 to 2.01 s after. Main thread's CPU time: 0.66 to 0.49 s | Kept |
| Another thread reads the spool ahead of the upload | Main thread's CPU time: 0.49 to 0.29 s, but the three best loads took 1.77 to 2.32 s | Not kept |

## Memory of `pagelayer.connect`

Peak MB, one run on the shared machine, with 8 local threads. The gateway's figure is its own process's peak after both loads, without the engine.

| Million rows | Client, `INSERT ... FROM 'file'` | Client, `COPY ... FROM` with a staging table | Gateway |
| --- | --- | --- | --- |
| 5 | 1,111 | 1,550 | 910 |
| 15 | 1,316 | 2,797 | 1,234 |
| 30 | 1,376 | 4,361 | 1,329 |

`COPY` grew with the file until the local `memory_limit`, because it first filled a local table: only DuckDB's own `COPY` parses a file by its target's columns.

For Parquet, `COPY` is a scan with casts by position, so the client now streams that. It peaked at 1,130 MB for 5 million rows and 1,312 MB for 30 million, with digests equal to
DuckDB's (one run, load average 54 to 59). The staging table remains for CSV, JSON, options other than `FORMAT`, a path that is a parameter, and casts of nested types or of several files.
An attached on-disk staging database was not tried: its blocks would share the instance's `memory_limit`, and a second instance would lack the user's secrets and file systems.
