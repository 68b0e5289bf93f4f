# A load guesses numbers and separators

- Id: clients-27
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_guesses_numbers_and_separators.py`

## Symptom

`A1;12,5` without a header was split at the comma. A list such as `1,2` made another column 1,000 times too large, and `3, 14, 27` became a date. Two `#DIV/0!` cells made a numeric column text. Between commas, `1.234` is always a fraction, and a new column of only `1.10`, `1.11` and `2.10` is DOUBLE.

## Cause

Ties between delimiters went to the comma, a possible list decided the decimal separator, dates took any separator, and only a single outlier was reported. The last two cases are deliberate guesses.

## Left open in 0.3.1

Fixed: a tie asks for `delimiter`, a possible list asks for `decimal`, numeric dates take no commas, and spreadsheet errors count as one outlier, even beside a single number. The word `epoch` in a nested value, which DuckDB takes for a date, is refused.

`1.234` between commas was made to ask for `decimal` too, because it has the same bytes as a fraction and as a grouped integer. That [refused ordinary files](load-refuses-three-decimal-places.md), and was undone. The grouped integers are [a bug of their own](fractional-column-takes-grouped-digits.md), so the original script fails on them again.

Open: the versions `1.10`, `1.11` and `2.10` have the same bytes as prices, so no rule can tell them apart. DOUBLE stays, because it stores no wrong value for either: at a fixed scale, distinct versions stay distinct and in order, and `printf('%.2f')` restores their text. With mixed scales that fails, and the file is refused. Refusing this form too would refuse most small price lists. Inferring DECIMAL would keep `1.10`, but would change the types of existing jobs and refuse a later file with more decimals.

## Fix

A new CSV column whose fractions have one length, and of which one ends in 0, is a DECIMAL of that scale (crates/loader/src/scales.rs). That type is right for versions and for prices, so the loader need not tell them apart.
The type is chosen last, so the checks for versions and digit groups across files are unchanged. Limiting it to possible versions was rejected: `1.05` beside `1.10` would lose its zero.

## Cost

A tie or a possible list needs an option. A later file with more decimal places is refused, where a DOUBLE took it.
