"""Measures the resident memory that the Python library gains with each response. Python 3.12 and later do not leak."""

import gc
import os
from pathlib import Path

import fedfence
from api_harness import run_case

WARM_UP_COUNT, CALL_COUNT, MAX_BYTES_PER_CALL = 200, 1000, 1500


def get_resident_bytes():
    gc.collect()
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def test_case(cluster, is_control):
    cluster.start_nodes()
    os.environ["XDG_CONFIG_HOME"] = cluster.directory
    client = fedfence.Client(os.path.join(cluster.path, "cluster.json"), timeout_seconds=120)
    call_procedure = cluster.call_procedure if is_control else client.call_ledger
    for index in range(WARM_UP_COUNT + CALL_COUNT):
        if index == WARM_UP_COUNT:
            start_bytes = get_resident_bytes()
        call_procedure("StudyService/GetClusterInfo", {})
    bytes_per_call = (get_resident_bytes() - start_bytes) // CALL_COUNT
    return bytes_per_call <= MAX_BYTES_PER_CALL, f"each call added {bytes_per_call} bytes, expected constant memory"


run_case(test_case, ledger_count=1, aggregator_count=0)
