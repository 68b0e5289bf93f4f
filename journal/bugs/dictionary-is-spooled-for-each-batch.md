# A dictionary is spooled again for each batch

- Id: availability-32
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_dictionary_is_spooled_for_each_batch.py`
- Known issue: An ingest whose batches share a large dictionary writes it to the gateway's disk again for nearly every batch, so 15 MiB can take hundreds. Send such a column as plain values.

## Symptom

An ingest of 150,000 distinct texts, in 60 batches with one dictionary, spooled hundreds of MiB.

## Cause

crates/gateway/src/sequencer/rows/spool.rs charges each batch with the whole dictionary, so every batch or two become a chunk, and each chunk is an IPC stream with its own copy.

## Fix

Not attempted yet. Suggested: drop unused dictionary values, or decode, when a dictionary exceeds its batch's decoded size.

## Cost

Not measured.
