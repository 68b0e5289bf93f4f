# One query passes an engine's memory ceiling

- Id: availability-11
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_one_query_exceeds_the_memory_ceiling.py`
- Known issue: A query that builds a long list of structs with hundreds of fields can pass the engine's memory ceiling. A query service then ends other queries with it, and a gateway can exhaust its host. Avoid such lists.

## Symptom

`list_resize` of a struct with 24 fields took a gateway's engine past 3,600 MiB under a ceiling of 2,536 MiB. On a query service it ended the engine with another token's query.

## Cause

The ceiling compares the resident size, and the 24 buffers are allocated before any is touched.

## Fix

Fixed for buffers of 4 MiB or more. The engine also defines `duckdb::Allocator::DefaultAllocate`, and calls the library's from it (`memory_ceiling/large_buffers.rs`). It touches such a buffer in steps of 4 MiB, and frees it and fails
once the process reaches its ceiling. Both scripts' queries now fail alone.

Counting the recent `mmap` calls was rejected on paper: jemalloc reuses its address space without a call, so each retry of the query would get further. `MAP_POPULATE` would make jemalloc's spare regions resident for good.

It stays open for smaller buffers, so the struct now needs hundreds of fields. Checking those would let allocations fail in many more places of DuckDB. A build with the feature `bundled` links DuckDB statically, and lacks the fix.

## Cost

A large buffer is resident at once, also the part that DuckDB never fills, which can be half of a list's capacity. Speed was not measured.
