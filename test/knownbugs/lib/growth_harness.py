"""Grows a single replica to three voters, and starts an earlier state of it."""

import signal

from api_harness import SetupError, wait_until


def stop_first_replica(cluster):
    cluster.processes["ledger-0"].terminate()
    cluster.processes["ledger-0"].wait()


def wait_for_reads(cluster, index, timeout_seconds=40):
    wait_until(
        lambda: cluster.call_procedure("StudyService/ListStudies", {}, "reviewer", node=index)[0] == 200,
        f"ledger-{index} to serve",
        timeout_seconds,
    )


def signal_added_replicas(cluster, signal_number):
    for name in ("ledger-1", "ledger-2"):
        cluster.processes[name].send_signal(signal_number)


def grow_cluster(cluster):
    """Adds two voters, and stops ledger-0."""
    for name in ("ledger-1", "ledger-2"):
        cluster.run_command("init", "add", "ledger")
        cluster.start_node(name)
        cluster.run_command("member", "add", name)
    cluster.load_description()
    wait_until(lambda: "learner" not in cluster.run_command("member", "list").stdout, "three voters")
    stop_first_replica(cluster)
    wait_for_reads(cluster, 1)


def check_earlier_state(cluster, patient, original_path):
    """Starts ledger-0 from original_path while the other voters are paused, and returns the result for run_case."""
    signal_added_replicas(cluster, signal.SIGSTOP)
    cluster.start_node("ledger-0", "--node", original_path)
    try:
        wait_for_reads(cluster, 0, timeout_seconds=15)
    except SetupError:
        return True, "the original does not serve without a majority"
    position = patient.revoke_consent(0)["position"]
    stop_first_replica(cluster)
    signal_added_replicas(cluster, signal.SIGCONT)
    wait_for_reads(cluster, 1)
    receipt = cluster.require_call("PatientService/Write", {"write": patient.sign_revocation(0)}, node=1)["receipt"]
    return (
        int(receipt["position"]) > int(position),
        f"the original gave a revocation position {position}, and the majority gave the next one {receipt['position']}",
    )
