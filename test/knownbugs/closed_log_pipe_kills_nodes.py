"""Starts a replica whose standard error is a pipe without a reader, as after the exit of a log collector."""

import os
import signal
import subprocess

from api_harness import FEDFENCE, SetupError, run_case, wait_until


def test_case(cluster, is_control):
    cluster.initialize_directory()
    reader, writer = os.pipe()
    if not is_control:
        os.close(reader)
    command = [FEDFENCE, "ledger", "--node", os.path.join(cluster.path, "nodes", "ledger-0")]
    process = cluster.processes["ledger-0"] = subprocess.Popen(command, stderr=writer)
    wait_until(
        lambda: process.poll() is not None or cluster.call_procedure("StudyService/GetClusterInfo", {})[0] == 200,
        "ledger-0 to exit or serve",
        120,
    )
    if process.returncode not in (None, -signal.SIGPIPE):
        raise SetupError(f"ledger-0 exited with {process.returncode}")
    return (
        process.returncode is None,
        f"the replica's exit status is {process.returncode} (SIGPIPE is -13), expected None",
    )


run_case(test_case, ledger_count=1, aggregator_count=0)
