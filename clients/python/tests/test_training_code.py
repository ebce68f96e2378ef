import ctypes
import json
import math
import sqlite3
import threading
import time
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from conftest import TERMS, TIMEOUT_SECONDS, wait_until
from test_participant import build_participant, run_round, serve_client

import fedfence
from fedfence import InvalidDataError, NoMandateError, Participant, load_model
from fedfence.watchdog import Watchdog


@pytest.fixture(scope="module")
def private_study(cluster):
    return create_private_study(cluster, "1500ms")


def create_private_study(cluster, round_duration, max_contributions=20, **overrides):
    return cluster.create_study(
        {"weights": [0.0, 0.0]},
        terms=TERMS | {"privacy": {"epsilon": 4, "max_contributions": max_contributions}},
        max_weight=1,
        cohort_size=1000,
        schedule={"round_duration": round_duration, "version_limit": 0},
        **overrides,
    )


class NumPyClient:
    """These three classes have the interfaces of Flower's."""

    def fit(self, parameters, config):
        return [], 0, {}

    def to_client(self):
        return NumPyClientWrapper(self)


class Client:
    def fit(self, ins):
        pytest.fail("the library has no FitIns")


class NumPyClientWrapper(Client):
    def __init__(self, numpy_client):
        self.numpy_client = numpy_client


class StepClient(NumPyClient):
    def fit(self, parameters, config):
        return [parameters[0] + 0.1], 1, {}


def build_client(fit):
    return SimpleNamespace(fit=fit)


def test_adjacent_empty_tensors_keep_their_order(cluster, patient):
    initial = {"weight": np.ones(2), "z": np.zeros((0, 3)), "a": np.zeros(0)}
    study = cluster.create_study(initial)
    patient.grant_consent(study)
    participant = build_participant(patient, study, lambda *_: (list(initial.values()), 1, {}))
    wait_until(lambda: run_round(participant).parent_version)
    assert list(load_model(cluster.download_version(study, 1)["file"])) == list(initial)


def test_result_of_to_client_trains(private_study, patient):
    patient.grant_consent(private_study)
    participant = Participant(patient, private_study, lambda _: StepClient().to_client(), str)
    outcome = run_round(participant)
    assert outcome.training_error is None
    assert outcome.norm_ratio > 0


@pytest.mark.parametrize(
    ("build", "message"),
    [
        (lambda _: Client(), "has other parameters"),
        (lambda _: NumPyClient(), "does not implement fit"),
    ],
)
def test_defect_of_the_code_spends_no_budget(private_study, patient, identity_file, request_log, build, message):
    patient.grant_consent(private_study)
    with pytest.raises(InvalidDataError, match=message):
        run_round(Participant(patient, private_study, build, str))
    assert not any(request.upload for request in request_log)
    (spending,) = json.loads(identity_file.with_suffix(".json.spent").read_text())["studies"].values()
    assert spending["spent"] == 0


def test_defect_of_the_code_ends_run_rounds(private_study, patient):
    patient.grant_consent(private_study)
    with pytest.raises(InvalidDataError, match="has other parameters"):
        serve_client(patient, private_study, Client()).run_rounds()
    with pytest.raises(fedfence.TrainingCodeError, match="build_client has other parameters"):
        Participant(patient, private_study, lambda: StepClient(), str)
    with pytest.raises(fedfence.TrainingCodeError, match="tensor_names"):
        serve_client(patient, private_study, StepClient(), tensor_names=["w"]).run_rounds()


class PanicError(BaseException):
    """PyO3 raises a direct subclass of BaseException for a panic in a Rust extension."""


def raise_panic(*_):
    raise PanicError


def test_failure_that_records_can_cause_gives_zeros(private_study, patient):
    patient.grant_consent(private_study)
    client, missing_cell = build_client(None), None
    participant = Participant(patient, private_study, lambda _: client, str)
    for client.fit, expected in [
        # The model and the records decide which branch of fit runs, so any defect in one could reveal them.
        (lambda *_: StepClient().modle, AttributeError),
        (lambda *_: __import__("absent_module"), ImportError),
        (lambda parameters, _: (parameters, 1), InvalidDataError),
        (lambda parameters, _: (2 * parameters, 1, {}), InvalidDataError),
        (lambda parameters, _: ({"other": parameters[0]}, 1, {}), InvalidDataError),
        (lambda parameters, _: ([parameters[0].reshape(2, 1)], 1, {}), InvalidDataError),
        (lambda *_: float(missing_cell), TypeError),
        (lambda *_: math.exp(900), OverflowError),
        (lambda *_: ([None], 1, {}), InvalidDataError),
        (raise_panic, RuntimeError),
        (StepClient().fit, type(None)),
    ]:
        assert isinstance(run_round(participant).training_error, expected)


