import json
import threading
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from conftest import TERMS, TIMEOUT_SECONDS, Cluster, restore_cluster
from test_participant import build_participant, run_round

from fedfence import LinkedPatient, NotEligibleError, NotPermittedError, Participant, Patient, prepare_device_file
from fedfence.connection import Connection
from fedfence.keys import compute_fingerprint

CLIENT = SimpleNamespace(fit=lambda parameters, _: (parameters, 1, {}))


def amend_terms(cluster, study, **changes):
    path = cluster.directory / f"{study.name}.yaml"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"terms": TERMS | changes}))
    cluster.run_command("study", "amend", path, "--yes")
    return cluster.build_client().get_study(study.id)


def test_removed_column_is_not_read_under_a_new_grant(cluster, patient, identity_file):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": {"x": ["hiv", "pulse"]}})
    patient.grant_consent(study)
    run_round(running := build_participant(patient, study))
    patient.grant_consent(amended := amend_terms(cluster, study, fields={"x": ["pulse"]}))
    restarted = Patient(cluster.build_client(), identity_file)
    for participant in running, Participant(restarted, amended, pytest.fail, pytest.fail):
        with pytest.raises(NotPermittedError, match="needs read_columns"):
            run_round(participant)
    assert run_round(Participant(patient, study, lambda _: CLIENT, read_columns=lambda *_: None)).weight == 1


def test_participant_serves_only_the_criteria_for_which_it_was_built(cluster, patient):
    def serve_study(study):
        table = {"x": [1], "y": [2], "age": [20]}
        return Participant(patient, study, lambda _: CLIENT, lambda _: table, is_eligible=lambda _: True)

    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"eligibility": ["age >= 12"]})
    patient.grant_consent(study)
    run_round(running := serve_study(study.name))
    patient.grant_consent(amended := amend_terms(cluster, study, eligibility=["age >= 18"]))
    with pytest.raises(NotEligibleError, match="other eligibility criteria"):
        run_round(running)
    with pytest.raises(NotPermittedError, match="other eligibility criteria"):
        run_round(serve_study(study))
    assert run_round(serve_study(amended)).weight == 1


@pytest.mark.parametrize("revokes", [False, True])
def test_removed_column_of_an_unused_grant_is_not_read(cluster, patient, revokes):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": {"x": ["hiv", "pulse"]}})
    patient.grant_consent(study)
    if revokes:
        patient.revoke_consent(study)
    patient.grant_consent(amended := amend_terms(cluster, study, fields={"x": ["pulse"]}))
    with pytest.raises(NotPermittedError, match="needs read_columns"):
        run_round(Participant(patient, amended, pytest.fail, pytest.fail))


@pytest.mark.parametrize("history", ["revoked", "superseded", "revoked by the device"])
def test_linked_device_does_not_read_a_removed_column_of_an_unused_mandate(cluster, patient, tmp_path, history):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": {"x": ["hiv", "pulse"]}})
    path, fingerprint = tmp_path / "device.json", compute_fingerprint(patient._identity.patient_key.public_key)
    prepare_device_file(path, pairing_code=f"01{patient.id.hex()}{fingerprint.hex()}")
    linked = LinkedPatient(cluster.build_client(), path)
    patient.grant_consent(study, device_keys=[linked.device_key.public_key])
    linked.sync_mandates()
    if history == "revoked":
        patient.revoke_consent(study)
        linked.sync_mandates()
    if history == "revoked by the device":
        linked.revoke_mandates(study)
        # The signer needs the position of a revocation for its next grant.
        patient.revoke_consent(study)
    amended = amend_terms(cluster, study, fields={"x": ["pulse"]})
    patient.grant_consent(amended, device_keys=[linked.device_key.public_key])
    linked.sync_mandates()
    with pytest.raises(NotPermittedError, match="needs read_columns"):
        run_round(Participant(linked, amended, pytest.fail, pytest.fail))


