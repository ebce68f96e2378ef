"""Pending revocations beside other calls, held locks and damaged files."""

import json
import threading
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import TIMEOUT_SECONDS
from test_patient import expect_lost_message, list_states

from fedfence import InvalidDataError, LinkedPatient, Participant, Patient, UnavailableError, prepare_device_file
from fedfence.connection import Connection
from fedfence.encoding import decode_base64, encode_base64
from fedfence.files import lock_file
from fedfence.keys import compute_fingerprint


def revoke_offline(patient, study):
    """Return the revocation's file."""
    with expect_lost_message(patient.client, is_delivered=False):
        patient.revoke_consent(study)
    (path,) = Path(f"{patient.path}.revocations").iterdir()
    return path


def fail_next_attempt(monkeypatch, run_before_retry):
    """Return an event that follows `run_before_retry`. A replaced write can return while its attempt still runs."""
    finished = threading.Event()

    def fail_attempt(*_):
        monkeypatch.undo()
        run_before_retry()
        finished.set()
        raise ConnectionResetError

    monkeypatch.setattr(Connection, "post_request", fail_attempt)
    return finished


@pytest.fixture
def linked(cluster, study, patient, tmp_path):
    """A device that has not read its mandate for `study`."""
    fingerprint = compute_fingerprint(patient._identity.patient_key.public_key)
    prepare_device_file(path := tmp_path / "device.json", pairing_code="01" + patient.id.hex() + fingerprint.hex())
    device = LinkedPatient(cluster.build_client(), path)
    patient.grant_consent(study, device_keys=[device.device_key.public_key])
    return device


@pytest.mark.parametrize(
    ("is_answered", "day_count", "expected_day_count"),
    [(True, 7, 7), (True, 999, 999), (False, 7, 7), (False, 999, 365)],
)
def test_stored_revocation_does_not_extend_the_default_expiry(
    study, patient, is_answered, day_count, expected_day_count
):
    content = (path := revoke_offline(patient, study)).read_bytes()
    patient.grant_consent(study, expiry=timedelta(days=day_count))
    if is_answered:
        # An earlier release resends the signed write, and leaves the file.
        path.write_bytes(content)
    else:
        revoke_offline(patient, study)
    time_ms = patient.grant_consent(study).time_ms
    assert round((patient.get_mandate(study.id).grant.expiry_ms - time_ms) / 86_400_000) == expected_day_count


@pytest.mark.parametrize("has_read_mandate", [False, True])
def test_device_revocation_ends_beside_a_held_lock(cluster, linked, has_read_mandate):
    if has_read_mandate:
        linked.sync_mandates()
    with lock_file(linked.mandates_file.path, TIMEOUT_SECONDS):
        assert len(linked.revoke_mandates()) == 1
        restarted = LinkedPatient(cluster.build_client(), linked.path)
        assert (restarted.has_pending_revocations(), restarted.list_mandates()) == (False, [])
    restarted.sync_mandates()
    assert not list(Path(f"{linked.path}.revocations").iterdir())


def test_device_without_a_mandates_file_stores_a_revocation_offline(cluster, study, patient, linked):
    linked.mandates_file.path.unlink()
    with expect_lost_message(linked.client, is_delivered=False):
        LinkedPatient(linked.client, linked.path).revoke_mandates(study.name)
    LinkedPatient(cluster.build_client(), linked.path).resend_revocations()
    assert list_states(patient) == ["revoked"]


def test_offline_device_without_a_mandates_file_reports_no_ended_mandate(cluster, study, linked, monkeypatch):
    def fail_request(*_):
        raise ConnectionResetError

    linked.mandates_file.path.unlink()
    monkeypatch.setattr(Connection, "post_request", fail_request)
    restarted = LinkedPatient(cluster.build_client(timeout_seconds=1), linked.path)
    participant = Participant(restarted, study.id, read_field=lambda _: None, build_client=lambda _: None)
    with pytest.raises(UnavailableError):
        participant.run_round(timeout_seconds=TIMEOUT_SECONDS)


