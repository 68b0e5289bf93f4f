# A dictionary is spooled again for each batch

- Id: availability-32
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_dictionary_is_spooled_for_each_batch.py`

## Symptom

An ingest of 150,000 distinct texts, in 60 batches with one dictionary, spooled hundreds of MiB.

## Cause

crates/gateway/src/sequencer/rows/spool.rs charges each batch with the whole dictionary, so every batch or two become a chunk, and each chunk is an IPC stream with its own copy.

## Fix

`prepare_rows` (crates/gateway/src/sequencer/rows/input.rs) drops the unused values of a dictionary that has more values than its batch has rows. A dictionary inside a list or a struct is kept.

## Cost

One pass over the dictionary for each such batch. Not measured.
