"""Benchmarks of the read path."""
