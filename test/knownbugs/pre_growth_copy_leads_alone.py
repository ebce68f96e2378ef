"""Restores a replica's node directory from before its cluster grew. The control restores only data/."""

import os
import shutil

from api_harness import Patient, run_case
from growth_harness import check_earlier_state, grow_cluster, stop_first_replica, wait_for_reads


def test_case(cluster, is_control):
    cluster.start_nodes()
    patient = Patient(cluster)
    stop_first_replica(cluster)
    node_path = os.path.join(cluster.path, "nodes", "ledger-0")
    restored_path = os.path.join(node_path, "data") if is_control else node_path
    copy_path = shutil.copytree(
        restored_path, os.path.join(cluster.directory, "copy"), ignore=shutil.ignore_patterns("ballast")
    )
    cluster.start_node("ledger-0")
    wait_for_reads(cluster, 0)
    grow_cluster(cluster)
    shutil.rmtree(restored_path)
    shutil.copytree(copy_path, restored_path)
    return check_earlier_state(cluster, patient, node_path)


run_case(test_case, ledger_count=1, aggregator_count=0)
