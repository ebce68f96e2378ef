import itertools
import json
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime, timezone
from pathlib import Path

import pytest
from conftest import TIMEOUT_SECONDS, wait_until
from test_participant import build_participant
from test_training_code import create_private_study

from fedfence import BudgetExhaustedError, LinkedPatient, NoMandateError, ParticipantGroup, prepare_device_file
from fedfence.codes import format_pairing_code
from fedfence.connection import Connection
from fedfence.errors import FedfenceError
from fedfence.keys import compute_fingerprint
from fedfence.transport import start_thread

MANDATES_PATH = "/fedfence.v1.DeviceService/ListDeviceMandates"


@pytest.fixture
def device_file(patient, tmp_path):
    fingerprint = compute_fingerprint(patient._identity.patient_key.public_key)
    prepare_device_file(tmp_path / "device.json", pairing_code=format_pairing_code(patient.id, fingerprint))
    return tmp_path / "device.json"


def grant_consent(patient, study, device_file):
    patient.grant_consent(study, device_keys=[bytes.fromhex(prepare_device_file(device_file)[:-6])])


def run_killed_device(cluster, device_file, study, action, kill_index):
    script = Path(__file__).with_name("killed_device.py")
    command = [sys.executable, script, cluster.cluster_file, device_file, str(study.id), action, str(kill_index)]
    return subprocess.run(command, timeout=TIMEOUT_SECONDS, check=False, capture_output=True, text=True)


def test_group_shares_one_check_in_and_learns_a_grant_from_the_reply(
    cluster, patient, device_file, request_log, monkeypatch
):
    monkeypatch.setattr("fedfence.session_loop.LINKING_PERIOD_SECONDS", 0)
    first, failing, later = (cluster.create_study({"weights": [0.0]}) for _ in range(3))
    grant_consent(patient, first, device_file)
    grant_consent(patient, failing, device_file)
    linked, stop_event = LinkedPatient(cluster.build_client(), device_file), threading.Event()

    def build_study_participant(mandate):
        def fit(parameters, config):
            if mandate.grant.study_id == failing.id:
                raise ValueError("this study's error does not stop the others")
            if config["parent_version"] and not patient.get_mandate(later.id):
                grant_consent(patient, later, device_file)
            if config["parent_version"] and mandate.grant.study_id == later.id:
                stop_event.set()
            return parameters, 1, {}

        return build_participant(linked, mandate.grant.study_id, fit)

    request_log.clear()
    ParticipantGroup(linked, build_study_participant).run_session(
        timeout_seconds=TIMEOUT_SECONDS, stop_event=stop_event
    )
    assert stop_event.is_set()
    assert request_log[0].study_count == 2
    assert any(request.upload and request.study_count for request in request_log)
    assert [request.path for request in request_log].count(MANDATES_PATH) == 1
    sockets = {request.socket for request in request_log if request.study_count or request.upload}
    assert len(sockets) < sum(bool(request.upload) for request in request_log)


def test_next_session_continues_from_the_files(cluster, patient, device_file, request_log, monkeypatch):
    study = cluster.create_study({"weights": [0.0]}, schedule={"round_duration": "1h"}, paused=True)
    grant_consent(patient, study, device_file)
    cluster.resume_and_wait_for_round(study)

    def run_session():
        request_log.clear()
        linked = LinkedPatient(cluster.build_client(), device_file)
        next_time = build_participant(linked, study.name).run_session(timeout_seconds=30)
        return (next_time - datetime.now(timezone.utc)).total_seconds()

    wait_until(lambda: run_session() and request_log and request_log[-1].upload)
    delay_seconds = run_session()
    assert (delay_seconds > 1800, request_log) == (True, [])

    # A clock that resets at each boot would never reach the appointment, so a step back causes one early check-in.
    wall_time = time.time() - 86_400
    monkeypatch.setattr(time, "time", lambda: wall_time)
    early_delay_seconds = run_session()
    assert sorted((request.path, bool(request.upload)) for request in request_log) == [
        (MANDATES_PATH, False),
        ("/v3/session", False),
    ]
    assert early_delay_seconds > 1800
    delay_seconds = run_session()
    assert (delay_seconds, request_log) == (pytest.approx(early_delay_seconds, abs=TIMEOUT_SECONDS), [])
    monkeypatch.setattr(time, "time", lambda: wall_time + delay_seconds + TIMEOUT_SECONDS)
    run_session()
    # The round has not changed, so no upload follows.
    assert [(request.path, request.has_token) for request in request_log] == [("/v3/session", True)]

    device_file.with_suffix(".json.schedule").write_text("[")
    run_session()
    assert "/v3/session" in [request.path for request in request_log]


def test_killed_device_loses_no_pending_revocation(cluster, patient, device_file):
    revoked_count = 0
    for kill_index in itertools.count(0, 2):
        study = cluster.create_study({"weights": [0.0]}, paused=True)
        grant_consent(patient, study, device_file)
        LinkedPatient(patient.client, device_file).sync_mandates()
        result = run_killed_device(cluster, device_file, study, "revoke", kill_index + 3)
        assert result.returncode in (0, -signal.SIGKILL), result.stderr
        restarted = LinkedPatient(cluster.build_client(), device_file)
        with pytest.raises(NoMandateError):
            build_participant(restarted, study, pytest.fail).run_session()
        revoked_count += 1
        assert [mandate.state for mandate in patient.get_audit().mandates] == ["revoked"] * revoked_count
        assert not restarted.has_pending_revocations()
        if result.returncode == 0:
            break
    assert revoked_count > 5


