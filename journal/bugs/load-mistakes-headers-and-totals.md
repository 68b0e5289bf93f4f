# A load takes a row for the header, or a total for a row

- Id: clients-28
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_mistakes_headers_and_totals.py`

## Symptom

A file of only text without a header lost its first row to the column names, below a partition directory even without a warning. A row `Total,42` was stored, which doubled every sum.

## Cause

The first row was the header unless it had a typed value. Nothing looked for totals.

## Left open in 0.3.1

Fixed: a last row that sums those above it, with a label or with only numbers, is refused. The warning ignores the columns of directories.

Open: a first row of only text is still the header, with the warning. A rule that it must stand out from the other rows [refused ordinary headers](load-refuses-ordinary-text-headers.md), and was removed. No rule can exist: `Hamburg,Germany` above `Antwerp,Belgium` is a row of data in one file, and the names of two columns in another with the same bytes. Only demanding `header_line` for every file of text would end the loss. That was not chosen, because the manual promises that such files load, and the present choice is not silent: the reply has the warning, and the row's values are the column names.

## Fix

None in the code for the header. That the first row has the names is a rule of the format, and [the manual](../../docs/guide/loading.md#csv-and-json) states it.

## Cost

A file whose last row has a total's label, or an empty first cell and only numbers, is read once more. Speed was not measured.
