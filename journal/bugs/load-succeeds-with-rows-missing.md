# A load succeeds with rows missing

- Id: clients-11
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_succeeds_with_rows_missing.py`

## Symptom

`load` exited with 0 and stored no rows of a CSV file with a lone CR in or above its header. It dropped the rows that `sort` had moved above the header, merged the rows between two stray quotes, and stored only the first of several concatenated Arrow streams, Arrow files or Parquet files.

## Cause

Nothing accounted for the rows. DuckDB's `skip` returns nothing after mixed line breaks, and the rewriting of line breaks ignored a lone CR. A row above the header was data only with three filled cells. The stray-quote check demanded one kind of value in every other column. The binary readers stop at the first end marker, or apply the last footer to the first file.

## Fix

A second parser counts the rows of each CSV file, and a different count from DuckDB is an error. The count is not compared in a file with a quote after a space, which the two parsers read differently. A lone CR triggers the rewriting. A row above the header that fits the columns is an error that names `header_line`; a row of text that an empty row separates from the header, or that starts with a label such as `Depot:`, is still a title. Typed keys, or four whole lines, suffice for the stray-quote error, and so do two lines in a file of one column. Arrow streams are read to the end of the file, and concatenated Arrow and Parquet files are refused. An Arrow stream that is cut between two batches still loads, because the format makes the end marker optional.

## Cost

One more pass over each CSV, Parquet and Arrow file; on an overloaded machine, three loads of 2 million CSV rows took 2.9 to 3.3 s, and 2.2 to 2.8 s in 0.3.0. Some ambiguous files now need `--header-line` or `--quote`.
