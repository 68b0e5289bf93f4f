# `connect` stores only the last rows of a piped CSV file

- Id: clients-1
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_piped_file_loses_rows.py`

## Symptom

`INSERT INTO t FROM read_csv('/dev/stdin')` stored 1,160,494 of 3,000,000 rows, without an error.

## Cause

The package binds a local scan several times: for its types, for its probes and for the upload. Each bind sniffs, and so consumes, a buffer of the pipe.

## Fix

Before any bind that is not also the execution, the router evaluates the first argument of each local table function, and refuses a FIFO, a socket or a character device. Nothing is read from the pipe.
`COPY table FROM` and a purely local `execute` bind once, and still work. The test also checks that an Arrow stream is read once.

Copying the pipe to a temporary file was rejected: it changes `filename`, and a relation or a view would have to own the copy.
A pipe inside a view or a macro of an attached database was [a separate bug](pipe-in-an-attached-view-loses-rows.md).

## Cost

These statements now fail. Each bind costs a `stat` of its paths, and a local query for a path that is not a literal; not measured.
