"""Participants whose device file changes while they run."""

import threading
import time

import pytest
from conftest import TIMEOUT_SECONDS
from test_participant import run_round
from test_patient import expect_lost_message, list_states
from test_revocations import linked  # noqa: F401

from fedfence import (
    LinkedPatient,
    NoMandateError,
    Participant,
    ParticipantGroup,
    RejectionError,
    UnavailableError,
    prepare_device_file,
)
from fedfence.contributor import POLL_SECONDS, start_thread
from fedfence.session_loop import SessionLoop


@pytest.fixture
def device(linked):  # noqa: F811
    linked.sync_mandates()
    return linked


def link_other_patient(device):
    prepare_device_file(device.path, pairing_code="01" + "ab" * len(device.id) + device._key_fingerprint.hex())


def delete_device_file(device):
    device.path.unlink(missing_ok=True)


def replace_device_key(device):
    delete_device_file(device)
    prepare_device_file(device.path, pairing_code="01" + device.id.hex() + device._key_fingerprint.hex())


@pytest.mark.parametrize("change_file", [link_other_patient, delete_device_file, replace_device_key])
def test_turn_ends_when_the_device_is_unlinked(study, device, change_file):
    participant = Participant(device, study, lambda _: pytest.fail("training started"), lambda _: change_file(device))
    with pytest.raises(NoMandateError):
        run_round(participant)
    with pytest.raises(NoMandateError, match="no longer linked"):
        ParticipantGroup(device, [participant]).run_session()


def test_new_pairing_with_the_same_patient_keeps_the_mandates(device):
    prepare_device_file(device.path, pairing_code="01" + device.id.hex() + "ab" * len(device._key_fingerprint))
    assert len(device.list_mandates()) == 1


def test_unlinked_device_retries_its_pending_revocation_and_stops(patient, device, monkeypatch):
    link_other_patient(device)
    with expect_lost_message(device.client, is_delivered=False):
        (revocation := start_thread(device.revoke_mandates)).result()
    with pytest.raises(NoMandateError, match=r"lost.*no longer linked"):
        revocation.result()

    def fail_first_attempt():
        monkeypatch.undo()
        raise UnavailableError("offline")

    monkeypatch.setattr(device, "resend_revocations", fail_first_attempt)
    stop_event = threading.Event()
    try:
        with pytest.raises(NoMandateError, match="no longer linked"):
            start_thread(lambda: ParticipantGroup(device, []).run_rounds(stop_event=stop_event)).result(TIMEOUT_SECONDS)
    finally:
        stop_event.set()
    assert list_states(patient) == ["revoked"]


def test_calls_fail_after_another_patient_is_linked(patient, device):
    link_other_patient(device)
    for call_method in (device.sync_mandates, device.revoke_mandates):
        with pytest.raises(NoMandateError, match="no longer linked"):
            call_method()
    assert list_states(patient) == ["revoked"]


def test_revocation_succeeds_without_the_device_file(device):
    delete_device_file(device)
    assert len(device.revoke_mandates()) == 1


@pytest.mark.parametrize("is_file_deleted", [True, False])
@pytest.mark.parametrize("method_name", ["run_rounds", "run_round", "run_session"])
def test_revoked_participant_retries_only_if_it_is_unlinked(
    study, patient, device, monkeypatch, is_file_deleted, method_name
):
    participant = Participant(device, study, pytest.fail, pytest.fail)
    with expect_lost_message(device.client, is_delivered=False):
        device.revoke_mandates()
    wait_event, stop_event, stored_event = threading.Event(), threading.Event(), threading.Event()
    options = {"stop_event": stop_event} if method_name == "run_rounds" else {"timeout_seconds": TIMEOUT_SECONDS}
    wait_for_revocation = SessionLoop._wait_for_revocation

    def report_wait(loop, end_time):
        wait_event.set()
        wait_for_revocation(loop, end_time)

    def resend_with_slow_storage():
        type(device).resend_revocations(device)
        time.sleep(3 * POLL_SECONDS)
        stored_event.set()

    def fail_first_attempt():
        assert wait_event.wait(TIMEOUT_SECONDS)
        monkeypatch.undo()
        if is_file_deleted:
            delete_device_file(device)
            monkeypatch.setattr(device, "resend_revocations", resend_with_slow_storage)
        raise UnavailableError("offline")

    monkeypatch.setattr(SessionLoop, "_wait_for_revocation", report_wait)
    monkeypatch.setattr(device, "resend_revocations", fail_first_attempt)
    try:
        with pytest.raises(NoMandateError):
            start_thread(lambda: getattr(participant, method_name)(**options)).result(TIMEOUT_SECONDS)
    finally:
        stop_event.set()
    assert stored_event.is_set() == is_file_deleted
    if not is_file_deleted:
        assert device.has_pending_revocations()
        ParticipantGroup(device, []).run_session()
    assert list_states(patient) == ["revoked"]


@pytest.mark.parametrize("is_earlier_release", [False, True])
@pytest.mark.parametrize("is_session", [False, True])
def test_revocation_that_a_lost_key_did_not_sign_fails_once(
    cluster, study, patient, device, is_earlier_release, is_session
):
    request = device._build_request(study)
    complete_request = device._add_stored_mandates if is_earlier_release else device._complete_request
    device.store.apply_request(complete_request(request))
    device.store.save_changes(TIMEOUT_SECONDS)
    replace_device_key(device)
    relinked = LinkedPatient(cluster.build_client(), device.path)
    with pytest.raises(RejectionError, match=f"study {study.name}.*revoke it in the portal"):
        ParticipantGroup(relinked, []).run_session() if is_session else relinked.resend_revocations()
    assert relinked.resend_revocations() == []
    assert list_states(patient) == ["active"]
