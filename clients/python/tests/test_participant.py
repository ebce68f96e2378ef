import dataclasses
import inspect
import json
import socket
import threading
import time
from contextlib import suppress
from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy
from conftest import TERMS, TIMEOUT_SECONDS, wait_until

import fedfence.device_messages
from fedfence import (
    BudgetExhaustedError,
    InvalidDataError,
    MandateExpiredError,
    NoExamplesError,
    NoMandateError,
    NotEligibleError,
    NotPermittedError,
    Participant,
    RefusalError,
    Scope,
    UnavailableError,
    load_model,
)


def run_round(participant, *, repeats_late_round=True):
    """Repeat a round that closes too early on a slow machine."""

    def try_round():
        try:
            outcome = participant.run_round(timeout_seconds=TIMEOUT_SECONDS)
            return None if repeats_late_round and isinstance(outcome.training_error, TimeoutError) else outcome
        except UnavailableError:
            if not repeats_late_round:
                raise
        except RefusalError as error:
            if error.code not in ("round_closed", "not_covered"):
                raise

    return wait_until(try_round)


def read_before_check_in(name):
    assert "compute_contribution" not in [frame.function for frame in inspect.stack(0)], f"a turn read {name}"


def serve_client(patient, study, client, **options):
    """Return a participant whose client needs no data."""
    return Participant(patient, study, lambda _: client, lambda _: None, **options)


def build_participant(patient, study, fit=lambda parameters, config: (parameters, 1, {})):
    return serve_client(patient, study, SimpleNamespace(fit=fit))


@pytest.mark.parametrize("resumes_sessions", [False, True])
def test_flower_client_trains_a_fedadam_study_on_the_rounds_fields_only(
    cluster, identity_file, request_log, monkeypatch, resumes_sessions
):
    monkeypatch.setattr("fedfence.connection._RESUMES_SESSIONS", resumes_sessions)
    initial = {"weight": np.ones((2, 3)), "bias": np.zeros(2)}
    adam = {"learning_rate": 0.5, "beta1": 0.5, "beta2": 0.75, "tau": 0.1}
    study = cluster.create_study(initial, server_optimizer="fedadam", fedadam=adam)
    patient = cluster.enroll_patient(identity_file, "p256")
    patient.grant_consent(dataclasses.replace(study, scope=dataclasses.replace(study.scope, fields=["x", "y", "z"])))

    class FlowerClient:
        def __init__(self, data):
            assert data == {"x": "X", "y": "Y"}

        def fit(self, parameters, config):
            assert [(array.shape, array.dtype) for array in parameters] == [((2, 3), "float32"), ((2,), "float32")]
            parameters[1] += config["step"]
            return parameters, 1000, {"round": config["server_round"]}

    participant = Participant(patient, study.name, FlowerClient, str.upper, config={"step": 0.2})
    outcome = run_round(participant)
    assert (outcome.weight, outcome.metrics) == (5, {"round": outcome.round})
    assert outcome.norm_ratio == pytest.approx(0.2 * 2**0.5)
    assert run_round(participant).round > outcome.round
    check_in, upload = request_log[-2:]
    assert check_in.is_resumed == resumes_sessions
    assert check_in.socket is upload.socket
    assert check_in.has_token

    wait_until(lambda: run_round(participant) and len(patient.get_audit().contributions) >= 2)
    assert [item.version for item in patient.get_audit(page_size=1).contributions][-2:] == [2, 1]
    path = cluster.download_version(study, 1)["file"]
    assert list(load_model(path)) == ["weight", "bias"]
    published = safetensors.numpy.load_file(path)
    np.testing.assert_array_equal(published["weight"], initial["weight"])
    np.testing.assert_allclose(published["bias"], 0.5 * 0.1 / (0.1 + 0.1), rtol=1e-3)
    np.testing.assert_allclose(published["fedfence.optimizer_state"][:, -1], [0.1, 0.01], rtol=1e-3)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"scope": Scope("test", ["genome", "x"], 3, "USD")}, NotPermittedError),
        ({"scope": Scope("marketing", ["x"], 3, "USD")}, NotPermittedError),
        ({"time_ms": 2**62}, MandateExpiredError),
    ],
)
def test_no_data_is_read_for_an_assignment_outside_the_mandate(study, patient, monkeypatch, changes, expected):
    parse_task = fedfence.device_messages.parse_task
    monkeypatch.setattr(
        fedfence.device_messages,
        "parse_task",
        lambda *arguments: dataclasses.replace(parse_task(*arguments), **changes),
    )
    patient.grant_consent(study)
    with pytest.raises(expected):
        run_round(Participant(patient, study, pytest.fail, pytest.fail))


