"""One query host's dashboards through each client. docs/benchmarks.md describes the method."""