@pytest.mark.parametrize("history", ["column removed", "column added", "newly paired", "first grant"])
def test_upgraded_linked_device_checks_earlier_terms(cluster, patient, tmp_path, monkeypatch, history):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": {"x": ["hiv", "pulse"]}})
    path, fingerprint = tmp_path / "device.json", compute_fingerprint(patient._identity.patient_key.public_key)
    code = f"01{patient.id.hex()}{fingerprint.hex()}"
    device_keys = [bytes.fromhex(prepare_device_file(path)[:-6])]
    if history != "newly paired":
        # This is the device file of 1f132b5.
        path.write_text(json.dumps(json.loads(path.read_text()) | {"pairing_code": code}))
    prepare_device_file(path, pairing_code=code)
    if history != "first grant":
        patient.grant_consent(study, device_keys=device_keys)
    columns = ["age", "hiv", "pulse"] if history == "column added" else ["pulse"]
    amended = amend_terms(cluster, study, fields={"x": columns})
    client, first_versions = cluster.build_client(), []
    call_ledger = client.call_ledger

    def record_call(procedure, request, *arguments, **limits):
        # A call that the round's deadline ends has read nothing, and is repeated.
        response = call_ledger(procedure, request, *arguments, **limits)
        if procedure == "StudyService/ListTerms":
            first_versions.append(request["firstVersion"])
        return response

    monkeypatch.setattr(client, "call_ledger", record_call)
    for _ in range(2):
        patient.grant_consent(amended, device_keys=device_keys)
        (linked := LinkedPatient(client, path)).sync_mandates()
        if history != "column added":
            with pytest.raises(NotPermittedError, match="needs read_columns"):
                run_round(Participant(linked, amended, pytest.fail, pytest.fail))
        else:
            assert run_round(Participant(linked, amended, lambda _: CLIENT, lambda _: None)).weight == 1
    assert first_versions.count(1) == 2


def write_previous_device_file(path, patient):
    """Write the device file of 1f132b5, and return the device keys for a grant."""
    device_keys = [bytes.fromhex(prepare_device_file(path)[:-6])]
    code = f"01{patient.id.hex()}{compute_fingerprint(patient._identity.patient_key.public_key).hex()}"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"pairing_code": code}))
    return device_keys


def test_upgraded_linked_device_checks_the_terms_from_before_a_restore(own_cluster, tmp_path):
    patient = own_cluster.enroll_patient(tmp_path / "patient.json")
    device_keys = write_previous_device_file(path := tmp_path / "device.json", patient)

    def create_amended_study(columns):
        study = own_cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": {"x": ["hiv", "pulse"]}})
        patient.grant_consent(study, device_keys=device_keys)
        return amend_terms(own_cluster, study, fields={"x": columns})

    narrowed, widened = create_amended_study(["pulse"]), create_amended_study(["age", "hiv", "pulse"])
    with ExitStack() as stack:
        restore_cluster(own_cluster, restored := Cluster(own_cluster.binary, tmp_path / "restored"), stack)
        patient = Patient(restored.build_client(), patient.path)
        for study in narrowed, widened:
            patient.grant_consent(study, device_keys=device_keys)
        linked = LinkedPatient(restored.build_client(), path)
        assert len(linked.sync_mandates()) == 2
        assert run_round(Participant(linked, widened, lambda _: CLIENT, lambda _: None)).weight == 1
        with pytest.raises(NotPermittedError, match="needs read_columns"):
            run_round(Participant(linked, narrowed, pytest.fail, pytest.fail))


@pytest.mark.parametrize("procedure", ["ListTerms", "ListDeviceMandates"])
def test_stop_event_ends_the_retries_of_a_ledger_read(cluster, patient, tmp_path, monkeypatch, procedure):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": {"x": ["hiv", "pulse"]}})
    study = amend_terms(cluster, study, fields={"x": ["pulse"]})
    device_keys = write_previous_device_file(path := tmp_path / "device.json", patient)
    for _ in range(2):
        patient.grant_consent(study, device_keys=device_keys)
    linked = LinkedPatient(cluster.build_client(), path)
    participant = Participant(linked, study, pytest.fail, pytest.fail)
    stop_event, post_request = threading.Event(), Connection.post_request

    def fail_request(connection, request_path, *arguments):
        if not request_path.endswith(procedure):
            return post_request(connection, request_path, *arguments)
        if stop_event.is_set():
            pytest.fail(f"{procedure} was retried after stop_event was set")
        stop_event.set()
        raise TimeoutError

    monkeypatch.setattr(Connection, "post_request", fail_request)
    if procedure == "ListDeviceMandates":
        # A session without stored mandates reads them first.
        monkeypatch.setattr(linked.mandates_file, "has_state", lambda: False)
    participant.run_session(timeout_seconds=TIMEOUT_SECONDS, stop_event=stop_event)
    assert stop_event.is_set()