def test_builder_that_returns_no_client_gives_zeros(private_study, patient):
    patient.grant_consent(private_study)
    outcome = run_round(Participant(patient, private_study, lambda _: None, str))
    assert isinstance(outcome.training_error, fedfence.NoExamplesError)


def test_private_study_gets_zeros_from_training_that_outlasts_the_round(cluster, patient, blocking_fit):
    study = create_private_study(cluster, "1h", paused=True)
    patient.grant_consent(study)
    cluster.resume_and_wait_for_round(study)
    outcome = run_round(build_participant(patient, study, blocking_fit), repeats_late_round=False)
    assert isinstance(outcome.training_error, TimeoutError)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_fit_that_holds_the_gil_past_the_deadline_gives_zeros(cluster, patient, identity_file, is_revoked):
    # The watchdog's process has the real clock, and a tenth of the turn for its upload.
    study, round_numbers = create_private_study(cluster, "40s", paused=True), []

    def hold_gil(parameters, config):
        round_numbers.append(config["server_round"])
        end_time = time.monotonic() + config["remaining_seconds"] + 8
        # Unlike CDLL, PyDLL keeps the GIL during a call.
        libc = ctypes.PyDLL(None)
        if is_revoked:
            flags = f"--all --cluster {cluster.cluster_file.parent}"
            assert libc.system(f"{cluster.binary} patient revoke {identity_file} {flags}".encode()) == 0
        libc.usleep(int(1e6 * max(0, end_time - time.monotonic())))
        return [parameters[0] + 0.1], 1, {}

    patient.grant_consent(study)
    cluster.resume_and_wait_for_round(study)
    participant = build_participant(patient, study, hold_gil)
    if is_revoked:
        with pytest.raises(NoMandateError):
            run_round(participant)
    else:
        outcome = run_round(participant, repeats_late_round=False)
        assert (type(outcome.training_error), outcome.norm_ratio) == (TimeoutError, 0)
    assert cluster.wait_for_round_end(study, round_numbers[-1])["state"] == ("aborted" if is_revoked else "published")


def test_hung_fit_costs_one_further_contribution(cluster, patient, monkeypatch):
    study, has_ended, call_rounds = create_private_study(cluster, "2s"), threading.Event(), []
    patient.grant_consent(study)

    def fit(parameters, config):
        call_rounds.append(config["server_round"])
        has_ended.wait()
        return parameters, 1, {}

    participant, spending_file = build_participant(patient, study, fit), patient.spending_file
    # Each private turn that may upload has one.
    monkeypatch.setattr("fedfence.contributor.Watchdog", watchdog := Mock(wraps=Watchdog))
    monkeypatch.setattr(spending_file, "charge_budget", charge_budget := Mock(wraps=spending_file.charge_budget))
    try:
        with pytest.raises(fedfence.NotReadyError, match="has not returned"):
            wait_until(lambda: run_late_round(participant) and watchdog.call_count > 2)
        assert (len(call_rounds), watchdog.call_count) == (1, 2)
        charge_budget.reset_mock()
        participant.run_session()
        charge_budget.assert_not_called()
        assert "DATA_UNAVAILABLE" not in str(patient.schedule_file.read_entries())
    finally:
        has_ended.set()
    wait_until(lambda: participant._contributor._blocking_call.done())
    assert run_round(participant).training_error is None


def run_late_round(participant):
    with suppress(fedfence.UnavailableError, fedfence.RefusalError):
        participant.run_round(timeout_seconds=TIMEOUT_SECONDS)
    return True


@pytest.mark.parametrize("is_private", [False, True])
def test_trial_without_privacy_uses_the_threads_of_a_private_study(study, private_study, patient, is_private):
    patient.grant_consent(study := private_study if is_private else study)
    with closing(sqlite3.connect(":memory:")) as database:

        def read_field(_=None):
            return database.execute("SELECT 1").fetchall()

        assert run_round(Participant(patient, study, lambda _: StepClient(), read_field)).training_error is None
        try:
            error = run_round(build_participant(patient, study, lambda *_: read_field())).training_error
        except sqlite3.Error as raised:
            error = raised
    assert isinstance(error, sqlite3.ProgrammingError)
