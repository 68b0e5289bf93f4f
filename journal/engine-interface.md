# How the engine links DuckDB

**Problem.** `pagelayer-engine` needs DuckDB 2.0.1 with ICU, JSON and Parquet, in every build and in CI.

| Option | Result |
| --- | --- |
| Compile DuckDB (the `bundled` feature) | 98 CPU-minutes for one release build, and again for each profile. Kept, off by default, for `cargo install` and for platforms without a prebuilt library |
| The makers' `libduckdb.so`, from their npm package, checked by SHA-512 | No compilation. Chosen. The library must be installed beside the engine, which finds it through `$ORIGIN` |

Only the engine links it, so a query host needs the `pagelayer` binary alone.
