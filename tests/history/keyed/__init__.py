"""Rounds of keyed writes around restores, exhausted memory and exchanged addresses.

They are separate from the rounds of `tests.history`, whose checkers assume that the database never
returns to an earlier state. Each write stores one row, so a table shows which keys took effect.
"""
