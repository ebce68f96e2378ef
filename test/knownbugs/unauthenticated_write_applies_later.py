"""Delivers a duplicate of a write that got BAD_SIGNATURE, after its key was registered."""

import copy
import os

from api_harness import Key, Patient, SetupError, build_terms, encode_base64, encode_prefixed, run_case

CONFIG = {"durationMs": 60000, "cohortSize": 10, "clipNorm": 1}


def test_case(cluster, is_control):
    cluster.start_nodes()
    study, patient, recovery_key = cluster.create_study("first", build_terms(), CONFIG), Patient(cluster), Key()
    unenrolled = copy.copy(patient)
    unenrolled.id = os.urandom(16)
    writes = {
        "a grant before its enrollment": unenrolled.sign_grant(study),
        "a revocation by a recovery key": patient.sign_payload("fedfence/revocation/1", bytes(4), recovery_key),
    }
    for name, write in writes.items():
        _, response = cluster.call_procedure("PatientService/Write", {"write": write})
        if response.get("code") != "unauthenticated":
            raise SetupError(f"{name} got {response}, expected a final rejection")
    if not is_control:
        authorization = patient.sign_payload("fedfence/key-authorization/1", encode_prefixed(recovery_key.public_key))
        cluster.require_call("PatientService/Write", {"write": authorization})
        enrollment = {"patientId": encode_base64(unenrolled.id), "publicKey": encode_base64(unenrolled.key.public_key)}
        cluster.require_call("RegistrarService/EnrollPatients", {"enrollments": [enrollment]}, "registrar")
    applied = [
        name
        for name, write in writes.items()
        if cluster.call_procedure("PatientService/Write", {"write": write})[0] == 200
    ]
    return not applied, f"rejected writes that applied later: {applied}"


run_case(test_case, aggregator_count=0)
