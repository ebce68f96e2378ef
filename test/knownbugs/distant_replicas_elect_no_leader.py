"""Starts three replicas with a round trip of 3 s between each pair. The control has 1 s."""

from api_harness import Patient, SetupError, run_case, wait_until
from delay_proxy import start_proxy


def test_case(cluster, is_control):
    cluster.start_nodes()
    write = Patient(cluster).sign_revocation(0)
    cluster.stop_nodes()
    round_trip_seconds, arguments = 1 if is_control else 3, []
    for ledger in cluster.description["ledgers"]:
        arguments += ["--route", start_proxy(ledger["address"], round_trip_seconds)]
    for ledger in cluster.description["ledgers"]:
        cluster.start_node(ledger["name"], *arguments)
    try:
        wait_until(lambda: cluster.call_procedure("PatientService/Write", {"write": write})[0] == 200, "a receipt", 120)
    except SetupError:
        return False, f"no revocation was acknowledged in 120 s at a round trip of {round_trip_seconds} s"
    return True, "the revocation was acknowledged"


run_case(test_case, aggregator_count=0)
