"""The replay checker: compares the recovered states of generated programs with the committed ones.

docs/internals/testing.md describes it. Run it with `make replay`.
"""
