"""Benchmarks of the read path. docs/benchmarks.md describes each."""
