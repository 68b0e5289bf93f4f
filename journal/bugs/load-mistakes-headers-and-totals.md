# A load takes a row for the header, or a total for a row

- Id: clients-28
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_mistakes_headers_and_totals.py`
- Known issue: For a new table of only text, `load` takes a first row of data for the header, with a warning, if it has a word such as `City` or differs from the other rows in case. Set `--header-line 0` for a file without a header.

## Symptom

A file of only text without a header lost its first row to the column names, below a partition directory even without a warning. A row `Total,42` was stored, which doubled every sum.

## Cause

The first row was the header unless it had a typed value. Nothing looked for totals.

## Fix

Fixed: a last row that sums those above it, with a label or with only numbers, is refused. For a new table, a first row that does not stand out from the others asks for `header_line`. The warning ignores the columns of directories.

Open: a first row of data that contains a usual column name, such as `Kansas City`, or differs from the other rows in case, is still the header, with the warning. Only demanding `header_line` for every file of text would end that, and the manual promises that such files load.

## Cost

A file whose last row has a total's label, or an empty first cell and only numbers, is read once more. Some files of only text now need `--header-line`. Speed was not measured.