def test_client_that_holds_its_data_is_refused(study, patient):
    with pytest.raises(fedfence.TrainingCodeError, match="build_client"):
        Participant.wrap_client(patient, study, SimpleNamespace(fit=pytest.fail), fields=["x"])


def test_participant_without_a_mandate_reads_nothing(study, patient):
    with pytest.raises(NoMandateError):
        Participant(patient, study, pytest.fail, pytest.fail).run_round()


def test_invalid_update_is_not_uploaded(study, patient, request_log):
    patient.grant_consent(study)
    with pytest.raises(InvalidDataError, match="NaN"):
        run_round(build_participant(patient, study, lambda *_: ([[0, np.nan]], 1, {})))
    assert not any(request.upload for request in request_log)


def test_late_update_is_not_uploaded(study, patient):
    def fit(parameters, config):
        time.sleep(max(0, config["remaining_seconds"]))
        return parameters, 1, {}

    patient.grant_consent(study)
    with pytest.raises(UnavailableError, match="after the round's upload deadline"):
        run_round(build_participant(patient, study, fit), repeats_late_round=False)


def test_revocation_by_another_process_during_fit_stops_the_device(cluster, study, patient, identity_file, request_log):
    def fit(parameters, config):
        cluster.run_command("patient", "revoke", identity_file, study.name)
        return parameters, 1, {}

    patient.grant_consent(study)
    with pytest.raises(NoMandateError):
        build_participant(patient, study, fit).run_rounds()
    assert not any(request.upload for request in request_log)


def test_device_recovers_from_an_invalid_token_and_a_closed_connection(study, patient, request_log):
    def fit(parameters, config):
        with suppress(OSError):
            socket.socket.shutdown(request_log[-1].socket, socket.SHUT_RDWR)
        return parameters, 1, {}

    patient.grant_consent(study)
    participant = build_participant(patient, study, fit)
    patient.schedule_file.update_entries({"token": bytes(16).hex()})
    run_round(participant)
    check_in, upload = request_log[-2:]
    assert check_in.socket is not upload.socket


def test_run_rounds_continues_under_a_new_mandate_until_it_is_stopped(study, patient):
    stop_event, mandate_indexes = threading.Event(), []

    def fit(parameters, config):
        mandate_indexes.append(patient.get_mandate(study.id).index)
        if len(mandate_indexes) == 1:
            patient.grant_consent(study)
        else:
            stop_event.set()
        return parameters, 1, {}

    patient.grant_consent(study)
    build_participant(patient, study, fit).run_rounds(stop_event=stop_event)
    assert mandate_indexes == [0, 1]


def publish_update(cluster, study, patient, participant):
    wait_until(lambda: run_round(participant) and patient.get_audit().contributions)
    return load_model(cluster.download_version(study, 1)["file"])


class ArrayWrapper:
    """Like a PyTorch tensor, it converts to an array without being one."""

    def __init__(self, values):
        self.values = values

    def __array__(self, dtype=None, copy=None):
        return np.asarray(self.values, dtype)


def test_model_decides_which_tensors_are_counters_and_statistics(cluster, patient):
    initial = {
        "weight": np.zeros(1, np.float16),
        "counts": np.zeros(2, np.float32),
        "bn.running_var": np.ones(1, np.float64),
        "bn.num_batches_tracked": np.array(0),
    }
    study = cluster.create_study(
        initial, lambda path, tensors: safetensors.numpy.save_file(tensors, path), clip_norm=10
    )
    trained = [ArrayWrapper([0.5]), np.array([3, 4]), [2500.0], ArrayWrapper(500)]
    patient.grant_consent(study)
    client = SimpleNamespace(fit=lambda *_: (trained, 1, {}))
    participant = serve_client(patient, study, client, tensor_names=list(initial))
    published = publish_update(cluster, study, patient, participant)
    for name, expected in zip(initial, trained, strict=True):
        np.testing.assert_allclose(published[name], expected, atol=1e-3)


