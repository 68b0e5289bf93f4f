"""Benchmarks of the read path. docs/performance.md describes each."""
