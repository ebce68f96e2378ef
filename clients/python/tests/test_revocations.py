"""Pending revocations beside other calls, held locks and damaged files."""

import json
import ssl
import threading
import time
from contextlib import closing
from dataclasses import replace
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import TIMEOUT_SECONDS, wait_until
from test_participant import build_participant
from test_patient import expect_lost_message, list_states

from fedfence import (
    FedfenceError,
    InvalidDataError,
    LinkedPatient,
    Participant,
    ParticipantGroup,
    Patient,
    RejectionError,
    UnavailableError,
    prepare_device_file,
)
from fedfence.connection import Connection
from fedfence.consent import Revocation
from fedfence.encoding import decode_base64, encode_base64
from fedfence.expiry import NO_CHECK_TIME_FLAG
from fedfence.files import lock_file
from fedfence.keys import PrivateKey, compute_fingerprint
from fedfence.revocations import Answer


def revoke_offline(patient, study):
    """Return the revocation's file."""
    with expect_lost_message(patient.client, is_delivered=False):
        patient.revoke_consent(study)
    (path,) = Path(f"{patient.path}.revocations").glob("*.json")
    return path


def fail_next_attempt(monkeypatch, run_before_retry):
    """Return an event that follows `run_before_retry`."""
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
        (path.parent / "answered" / path.name).unlink()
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
    assert not list(Path(f"{linked.path}.revocations").glob("*.json"))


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


def test_retry_of_a_revocation_that_another_call_sent_ends_no_later_grant(cluster, study, patient, monkeypatch):
    patient.grant_consent(study)
    retrying, receipts = Patient(cluster.build_client(attempt_timeout_seconds=TIMEOUT_SECONDS), patient.path), []
    finished = fail_next_attempt(
        monkeypatch, lambda: receipts.extend([patient.revoke_all_consent(), patient.grant_consent(study)])
    )
    receipt = retrying.revoke_consent(study)
    assert finished.wait(TIMEOUT_SECONDS)
    assert receipts[0].position < receipt.position < receipts[1].position
    assert list_states(patient) == ["revoked", "active"]


def test_retry_of_a_device_revocation_that_another_call_sent_ends_no_later_grant(
    cluster, study, patient, linked, monkeypatch
):
    def revoke_and_grant():
        (receipt,) = LinkedPatient(cluster.build_client(), linked.path).revoke_mandates()
        patient.grant_consent(study, device_keys=[linked.device_key.public_key], override_position=receipt.position)

    retrying = LinkedPatient(cluster.build_client(attempt_timeout_seconds=TIMEOUT_SECONDS), linked.path)
    finished = fail_next_attempt(monkeypatch, revoke_and_grant)
    assert retrying.revoke_mandates() == []
    assert finished.wait(TIMEOUT_SECONDS)
    assert list_states(patient) == ["revoked", "active"]


def store_signed_revocation(patient, study):
    """Store a pending revocation in the identity file, as the earlier releases did. Return its file's path."""
    header = patient._identity.build_header(patient.client)
    content = json.loads(patient.path.read_text())
    content["state"]["unacknowledged"] = [
        patient._identity.sign_payload(Revocation(header, study.id).encode_bytes()).format_json()
    ]
    patient.path.write_text(json.dumps(content))
    return Path(f"{patient.path}.revocations/{header.nonce.hex()}.json")


def store_released_request(patient, digit, study_id, **fields):
    """Write a file as release 1716145b did. Its nonce repeats `digit`."""
    content = {
        "format_version": 1,
        "patient_id": patient.id.hex(),
        "nonce": 32 * digit,
        "cluster_id": patient.client.cluster_id.hex(),
        "study": study_id,
    }
    (directory := Path(f"{patient.path}.revocations")).mkdir(exist_ok=True)
    (directory / f"{32 * digit}.json").write_text(json.dumps(content | fields))


def test_signed_write_replaces_an_empty_revocation_file(study, patient):
    patient.grant_consent(study)
    (path := store_signed_revocation(patient, study)).parent.mkdir()
    path.touch()
    patient.grant_consent(study)
    assert list_states(patient) == ["revoked", "active"]
    assert patient.get_mandate(study.id)
    assert json.loads(patient.path.read_text())["state"]["unacknowledged"] == []


