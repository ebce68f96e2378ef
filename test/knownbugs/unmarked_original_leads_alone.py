"""Moves a single replica between two machines, grows the cluster to three voters, and starts the first machine again."""

import os
import shutil

from api_harness import Patient, run_case
from growth_harness import check_earlier_state, grow_cluster, stop_first_replica, wait_for_reads


def test_case(cluster, is_control):
    cluster.initialize_directory()
    original_path = os.path.join(cluster.path, "nodes", "ledger-0")
    if not is_control:
        original_path = shutil.copytree(original_path, os.path.join(cluster.directory, "first-machine"))
    cluster.start_node("ledger-0", "--node", original_path)
    cluster.wait_until_serving()
    patient = Patient(cluster)
    stop_first_replica(cluster)
    copy_path = shutil.copytree(original_path, os.path.join(cluster.directory, "second-machine"))
    cluster.start_node("ledger-0", "--node", copy_path)
    wait_for_reads(cluster, 0)
    grow_cluster(cluster)
    return check_earlier_state(cluster, patient, original_path)


run_case(test_case, ledger_count=1, aggregator_count=0)
