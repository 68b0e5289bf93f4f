"""Benchmarks of the read path. journal/measurements-0.1.0.md describes each."""