def test_signed_revocation_of_an_earlier_release_survives_a_restore_and_a_save(cluster, study, patient):
    patient.grant_consent(study)
    store_signed_revocation(patient, study)
    restored = cluster.build_client()
    restored.cluster_id, restored.previous_cluster_ids = bytes(16), [restored.cluster_id]
    store = Patient(restored, patient.path).store
    store.apply_update(lambda _: None)
    store.save_changes(TIMEOUT_SECONDS)
    (request,) = Patient(restored, patient.path).store.load_state().list_revocations()
    assert (request.study_id, request.study_name) == (0, study.name)


def test_released_files_send_only_the_requests_that_were_neither_replaced_nor_answered(study, patient):
    patient.grant_consent(study)
    store_released_request(patient, "1", 0)
    store_released_request(patient, "2", 0, is_answer=True, replaced_nonces=[32 * "1"])
    store_released_request(patient, "3", study.id)
    store_released_request(patient, "4", study.id, study_name=study.name, replaced_nonces=[32 * "3"])
    assert patient.get_mandate(study.id) is None
    assert [receipt.ended_count for receipt in patient.resend_revocations()] == [1]
    assert Patient(patient.client, patient.path).resend_revocations() == []
    assert [item.nonce.hex() for item in patient.get_audit().revocations] == [32 * "4"]


def test_unanswered_revocation_delays_no_other_and_every_grant(cluster, study, patient, monkeypatch):
    blocked_study, call_ledger = cluster.create_study({"weights": [0.0]}), patient.client.call_ledger
    for granted in (blocked_study, study):
        patient.grant_consent(granted)
    for digit, revoked in (("1", blocked_study), ("2", study)):
        store_released_request(patient, digit, revoked.id, study_name=revoked.name)

    def block_first_request(procedure, request):
        if "write" in request and 16 * b"\x11" in decode_base64(request["write"]["payload"]):
            raise UnavailableError("lost")
        return call_ledger(procedure, request)

    monkeypatch.setattr(patient.client, "call_ledger", block_first_request)
    with pytest.raises(UnavailableError):
        patient.grant_consent(study)
    assert list_states(patient) == ["active", "revoked"]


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


def test_copy_replaces_a_damaged_file(cluster, study, patient):
    patient.grant_consent(study)
    path = revoke_offline(patient, study)
    path.write_bytes(path.read_bytes()[:20])
    (receipt,) = Patient(cluster.build_client(), patient.path).resend_revocations()
    assert list_states(patient) == ["revoked"]

    (answered_path := path.parent / "answered" / path.name).write_bytes(b"")
    (request,) = patient.store.load_state().requests.values()
    assert request.answer.position == receipt.position
    (path.parent / "copies" / path.name).write_bytes(b"")
    with pytest.raises(InvalidDataError, match=f"answered/{path.name} is damaged"):
        patient.list_mandates()
    patient.revoke_all_consent()
    assert not answered_path.exists()


def test_removal_below_cluster_version_4_revokes_and_is_sent_after_the_upgrade(study, patient, monkeypatch):
    tablet_key, call_ledger = PrivateKey.generate_random("p256").public_key, patient.client.call_ledger
    patient.grant_consent(study, device_keys=[tablet_key])

    def refuse_removal(procedure, request, *arguments, **limits):
        if b"device-removal" in decode_base64(request.get("write", {}).get("payload", "")):
            raise RejectionError("cluster_version", "the ledger is at 3")
        return call_ledger(procedure, request, *arguments, **limits)

    monkeypatch.setattr(patient.client, "call_ledger", refuse_removal)
    with pytest.raises(RejectionError, match="1 ended now"):
        patient.remove_device(tablet_key)
    assert list_states(patient) == ["revoked"]
    with pytest.raises(RejectionError, match="has removed a device"):
        patient.grant_consent(study, device_keys=[tablet_key])
    patient.grant_consent(study)
    monkeypatch.undo()
    patient.grant_consent(study)
    assert [device.public_key for device in patient.get_audit().devices if device.removal_position] == [tablet_key]


