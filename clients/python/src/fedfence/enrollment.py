"""Creation of an identity file, and registration of its patient key."""

from pathlib import Path

from fedfence.audit import fetch_consent_history
from fedfence.client import Client
from fedfence.codes import check_enrollment_code
from fedfence.encoding import decode_base64, encode_base64
from fedfence.errors import RejectionError
from fedfence.files import lock_file
from fedfence.identity import Identity


def enroll_identity(client: Client, path: Path, code: str | None, algorithm: str) -> None:
    """The keys are on disk before the ledger hears of them, so a lost reply never loses a registered key."""
    if code is not None:
        check_enrollment_code(code)
    with lock_file(path, client.timeout_seconds):
        identity = Identity.load_file(path, client) if path.exists() else Identity.generate_keys(client, algorithm)
        if identity.state.key_generation > 0 or identity.content.get("replaces_key"):
            raise FileExistsError(f"{path} holds an identity, and is never overwritten: name a new file")
        identity.save_file(path)
        if code is None:
            _enroll_as_registrar(client, identity)
        else:
            _redeem_code(client, identity, code)
        identity.save_file(path)


def _enroll_as_registrar(client: Client, identity: Identity) -> None:
    enrollment = {
        "patientId": encode_base64(identity.patient_id),
        "publicKey": encode_base64(identity.patient_key.public_key),
    }
    (outcome,) = client.call_ledger("RegistrarService/EnrollPatients", {"enrollments": [enrollment]})["outcomes"]
    if rejection := outcome.get("rejection"):
        raise RejectionError(rejection["reason"].removeprefix("REJECTION_REASON_").lower(), rejection["message"])
    identity.state.key_generation = 1


def _redeem_code(client: Client, identity: Identity, code: str) -> None:
    request = {"code": code, "publicKey": encode_base64(identity.patient_key.public_key)}
    response = client.call_ledger("EnrollmentService/RedeemEnrollmentCode", request)
    identity.patient_id, identity.state.key_generation = decode_base64(response["patientId"]), response["keyGeneration"]
    if identity.state.key_generation > 1:
        # The next grant must name the position of the key rotation.
        revocations = fetch_consent_history(client, identity).revocations
        identity.state.all_studies_position = max(item.position for item in revocations if item.kind == "key_rotation")
