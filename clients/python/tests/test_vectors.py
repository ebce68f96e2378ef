"""The test vectors of docs/reference/device-protocol.md, which the Go library passes too."""

import dataclasses
import hashlib
import re

import numpy as np
import pytest
from conftest import ROOT

from fedfence import Grant, InvalidDataError, PrivateKey, Scope
from fedfence.codes import encode_recovery_code, format_device_key, parse_pairing_code
from fedfence.consent import (
    Header,
    Revocation,
    SignedPayload,
    Validity,
    encode_audit_request,
    encode_device_link,
    encode_device_removal,
    encode_device_revocation,
    encode_key_authorization,
    encode_named_revocation,
)
from fedfence.device_messages import (
    Appointment,
    MandateSigner,
    StudyCheckIn,
    encode_mandate_request,
    encode_session_check_in,
    parse_session_reply,
)
from fedfence.keys import compute_fingerprint, verify_signature

DOCUMENT = (ROOT / "docs/reference/device-protocol.md").read_text(encoding="utf-8")
VECTORS = {name: bytes.fromhex(digits) for name, digits in re.findall(r"(?m)^(\w+):\n((?:  [0-9a-f]+\n)+)", DOCUMENT)}

KEY = PrivateKey("ed25519", b"\x44" * 32)
HEADER = Header(cluster_id=b"\x11" * 16, nonce=b"\x22" * 16, patient_id=b"\x33" * 16, key_generation=1)
SCOPE = Scope("research", ["labels", "ecg"], 5, "USD")
TIME_MS = 1_800_000_000_000
TERMS_HASH = b"\x77" * 32
GRANT = Grant(HEADER, 7, 9, SCOPE, TIME_MS, (KEY.public_key,), TERMS_HASH)
VALIDITY = Validity(key_position=2, cluster_version=4, expiry_ms=TIME_MS - 60_000)


def test_encoded_bytes_equal_the_vectors(monkeypatch):
    # The device of the vectors supports no optional encoding.
    monkeypatch.setattr("fedfence.device_messages._ALL_ENCODINGS", 0)
    signer = MandateSigner(HEADER.cluster_id, KEY, study_id=7, mandate_index=5)
    payload = np.array([8192, -4096], "<i2").tobytes()
    recovery_code = encode_recovery_code(HEADER.patient_id, 1, PrivateKey("p256", b"\x44" * 32))
    assert f"`{recovery_code}`" in DOCUMENT
    actual = {
        "grant": GRANT.encode_bytes(),
        "grant_signature": KEY.sign_message(GRANT.encode_bytes()),
        "revocation": Revocation(HEADER, 7).encode_bytes(),
        "audit_request": encode_audit_request(HEADER, TIME_MS),
        "session_body": encode_session_check_in(
            HEADER.cluster_id, KEY, b"", 30, [StudyCheckIn(7, 5, True, 2000, TERMS_HASH, b"\x88")]
        ),
        "upload_body": signer.encode_upload(
            parse_session_reply(VECTORS["session_reply"]).outcomes[7].answer, 2, payload, 1
        ),
        "device_revocation": encode_device_revocation(HEADER, 7, 9),
        "key_authorization": encode_key_authorization(HEADER, KEY.public_key),
        "grant_3": dataclasses.replace(GRANT, validity=VALIDITY).encode_bytes(),
        "key_authorization_2": encode_key_authorization(HEADER, KEY.public_key, VALIDITY),
        "revocation_2": encode_named_revocation(HEADER, "heart"),
        "device_link": encode_device_link(HEADER, VALIDITY, KEY.public_key),
        "device_removal": encode_device_removal(HEADER, KEY.public_key),
        "device_key_text": bytes.fromhex(format_device_key(KEY.public_key)),
        "mandate_request": encode_mandate_request(HEADER.cluster_id, HEADER.patient_id, KEY.public_key),
        "p256_public_key": PrivateKey("p256", b"\x44" * 32).public_key,
    }
    parsed_only = {"session_reply", "pairing_code", "p256_grant_signature"}
    assert actual == {name: vector for name, vector in VECTORS.items() if name not in parsed_only}


def test_vectors_parse():
    assert SignedPayload(VECTORS["grant"], VECTORS["grant_signature"]).parse_write() == GRANT
    assert parse_pairing_code(VECTORS["pairing_code"].hex("-").upper()) == (
        HEADER.patient_id,
        compute_fingerprint(KEY.public_key),
    )
    token, grant_position, outcomes = parse_session_reply(VECTORS["session_reply"])
    appointment, assignment = outcomes[7]
    assert (token, appointment) == (b"\x66" * 16, Appointment(90_000, 5000, 40_000, "a", b"\x88"))
    assert (grant_position, list(outcomes)) == (9, [7])
    assert vars(assignment) == {
        "ticket": b"\x55" * 16,
        "time_ms": TIME_MS - 60_000,
        "round": 3,
        "close_time_ms": TIME_MS - 30_000,
        "terms_version": 1,
        "scope": SCOPE,
        "parent_version": 2,
        "parent_model_hash": hashlib.sha256().digest(),
        "parameter_count": 2,
        "clip_norm": 1,
        "max_weight": 100,
        "model": b"",
        "terms_document": b"",
        "terms_hash": TERMS_HASH,
        "charge": 0,
        "max_scale_exponent": 24,
        "has_clipping_indicator": False,
        "learning_rate": 0,
        "query_kind": "",
        "query_definition": b"",
        "encodings": 0,
    }


@pytest.mark.parametrize(
    ("public_key", "name"), [(KEY.public_key, "grant_signature"), (VECTORS["p256_public_key"], "p256_grant_signature")]
)
def test_signatures_verify_only_for_their_message(public_key, name):
    assert verify_signature(public_key, VECTORS["grant"], VECTORS[name])
    assert not verify_signature(public_key, VECTORS["revocation"], VECTORS[name])


def test_messages_of_another_length_are_rejected():
    for name, parse in {
        "grant": lambda data: SignedPayload(data, b"").parse_write(),
        "grant_3": lambda data: SignedPayload(data, b"").parse_write(),
        "session_reply": parse_session_reply,
    }.items():
        vector = VECTORS[name]
        for data in [vector + b"\x00", *(vector[:size] for size in range(len(vector)))]:
            if (name, len(data)) == ("session_reply", 32):
                continue  # The header alone is a reply without outcomes.
            with pytest.raises(InvalidDataError):
                parse(data)


@pytest.mark.parametrize(
    ("changes", "is_permitted"),
    [
        ({}, True),
        ({"fields": ["ecg"]}, True),
        ({"compensation": 6}, True),
        ({"fields": ["ecg", "genome"]}, False),
        ({"compensation": 4}, False),
        ({"currency": "EUR"}, False),
        ({"purpose": "marketing"}, False),
    ],
)
def test_coverage_rule(changes, is_permitted):
    assert SCOPE.permits_use(dataclasses.replace(SCOPE, **changes)) == is_permitted