@pytest.mark.parametrize("uses_name", [False, True])
def test_offline_revocation_of_another_study_reports_no_ended_mandate(cluster, study, linked, monkeypatch, uses_name):
    def fail_request(*_):
        raise ConnectionResetError

    linked.mandates_file.path.unlink()
    monkeypatch.setattr(Connection, "post_request", fail_request)
    restarted = LinkedPatient(cluster.build_client(timeout_seconds=1), linked.path)
    with pytest.raises(UnavailableError):
        restarted.revoke_mandates("other" if uses_name else study.id + 1)
    participant = Participant(restarted, study.id, read_field=lambda _: None, build_client=lambda _: None)
    with pytest.raises(UnavailableError):
        participant.run_round(timeout_seconds=TIMEOUT_SECONDS)


def test_device_revocation_ends_on_a_full_disk(cluster, linked, monkeypatch):
    with expect_lost_message(linked.client, is_delivered=False):
        linked.revoke_mandates()

    def fail_write(**_):
        raise OSError("no space left on device")

    monkeypatch.setattr("tempfile.mkstemp", fail_write)
    assert len(linked.revoke_mandates()) == 1
    assert not LinkedPatient(cluster.build_client(), linked.path).has_pending_revocations()


def test_retry_of_a_replaced_revocation_ends_no_later_grant(cluster, study, patient, monkeypatch):
    patient.grant_consent(study)
    retrying, receipts = Patient(cluster.build_client(attempt_timeout_seconds=TIMEOUT_SECONDS), patient.path), []
    finished = fail_next_attempt(
        monkeypatch, lambda: receipts.extend([patient.revoke_all_consent(), patient.grant_consent(study)])
    )
    receipt = retrying.revoke_consent(study)
    assert finished.wait(TIMEOUT_SECONDS)
    assert receipt == receipts[0]
    assert list_states(patient) == ["revoked", "active"]


def test_retry_of_a_replaced_device_revocation_ends_no_later_grant(cluster, study, patient, linked, monkeypatch):
    def replace_and_grant():
        (receipt,) = LinkedPatient(cluster.build_client(), linked.path).revoke_mandates()
        patient.grant_consent(study, device_keys=[linked.device_key.public_key], override_position=receipt.position)

    retrying = LinkedPatient(cluster.build_client(attempt_timeout_seconds=TIMEOUT_SECONDS), linked.path)
    finished = fail_next_attempt(monkeypatch, replace_and_grant)
    assert retrying.revoke_mandates() == []
    assert finished.wait(TIMEOUT_SECONDS)
    assert list_states(patient) == ["revoked", "active"]


def test_signed_write_replaces_an_empty_revocation_file(study, patient):
    patient.grant_consent(study)
    revoke_offline(patient, study).write_bytes(b"")
    patient.grant_consent(study)
    assert list_states(patient) == ["revoked", "active"]
    assert patient.get_mandate(study.id)


def test_empty_revocation_file_stops_only_training_until_a_revocation_of_all(study, patient):
    Path(f"{patient.path}.revocations").mkdir()
    Path(f"{patient.path}.revocations/{'a' * 32}.json").touch()
    patient.grant_consent(study)
    with pytest.raises(InvalidDataError, match="may be an unsent revocation"):
        patient.list_mandates()
    patient.revoke_all_consent()
    patient.grant_consent(study)
    assert patient.get_mandate(study.id)


@pytest.mark.parametrize("method_name", ["revoke_mandates", "sync_mandates"])
def test_damaged_terms_do_not_block_a_linked_device(cluster, linked, method_name):
    linked.sync_mandates()
    content = json.loads(linked.mandates_file.path.read_text())
    ((terms,),) = (state["terms"] for state in content["patients"].values())
    # The document remains valid, but no longer has the signed hash.
    terms["document"] = encode_base64(decode_base64(terms["document"]).replace(b"USD", b"USE"))
    linked.mandates_file.path.write_text(json.dumps(content))
    restarted = LinkedPatient(cluster.build_client(), linked.path)
    with pytest.raises(InvalidDataError, match="lacks the signed terms"):
        restarted.list_mandates()
    assert len(getattr(restarted, method_name)()) == 1
