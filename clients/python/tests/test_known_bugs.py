"""Each test states the correct behavior, and its reason names the bug's file in journal/bugs."""

import pytest
from test_participant import build_participant, run_round
from test_training_code import create_private_study

from fedfence import InvalidDataError, TrainingCodeError


class PanicError(BaseException):
    """PyO3 raises a direct subclass of BaseException for a panic in a Rust extension."""


def run_private_round(cluster, patient, fit):
    study = create_private_study(cluster, "1500ms")
    patient.grant_consent(study)
    try:
        return run_round(build_participant(patient, study, fit))
    finally:
        cluster.run_command("study", "pause", study.id)


@pytest.mark.xfail(raises=TrainingCodeError, strict=True, reason="python-wrong-shape-reveals-records")
def test_wrong_shape_of_the_right_size_gives_zeros(cluster, patient):
    outcome = run_private_round(cluster, patient, lambda parameters, _: ([parameters[0].reshape(2, 1)], 1, {}))
    assert isinstance(outcome.training_error, InvalidDataError)


@pytest.mark.xfail(raises=PanicError, strict=True, reason="python-base-exception-uploads-nothing")
def test_base_exception_gives_zeros(cluster, patient):
    def fit(*_):
        raise PanicError

    assert run_private_round(cluster, patient, fit).training_error