def test_device_without_examples_uploads_nothing(study, patient, request_log):
    patient.grant_consent(study)
    with pytest.raises(NotEligibleError):
        Participant(patient, study, pytest.fail, pytest.fail, is_eligible=lambda _: False).run_rounds()
    with pytest.raises(NoExamplesError):
        run_round(build_participant(patient, study, lambda parameters, _: (parameters, 0, {})))
    assert not any(request.upload for request in request_log)


@pytest.fixture
def private_study(cluster):
    terms = TERMS | {"privacy": {"epsilon": 4, "max_contributions": 2}}
    return cluster.create_study({"weights": [0.0, 0.0]}, terms=terms, max_weight=1, cohort_size=1000)


def test_private_study_gets_zeros_from_failed_training_until_the_budget_is_spent(private_study, patient, request_log):
    assert private_study.terms.privacy.epsilon == pytest.approx(4)
    patient.grant_consent(private_study)
    with pytest.raises(BudgetExhaustedError):
        build_participant(patient, private_study, lambda *_: 1 / 0).run_rounds()
    assert {request.upload[-4:] for request in request_log if request.upload} == {bytes(4)}
    audit = patient.get_audit()
    assert (len(audit.contributions), audit.mandates[0].coverage) == (2, "budget_exhausted")
    assert audit.spent_epsilon == pytest.approx(4)
    assert audit.studies[private_study.id].terms == {1: private_study.terms}


def test_spent_budget_follows_the_studys_name_in_a_form_that_go_reads(private_study, patient, identity_file):
    patient.grant_consent(private_study)
    mandate, privacy = patient.get_mandate(private_study.id), private_study.terms.privacy
    patient.spending_file.decide_eligibility(mandate, mandate.terms, lambda _: True)
    (entry,) = json.loads(identity_file.with_suffix(".json.spent").read_text())["studies"].values()
    assert len(entry["cluster_id"]) == 32
    for _ in range(2):
        patient.spending_file.charge_budget(mandate, privacy)
    # A restore gives the ID to another study, and another ID to this one.
    content = json.loads(identity_file.read_text())
    identity_file.write_text(json.dumps(content | {"study_ids": {"other": private_study.id, private_study.name: 9999}}))
    patient.spending_file.charge_budget(mandate, privacy)
    assert not patient.spending_file.may_be_exhausted(mandate, privacy)
    moved = dataclasses.replace(mandate, grant=dataclasses.replace(mandate.grant, study_id=9999))
    assert patient.spending_file.may_be_exhausted(moved, privacy)


@pytest.mark.parametrize("expected", [NoMandateError, MandateExpiredError])
def test_participant_learns_from_the_ledger_that_its_mandate_has_ended(cluster, study, patient, expected):
    patient.grant_consent(study, expiry=timedelta(milliseconds=1) if expected is MandateExpiredError else None)
    if expected is NoMandateError:
        cluster.run_command("patient", "revoke", "--patient", patient.id.hex())
    with pytest.raises(expected):
        run_round(build_participant(patient, study))


def test_device_counts_the_budget_that_a_restored_ledger_lost(private_study, patient, identity_file):
    spending = {"spent": private_study.terms.privacy.budget, "cluster_id": bytes(16).hex()}
    content = {"format_version": 1, "studies": {f"{patient.id.hex()}/{private_study.id}": spending}}
    identity_file.with_name(identity_file.name + ".spent").write_text(json.dumps(content))
    patient.grant_consent(private_study)
    with pytest.raises(BudgetExhaustedError):
        run_round(Participant(patient, private_study, pytest.fail, read_before_check_in))


@pytest.mark.parametrize("changes_terms", [False, True])
def test_no_data_is_read_for_less_noise_than_was_signed(private_study, patient, monkeypatch, changes_terms):
    charge, parse_task = private_study.terms.privacy.charge, fedfence.device_messages.parse_task
    changes = {"charge": charge + 1}
    if changes_terms:
        document = private_study.terms.document.replace(charge.to_bytes(8, "big"), (charge + 1).to_bytes(8, "big"))
        changes |= {"terms_document": document, "terms_hash": fedfence.Terms.parse_document(document).compute_hash()}
    monkeypatch.setattr(
        fedfence.device_messages,
        "parse_task",
        lambda *arguments: dataclasses.replace(parse_task(*arguments), **changes),
    )
    patient.grant_consent(private_study)
    with pytest.raises(NotPermittedError):
        run_round(Participant(patient, private_study, pytest.fail, read_before_check_in))
