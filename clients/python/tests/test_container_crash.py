"""The end of a container's main process also kills the watchdog."""

import fcntl
import signal
import subprocess
import sys
import threading
import time
from contextlib import nullcontext
from datetime import datetime, timedelta, timezone
from types import SimpleNamespace

import pytest
from conftest import TIMEOUT_SECONDS
from test_participant import build_participant
from test_training_code import create_private_study

from fedfence import NoMandateError, Patient, UnavailableError
from fedfence.device import Device
from fedfence.watchdog import upload_orphaned_zeros

CRASHING_DEVICE = """
import os, signal, sys, types, fedfence

patient = fedfence.Patient(fedfence.Client(sys.argv[1]), sys.argv[2])
client = types.SimpleNamespace(fit=lambda parameters, config: os.killpg(0, signal.SIGKILL))
fedfence.Participant(patient, sys.argv[3], lambda _: client, lambda _: None).run_session(timeout_seconds=1200)
"""


@pytest.fixture
def open_study(cluster, patient):
    study = create_private_study(cluster, "1h", paused=True)
    patient.grant_consent(study)
    cluster.resume_and_wait_for_round(study)
    return study


def list_zero_files(identity_file):
    return list(identity_file.parent.glob("*.zeros-*"))


def crash_device(cluster, identity_file, study):
    command = [sys.executable, "-c", CRASHING_DEVICE, cluster.cluster_file, identity_file, study.name]
    result = subprocess.run(command, start_new_session=True, timeout=TIMEOUT_SECONDS, check=False)
    assert result.returncode == -signal.SIGKILL
    (path,) = list_zero_files(identity_file)
    # The lock is free once the watchdog has ended.
    with path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_next_session_sends_the_zeros_of_a_killed_watchdog(
    cluster, patient, identity_file, open_study, request_log, is_revoked
):
    crash_device(cluster, identity_file, open_study)
    participant = build_participant(Patient(cluster.build_client(), identity_file), open_study, pytest.fail)
    if is_revoked:
        patient.revoke_consent(open_study)
    with pytest.raises(NoMandateError) if is_revoked else nullcontext():
        participant.run_session()
    assert sum(bool(request.upload) for request in request_log) == (not is_revoked)
    assert not list_zero_files(identity_file)


def test_zeros_are_kept_until_an_aggregator_answers(cluster, identity_file, open_study, request_log, monkeypatch):
    crash_device(cluster, identity_file, open_study)
    participant = build_participant(Patient(cluster.build_client(), identity_file), open_study, pytest.fail)
    # The crashed session's window has ended, and the round has not.
    wall_time = time.time() + 1500
    monkeypatch.setattr("fedfence.watchdog.time", SimpleNamespace(time=lambda: wall_time, monotonic=time.monotonic))
    next_time = participant.run_session(timeout_seconds=0)
    assert next_time - datetime.now(timezone.utc) < timedelta(seconds=3)
    assert list_zero_files(identity_file)

    # The network returns during the session, after the retries of the first call.
    send_upload, errors, stop_event = Device.send_upload, [UnavailableError("no network")], threading.Event()

    def send_upload_after_errors(*arguments):
        if errors:
            raise errors.pop()
        send_upload(*arguments)
        stop_event.set()

    monkeypatch.setattr(Device, "send_upload", send_upload_after_errors)
    participant.run_session(timeout_seconds=TIMEOUT_SECONDS, stop_event=stop_event)
    assert sum(bool(request.upload) for request in request_log) == 1
    assert not list_zero_files(identity_file)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/hung-upload-blocks-other-studies.md")
def test_known_bug_hung_zeros_block_no_other_study(cluster, patient, identity_file, open_study, study, monkeypatch):
    crash_device(cluster, identity_file, open_study)
    patient.grant_consent(study)
    stop_event, wait_results = threading.Event(), []

    def fit(parameters, _):
        stop_event.set()
        return parameters, 1, {}

    def block_until_fit(*_):
        wait_results.append(stop_event.wait(3))
        stop_event.set()

    monkeypatch.setattr("fedfence.watchdog._send_zeros", block_until_fit)
    build_participant(patient, study, fit).run_rounds(stop_event=stop_event)
    assert wait_results == [True]


def test_zeros_of_a_running_turn_are_not_sent(patient, identity_file, open_study, request_log):
    def fit(parameters, _):
        upload_orphaned_zeros(patient, Device(patient.client, patient.device_key), lambda: None)
        return parameters, 1, {"file_count": len(list_zero_files(identity_file))}

    outcome = build_participant(patient, open_study, fit).run_round(timeout_seconds=TIMEOUT_SECONDS)
    assert outcome.metrics == {"file_count": 1}
    assert sum(bool(request.upload) for request in request_log) == 1
    assert not list_zero_files(identity_file)