def test_device_of_an_earlier_release_can_verify_a_grant(linked, monkeypatch):
    call_ledger = linked.client.call_ledger

    def omit_flag(procedure, request, *arguments, **limits):
        return call_ledger(procedure, request | {"readsValidity": False}, *arguments, **limits)

    monkeypatch.setattr(linked.client, "call_ledger", omit_flag)
    (mandate,) = linked.sync_mandates()
    assert mandate.grant.validity is None


@pytest.mark.parametrize("is_group", [False, True])
@pytest.mark.parametrize("defect", ["damaged revocation", "unreadable mandates"])
def test_session_sends_an_intact_revocation_beside_an_unreadable_file(
    cluster, study, patient, linked, defect, is_group
):
    with expect_lost_message(linked.client, is_delivered=False):
        linked.revoke_mandates(study)
    if defect == "damaged revocation":
        Path(f"{linked.path}.revocations", f"{bytes(16).hex()}.json").touch()
    else:
        linked.mandates_file.path.unlink()
        linked.mandates_file.path.mkdir()
    restarted = LinkedPatient(cluster.build_client(), linked.path)
    participant = Participant(restarted, study, pytest.fail, pytest.fail)
    with pytest.raises((FedfenceError, OSError), match=linked.path.name):
        (ParticipantGroup(restarted, []) if is_group else participant).run_session()
    assert list_states(patient) == ["revoked"]


def test_running_fit_blocks_no_pending_revocation(cluster, study, patient):
    other = cluster.create_study({"weights": [0.0]}, paused=True)
    stop_event = threading.Event()

    def fit(parameters, _):
        with expect_lost_message(offline_client := cluster.build_client(), is_delivered=False):
            Patient(offline_client, patient.path).revoke_consent(other)
        wait_until(lambda: not patient.has_pending_revocations())
        stop_event.set()
        return parameters, 1, {}

    for granted in study, other:
        patient.grant_consent(granted)
    build_participant(patient, study, fit).run_rounds(stop_event=stop_event)
    assert list_states(patient) == ["active", "revoked"]


@pytest.mark.parametrize(
    "target", ["session_loop.upload_orphaned_zeros", "session.Session.send_check_in", "session.Session.send_upload"]
)
def test_hung_request_blocks_no_pending_revocation(cluster, study, patient, monkeypatch, target):
    other = cluster.create_study({"weights": [0.0]}, paused=True)
    stop_event = threading.Event()

    def block_until_sent(*_, **__):
        stop_event.set()
        with expect_lost_message(offline_client := cluster.build_client(), is_delivered=False):
            Patient(offline_client, patient.path).revoke_consent(other)
        wait_until(lambda: not patient.has_pending_revocations())

    for granted in study, other:
        patient.grant_consent(granted)
    monkeypatch.setattr(f"fedfence.{target}", block_until_sent)
    ParticipantGroup(patient, [build_participant(patient, study)]).run_rounds(stop_event=stop_event)
    assert not patient.has_pending_revocations()
    assert list_states(patient) == ["active", "revoked"]


@pytest.mark.parametrize("wall_seconds", [600, 2**32])
def test_wrong_wall_clock_blocks_no_revocation(cluster, study, patient, monkeypatch, wall_seconds):
    """It cannot replace the clock of OpenSSL, which therefore must not read one."""
    patient.grant_consent(study)
    monkeypatch.setattr(time, "time", lambda: wall_seconds)
    client = cluster.build_client()
    assert client.ledgers._link.tls_context.verify_flags & NO_CHECK_TIME_FLAG
    Patient(client, patient.path).revoke_consent(study)
    monkeypatch.undo()
    assert list_states(patient) == ["revoked"]


def test_expired_certificate_of_a_minority_is_refused(cluster, monkeypatch):
    client = cluster.build_client()
    monkeypatch.setattr(time, "time", lambda: 2**32)

    def connect_server(group, server):
        with closing(Connection(group._link, server)) as connection:
            connection.timeout_seconds = TIMEOUT_SECONDS
            connection.connect()

    first, second, _ = client.directory.order_servers("ledger")
    aggregators = [(client.aggregators, server) for server in client.directory.order_servers("aggregator")]
    for group, server in [*aggregators, (client.ledgers, first), (client.ledgers, first)]:
        with pytest.raises(ssl.SSLError, match=f"{server.name} expired"):
            connect_server(group, server)
    for group, server in [(client.ledgers, second), *aggregators]:
        connect_server(group, server)


