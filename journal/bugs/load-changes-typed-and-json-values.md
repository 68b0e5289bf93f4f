# Typed and JSON values escape the precision check of a load

- Id: clients-13
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_changes_typed_and_json_values.py`

## Symptom

From Parquet and Arrow, 2.375 became 2.38, long integers changed, and values inside structs were rounded or dropped. JSON numbers lost digits or trailing zeros. A struct field named `VARIANT_ID` turned all checks off, and `16777217.0` was rounded in a FLOAT.

## Cause

The checks listed bad cases by type and encoding, searched the text of a type instead of parsing it, and recovered the original text of a JSON number only for some targets.

## Fix

Types are parsed into a tree. A typed value is taken apart, and each leaf is cast to its column's type and back; a difference is an error, except for a fraction in a float and a floating-point error in a decimal. The loader splits JSON itself, after DuckDB has validated it, so no number passes through a DOUBLE. Values that DuckDB's import truncates (`date64` with a time, nanosecond durations, Parquet decimals above 38 digits for any column but a DOUBLE) are refused. A seeded test covers pairs of types in random nestings in all four formats. The first version refused an integer for a UNION column, which a comparison of type pairs with 0.3.0 showed. A DOUBLE for a DECIMAL of a large scale keeps the binary tail of DuckDB's cast (1234567.89 becomes 1234567.88999999986...), because it converts back unchanged. Not checked: a Parquet VARIANT that holds a struct or list, beyond one round trip of the whole value.

## Cost

Two casts for each column whose type differs from the file's. Loads that rounded now fail. On an overloaded machine, three loads of 2 million JSON rows took 3.0 to 3.6 s, and 3.1 to 3.7 s in 0.3.0.
