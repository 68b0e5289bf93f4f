# A load guesses numbers and separators

- Id: clients-27
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_guesses_numbers_and_separators.py`
- Known issue: In a comma-separated file, `load` reads `1.234` as a fraction even if the point groups digits, and a new column of versions such as `1.10` and `2.11` becomes DOUBLE. Set `--decimal`, or create the table first.

## Symptom

`A1;12,5` without a header was split at the comma. A list such as `1,2` made another column 1,000 times too large, and `3, 14, 27` became a date. Two `#DIV/0!` cells made a numeric column text. Between commas, `1.234` is always a fraction, and a new column of only `1.10`, `1.11` and `2.10` is DOUBLE.

## Cause

Ties between delimiters went to the comma, a possible list decided the decimal separator, dates took any separator, and only a single outlier was reported. The last two cases are deliberate guesses.

## Fix

Fixed: a tie asks for `delimiter`, a possible list asks for `decimal`, numeric dates take no commas, and spreadsheet errors count as one outlier.

Open: the last two cases have the same bytes as ordinary weights with three decimals and prices with two. The only fix is to refuse those, which existing tests and the manual promise to load. Inferring DECIMAL would keep `1.10`, but would change the types of existing jobs and refuse a later file with more decimals. Neither was applied.

## Cost

Not measured.
