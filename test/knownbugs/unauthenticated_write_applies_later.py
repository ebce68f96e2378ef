"""Resends a grant that got BAD_SIGNATURE beyond the limit of stored rejections, after its patient was enrolled."""

import copy
import os

from api_harness import Patient, SetupError, build_terms, encode_base64, run_case

CONFIG = {"durationMs": 60000, "cohortSize": 10, "clipNorm": 1}


def test_case(cluster, is_control):
    cluster.start_nodes()
    study, unenrolled = cluster.create_study("first", build_terms(), CONFIG), copy.copy(Patient(cluster))
    unenrolled.id = os.urandom(16)
    for _ in range(0 if is_control else 5):
        forgeries = [unenrolled.sign_revocation(0) for _ in range(1000)]
        cluster.require_call("PatientService/WriteBatch", {"writes": forgeries})
    request = {"write": unenrolled.sign_grant(study)}
    _, response = cluster.call_procedure("PatientService/Write", request)
    if response.get("code") != "unauthenticated":
        raise SetupError(f"the grant got {response}, expected a final rejection")
    enrollment = {"patientId": encode_base64(unenrolled.id), "publicKey": encode_base64(unenrolled.key.public_key)}
    cluster.require_call("RegistrarService/EnrollPatients", {"enrollments": [enrollment]}, "registrar")
    status, _ = cluster.call_procedure("PatientService/Write", request)
    return status != 200, f"a copy of the rejected grant got HTTP status {status}"


run_case(test_case, aggregator_count=0)
