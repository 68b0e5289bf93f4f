"""Runs generated programs on embedded DuckDB and on a gateway that fails over, and compares them.

A program is a list of steps. Names carry what the comparison must know, so any subsequence of a
program is also a program:

- The rows of a table named `log_*` are never updated, and must keep their order.
- A column named `volatile_*` or `serial_*` has other values in each system. Snapshots must hold
  the values that the gateway has shown.
- A column named `serial_S_*` has values of the ascending sequence `S`, whose name is never reused.
"""
