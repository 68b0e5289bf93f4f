"""Benchmarks of the write path. docs/benchmarks.md has the commands and the figures."""
