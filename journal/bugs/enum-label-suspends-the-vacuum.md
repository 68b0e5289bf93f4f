# An ENUM with the label 'JSON' beside large values suspends every vacuum

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the vacuum
- Test: `tests/regressions/test_enum_label_suspends_the_vacuum.py`

## Symptom

The gateway logs "vacuums are suspended, because merging the row groups of table ... needs over ... bytes", and merges no table's row groups. With the label 'PDF' it does not.

## Cause

`list_string_columns` (`crates/engine/src/writer/vacuum/large_values.rs`) searches the type's name for those words, so it takes the ENUM for a nested string type. `create_sort_key` of an ENUM is a BIGINT, `octet_length(BIGINT)` does not bind, and `examine_table` takes each error for a merge that is too large.

## Fix

The sort key also holds an empty string, so it is a BLOB for every type. That adds two bytes to the length of each nested value.