def test_pending_revocation_outlasts_the_device_key(cluster, study, patient, linked):
    linked.sync_mandates()
    with expect_lost_message(linked.client, is_delivered=False):
        linked.revoke_mandates(study)
    pairing_code = json.loads(linked.path.read_text())["pairing_code"]
    linked.path.unlink()
    prepare_device_file(linked.path, pairing_code=pairing_code)
    assert len(LinkedPatient(cluster.build_client(), linked.path).resend_revocations()) == 1
    assert list_states(patient) == ["revoked"]


@pytest.mark.parametrize("is_later_grant", [False, True])
def test_linked_device_resends_what_only_a_predecessor_has_answered(cluster, study, patient, linked, is_later_grant):
    (mandate,) = linked.sync_mandates()
    linked.revoke_mandates(study)
    (request,) = LinkedPatient(cluster.build_client(), linked.path).store.load_state().requests.values()
    assert request.last_ended_grant == Answer(linked.client.cluster_id, mandate.position)

    # The new mandate stands for the one that a restore has revived.
    patient.revoke_consent(study)
    position = patient.grant_consent(study, device_keys=[linked.device_key.public_key]).position
    last_ended = request.last_ended_grant if is_later_grant else replace(request.last_ended_grant, position=position)
    linked.store.apply_request(replace(request, mandates=(), answer=Answer(bytes(16), 0), last_ended_grant=last_ended))
    assert len(linked.sync_mandates()) == is_later_grant
    assert linked.has_pending_revocations()
    linked.resend_revocations()
    assert not linked.has_pending_revocations()
    assert list_states(patient) == ["revoked", "active" if is_later_grant else "revoked"]


def test_damaged_signature_of_a_pending_revocation_is_replaced(study, patient, linked):
    linked.sync_mandates()
    with expect_lost_message(linked.client, is_delivered=False):
        linked.revoke_mandates(study)
    (request,) = linked.store.load_state().requests.values()
    (write,) = request.signed_writes
    linked.store.apply_request(replace(request, signed_writes=(replace(write, signature=write.signature[::-1]),)))
    assert len(linked.resend_revocations()) == 1
    assert list_states(patient) == ["revoked"]


@pytest.mark.parametrize("is_revocation_lost", [False, True])
def test_position_that_a_restore_has_lost_hides_no_later_grant(study, patient, linked, monkeypatch, is_revocation_lost):
    linked.sync_mandates()
    path, predecessor_id = linked.mandates_file.path, bytes(16)
    content = json.loads(path.read_text())
    ((key, state),) = content["patients"].items()
    state["studies"][0]["position"] = 2**40
    if is_revocation_lost:
        del state["studies"][0]["grant"]
    content["patients"] = {key.replace(linked.client.cluster_id.hex(), predecessor_id.hex()): state}
    path.write_text(json.dumps(content))
    monkeypatch.setattr(linked.client, "list_cluster_ids", lambda: [predecessor_id, linked.client.cluster_id])
    monkeypatch.setattr(linked.client, "keeps_mandates_of", lambda _: True)

    assert len(linked.revoke_mandates(study)) == 1
    patient.revoke_consent(study)
    patient.grant_consent(study, device_keys=[linked.device_key.public_key])
    assert len(linked.sync_mandates()) == 1


def test_expired_certificates_of_other_nodes_than_the_voters_are_refused(cluster, monkeypatch):
    client = cluster.build_client()
    monkeypatch.setattr(time, "time", lambda: 2**32)
    names = ["gateway-0", "gateway-1", "ledger-7", "ledger-8"]
    for name, server in zip(names, client.directory.order_servers("ledger") * 2, strict=False):
        monkeypatch.setattr("fedfence.expiry.read_node_name", lambda _, name=name: name)
        with closing(Connection(client.ledgers._link, server)) as connection:
            connection.timeout_seconds = TIMEOUT_SECONDS
            with pytest.raises(ssl.SSLError, match=f"{name} expired"):
                connection.connect()
