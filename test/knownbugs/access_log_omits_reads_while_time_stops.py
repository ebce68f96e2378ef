"""Reads an audit while no two clocks agree, and looks for that read among the access log's recent entries."""

import json
import time

from api_harness import Patient, encode_base64, run_case, wait_until

PERIOD_SECONDS = 15


def test_case(cluster, is_control):
    cluster.start_nodes()
    patient = Patient(cluster)
    for process in cluster.processes.values():
        process.terminate()
        process.wait()
    for index in range(3):
        cluster.start_node(f"ledger-{index}", f"--clock-offset={0 if is_control else 700 * index}ms")
    time.sleep(PERIOD_SECONDS + 1)
    request = {"patientId": encode_base64(patient.id)}
    wait_until(lambda: cluster.call_procedure("PatientService/GetAudit", request, "auditor")[0] == 200, "an audit", 120)

    def count_entries(*flags):
        arguments = ("access-log", "--patient", patient.id.hex(), "--json", *flags)
        result = cluster.run_command(*arguments, check=False)
        return len(json.loads(result.stdout)) if result.returncode == 0 else None

    recent_count = count_entries("--from", f"{PERIOD_SECONDS}s")
    return recent_count != 0, f"`access-log --from` lists {recent_count} of {count_entries()} entries, expected all"


run_case(test_case, aggregator_count=0)
