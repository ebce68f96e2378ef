"""Renews an invitation with `invite-all`, and redeems the earlier code. The control renews it with `invite --patient`."""

import csv
from pathlib import Path

from api_harness import Key, SetupError, encode_base64, run_case

FLAGS = ("--id-column", "mrn", "--portal-url", "https://example.org")


def read_first_row(cluster, name):
    return next(csv.DictReader(Path(cluster.directory, name).read_text("utf-8-sig").splitlines()))


def test_case(cluster, is_control):
    cluster.start_nodes()
    Path(cluster.directory, "patients.csv").write_text("mrn\nA1001\nA1002\nA1003\n")
    cluster.run_command("patient", "invite-all", "patients.csv", *FLAGS)
    earlier = read_first_row(cluster, "invitations.csv")
    if is_control:
        cluster.run_command("patient", "invite", "--patient", earlier["fedfence_patient_id"])
    else:
        cluster.run_command("patient", "invite-all", "invitations.csv", *FLAGS, "--output=renewed.csv", "--expires=20d")
        if read_first_row(cluster, "renewed.csv")["fedfence_code"] == earlier["fedfence_code"]:
            raise SetupError("invite-all did not renew the code")
    request = {"code": earlier["fedfence_code"], "publicKey": encode_base64(Key().public_key)}
    status, _ = cluster.call_procedure("EnrollmentService/RedeemEnrollmentCode", request)
    return status != 200, f"the earlier code got status {status}, expected a refusal"


run_case(test_case, ledger_count=1, aggregator_count=0)
