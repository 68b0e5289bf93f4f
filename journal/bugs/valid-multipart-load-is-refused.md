# Valid multipart loads are refused

- Id: clients-34
- Section: clients
- Rank: 3
- Status: fixed
- Found by: two models that tested file loads and histories
- Test: `tests/regressions/test_valid_multipart_load_is_refused.py`

## Symptom

A form with two files was refused for a table with `DEFAULT now()`. Now and then a form failed with "incomplete multipart stream".

## Cause

The reader filled in all of the table's columns, and can compute only constant defaults. multer 3.1.0 reports an incomplete stream if the rest of the body arrives between two of its polls for the first boundary.

## Fix

A column with a computed default that the first file lacks is left to the writer. A later file that has it is still refused. The gateway buffers the body up to the first boundary before multer sees it. The test of that race cannot force it.

## Cost

Not measured.
