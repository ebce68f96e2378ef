"""The error for a code that a new ledger secret cancelled must name that cause."""

import time

import fedfence
from client_harness import CLUSTER_FILE, IS_CONTROL, run_case, run_command, run_json


def check_case():
    code = run_json("patient", "invite")["code"]
    if not IS_CONTROL:
        run_command("node", "rotate-secret", "ledger", stdin_text="y\n")
        time.sleep(3)
    try:
        fedfence.Patient.enroll_identity(fedfence.Client(CLUSTER_FILE), "patient.json", code=code)
    except fedfence.FedfenceError as error:
        if getattr(error, "reason", "") != "code_cancelled":
            return str(error)


run_case(check_case)
