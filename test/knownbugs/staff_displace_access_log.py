"""One auditor's reads must not delete the access log entry of another auditor's read."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import Patient, SetupError, encode_base64, run_case

# The smallest limit. The default of 256 MiB needs 256 times as many reads.
LIMIT_MIB, READ_COUNT, THREAD_COUNT, TIMEOUT_SECONDS = 1, 9600, 16, 90


def check_access_log(cluster, is_control):
    cluster.initialize_directory()
    cluster.start_node("ledger-0", "--access-log-mib", str(LIMIT_MIB))
    cluster.wait_until_serving()
    subject, other = Patient(cluster), Patient(cluster)
    first_credential, second_credential = (cluster.issue_credential("auditor", name) for name in ("first", "second"))
    cluster.require_call("PatientService/GetAudit", {"patientId": encode_base64(subject.id)}, first_credential)

    def list_entries():
        result = cluster.run_command("access-log", "--patient", subject.id.hex(), "--json")
        print(result.stderr.strip())
        return json.loads(result.stdout)

    if len(list_entries()) != 1:
        raise SetupError("the first read has no entry")
    deadline = time.monotonic() + TIMEOUT_SECONDS

    def read_audits(read_count):
        connection, accepted_count = cluster.open_connection(second_credential), 0
        while accepted_count < read_count and time.monotonic() < deadline:
            status, _ = cluster.call_procedure(
                "PatientService/GetAudit", {"patientId": encode_base64(other.id)}, connection=connection
            )
            accepted_count += status == 200
            if status != 200:
                time.sleep(0.1)
        return accepted_count

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        accepted_count = sum(pool.map(read_audits, [10 if is_control else READ_COUNT // THREAD_COUNT] * THREAD_COUNT))
    entry_count = len(list_entries())
    return entry_count == 1, (
        f"after {accepted_count} reads by auditor/second with --access-log-mib {LIMIT_MIB}, "
        f"`access-log --patient` lists {entry_count} entries for the read by auditor/first, expected 1"
    )


run_case(check_access_log, ledger_count=1, aggregator_count=0)
