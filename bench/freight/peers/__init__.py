"""The systems that pagelayer is compared with, under the same workload and checks."""

PEER_NAMES = ["duckdb-server", "ducklake"]