def test_killed_device_never_exceeds_its_budget(cluster, patient, device_file):
    study = create_private_study(cluster, "1s", max_contributions=6)
    privacy, spending_file = study.terms.privacy, device_file.with_suffix(".json.spent")
    grant_consent(patient, study, device_file)
    for kill_index in itertools.count(1, 2):
        result = run_killed_device(cluster, device_file, study, "train", kill_index)
        studies = json.loads(spending_file.read_text())["studies"] if spending_file.exists() else {}
        spent = sum(item["spent"] for item in studies.values())
        assert len(patient.get_audit().contributions) * privacy.charge <= spent <= privacy.budget
        if result.returncode != -signal.SIGKILL:
            break
    assert BudgetExhaustedError.__name__ in result.stderr
    assert len(patient.get_audit().contributions) == 6


@pytest.mark.parametrize("method_name", ["run_rounds", "run_round"])
def test_restarted_participant_reads_the_grant_that_replaced_a_spent_one(cluster, patient, device_file, method_name):
    study = create_private_study(cluster, "1s", max_contributions=1)
    grant_consent(patient, study, device_file)
    with pytest.raises(BudgetExhaustedError):
        build_participant(LinkedPatient(cluster.build_client(), device_file), study).run_rounds()
    grant_consent(patient, study, device_file)
    restarted = LinkedPatient(cluster.build_client(), device_file)
    # The new grant has the same budget, so only the stored mandate shows the read.
    with pytest.raises(FedfenceError):
        getattr(build_participant(restarted, study), method_name)()
    assert restarted.get_mandate(study.id).position == patient.get_mandate(study.id).position


def test_revocation_by_the_go_command_stops_a_linked_device(cluster, study, patient, device_file):
    grant_consent(patient, study, device_file)
    linked = LinkedPatient(patient.client, device_file)
    assert linked.get_mandate(study.id)
    cluster.run_command("device", "revoke", device_file, "--all")
    assert linked.get_mandate(study.id) is None


def test_training_time_does_not_affect_attendance_in_a_private_study(
    cluster, patient, request_log, blocking_fit, monkeypatch
):
    study = create_private_study(cluster, "1h", paused=True)
    patient.grant_consent(study)
    cluster.resume_and_wait_for_round(study)
    request_log.clear()
    participant = build_participant(patient, study, blocking_fit)
    # A tenth of the window is reserved for the upload.
    window = {"timeout_seconds": 10 * TIMEOUT_SECONDS}
    wait_until(lambda: participant.run_session(**window) and any(request.upload for request in request_log))
    request_log.clear()
    wall_time = time.time()
    monkeypatch.setattr(time, "time", lambda: wall_time + 86_400)
    participant = build_participant(patient, study, blocking_fit)
    wait_until(lambda: participant.run_session(timeout_seconds=3) and request_log)
    assert request_log[0].study_count == 1
    assert participant._served.schedule.studies[study.id].work_seconds == 0


def test_upload_does_not_offer_the_unused_token_of_its_check_in(study, patient, monkeypatch):
    """An aggregator would decline the upload's new connection, after it has closed the idle one."""
    offered_tokens, post_request, stop_event = [], Connection.post_request, threading.Event()

    def record_token(connection, *arguments):
        offered_tokens.append(connection.standby_token)
        return post_request(connection, *arguments)

    def fit(parameters, _):
        offered_tokens.append("trained")
        if offered_tokens.count("trained") == 4:
            stop_event.set()
        return parameters, 1, {}

    patient.grant_consent(study)
    monkeypatch.setattr(Connection, "post_request", record_token)
    monkeypatch.setattr("fedfence.session.Session._needs_connection", lambda _: True)
    build_participant(patient, study, fit).run_rounds(stop_event=stop_event)
    turns = [offered_tokens[index - 1 : index + 2] for index, token in enumerate(offered_tokens) if token == "trained"]
    assert any(check_in_token for check_in_token, *_ in turns[:3])
    assert [upload_token for *_, upload_token in turns[:3]] == [b""] * 3


@pytest.mark.parametrize("is_periodic", [True, False])
def test_group_checks_in_during_a_read_of_the_mandates(
    cluster, patient, study, device_file, request_log, monkeypatch, is_periodic
):
    monkeypatch.setattr("fedfence.schedule.LINKING_READ_SECONDS", 0.1 if is_periodic else 3600)
    grant_consent(patient, study, device_file)
    linked, blocked_reads = LinkedPatient(cluster.build_client(), device_file), []
    sync_mandates, unblock_event, stop_event = linked.sync_mandates, threading.Event(), threading.Event()

    def block_read(**limits):
        blocked_reads.append(limits)
        unblock_event.wait()
        return sync_mandates(**limits)

    def wait_for_upload():
        request_log.clear()
        wait_until(lambda: any(request.upload for request in request_log))

    group = ParticipantGroup(linked, lambda mandate: build_participant(linked, mandate.grant.study_id))
    result = start_thread(lambda: group.run_rounds(stop_event=stop_event))
    try:
        wait_for_upload()
        linked.sync_mandates = block_read
        if not is_periodic:
            grant_consent(patient, cluster.create_study({"weights": [0.0]}), device_file)
        wait_until(lambda: blocked_reads)
        wait_for_upload()
        wait_for_upload()
        assert len(blocked_reads) == 1
        unblock_event.set()
        wait_for_upload()
        wait_until(lambda: len(blocked_reads) > 2 or not is_periodic)
    finally:
        stop_event.set()
        unblock_event.set()
        result.result(TIMEOUT_SECONDS)
