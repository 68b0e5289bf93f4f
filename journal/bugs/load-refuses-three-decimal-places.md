# A load refuses a comma-separated file whose numbers all have three decimal places

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_load_refuses_three_decimal_places.py`
- Known issue: `load` refuses a comma-separated file in which every fraction has three decimal places and lies between 1 and 1,000, such as `1.125`, if it creates the table. Set `--decimal point`, or create the table first.

## Symptom

A file with `12.500` and `1.125` is refused. The manual of 0.3.0 says that such a number between commas is a fraction, and a test required that, so this is a regression.

## Cause

The file has the same bytes whether it holds fractions or grouped integers. This remains after [an earlier fix](load-guesses-numbers-and-separators.md).

## Fix

None is possible for both readings: the default of 0.3.0 stores grouped integers too small by a factor of 1,000, without a message. The refusal stays, because it stores nothing wrong. An existing FLOAT, DOUBLE or DECIMAL column with a scale decides it as in 0.3.0, which `test_load_guesses_numbers_and_separators.py` tests.

## Cost

None.
