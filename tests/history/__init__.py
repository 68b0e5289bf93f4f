"""The history checker: records what clients see while faults are injected, and checks the promises.

docs/internals/testing.md describes it. Run it with `make history`.
"""
