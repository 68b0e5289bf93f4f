"""A mount stays within 15% of `--memory-cache-size` under many concurrent cold scans."""

import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from tests.regressions.availability_support import (
    MEBIBYTE,
    check_condition,
    create_arguments,
    get_peak_memory,
)

HEADER_BYTES, BLOCK_BYTES, READER_COUNT = 12_288, 262_144, 300


def test_concurrent_direct_scans(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), "--mount-arg=--memory-cache-size=512MiB")
    cluster.execute("CREATE TABLE embeddings (vector FLOAT[1536])")
    generator = np.random.default_rng(1)
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        for _ in range(400):
            values = np.tile(np.arange(64, dtype="f4") / 4, 500 * 24)
            values[::1536] = generator.random(500)
            vectors = pa.FixedSizeListArray.from_arrays(pa.array(values), 1536)
            cursor.adbc_ingest("embeddings", pa.table({"vector": vectors}), mode="append")
    path = cluster.endpoints.get_database_path(cluster.seal())
    block_count, deadline = path.stat().st_size // BLOCK_BYTES, time.monotonic() + 15
    process_id, max_bytes = cluster.get_process("mount-0")["pid"], 512 * MEBIBYTE * 1.15

    def scan_file(seed):
        offset = HEADER_BYTES + random.Random(seed).randrange(block_count) * BLOCK_BYTES
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        try:
            with mmap.mmap(-1, BLOCK_BYTES) as buffer:
                while time.monotonic() < deadline:
                    offset = (
                        offset + BLOCK_BYTES
                        if os.preadv(descriptor, [buffer], offset)
                        else HEADER_BYTES
                    )
        finally:
            os.close(descriptor)

    with ThreadPoolExecutor(READER_COUNT) as executor:
        list(executor.map(scan_file, range(READER_COUNT)))
    peak_bytes = get_peak_memory(process_id)
    check_condition(peak_bytes <= max_bytes, f"a peak of {peak_bytes // MEBIBYTE} MiB")
