"""Benchmarks of the write path. docs/writing.md has the commands and the figures."""
