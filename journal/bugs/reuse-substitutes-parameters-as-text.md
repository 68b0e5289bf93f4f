# The analysis substituted parameters as text, so a dashboard changed its answer, and another token's

- Id: answers-1
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_reuse_substitutes_parameters_as_text.py`

## Symptom

`status IN ?` counted 6,089,867 events twice, and 0 from the third refresh on. Its result was also cached for another client's `status IN ('UNPAID')`.
A `?` in a WINDOW clause got another parameter's value.

## Cause

`json_serialize_plan` takes no parameters, so the engine wrote `(constant)` into the text. DuckDB parses `x IN ?` as `contains(?, x)` and `x IN (constant)` as an equality.
It also numbers the `?` of a WINDOW clause first, and the engine numbered by position.

## Fix

`crates/engine/src/parameters.rs` replaces the parameter nodes of DuckDB's own syntax tree, by DuckDB's identifiers, and lets DuckDB print the tree. It parses that text again, and gives up unless the trees are equal.
Both shapes are now refreshed incrementally. A NULL without a type still prevents the analysis.

`tests/reuse/parameter_positions.py` generates parameters in every position, semi and anti joins on inequalities, and an imported view.
Its short run fails on 0.3.0. Now 10,000 generated queries, each sent twice, equal embedded DuckDB; 7,881 of the second runs were incremental.

## Cost

Each analysis of a query with parameters takes three more parses, one print and one more binding. Not measured.
