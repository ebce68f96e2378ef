"""Delivers a duplicate of a finally rejected consent write after the cause of the rejection has ended."""

from api_harness import Key, Patient, SetupError, build_terms, encode_prefixed, run_case

CONFIG = {"durationMs": 60000, "cohortSize": 10, "clipNorm": 1}


def test_case(cluster, is_control):
    cluster.start_nodes()
    study, patient, recovery_key = cluster.create_study("first", build_terms(), CONFIG), Patient(cluster), Key()
    writes = {
        "a grant by a recovery key": patient.sign_grant(study, signer=recovery_key),
        "a revocation of study 2": patient.sign_revocation(2),
    }
    for name, write in writes.items():
        _, response = cluster.call_procedure("PatientService/Write", {"write": write})
        if response.get("code") not in ("unauthenticated", "not_found"):
            raise SetupError(f"{name} got {response}, expected a final rejection")
        print(f"{name} is rejected with {response['code']}")
    if not is_control:
        cluster.require_call(
            "PatientService/Write",
            {"write": patient.sign_payload("fedfence/key-authorization/1", encode_prefixed(recovery_key.public_key))},
        )
        patient.grant_consent(cluster.create_study("second", build_terms(), CONFIG))
    applied = [
        name
        for name, write in writes.items()
        if cluster.call_procedure("PatientService/Write", {"write": write})[0] == 200
    ]
    return not applied, f"rejected writes that applied later: {applied}"


run_case(test_case, aggregator_count=0)
