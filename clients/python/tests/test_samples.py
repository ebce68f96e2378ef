import datetime

import numpy as np
import pandas as pd
import pytest
from conftest import TERMS, TIMEOUT_SECONDS
from test_declarations import build_terms
from test_training_code import StepClient

from fedfence import NotEligibleError, Participant
from fedfence.declarations import Declaration
from fedfence.errors import InvalidDataError


def test_criterion_compares_the_local_date_of_a_timestamp():
    terms = build_terms(">=", "2024-03-01", Declaration("date"))
    later = [
        "2024-03-01",
        "2024-03-01T00:10:00+07:00",
        "2025-01-01 08:00:00 -0800",
        datetime.date(2024, 3, 1),
        np.datetime64("2024-03-02T10:00:00", "ns"),
        pd.Timestamp("2024-03-01 00:10", tz="+07:00"),
    ]
    others = ["2024-02-29T23:50:00-08:00", "", None, pd.NaT, "UNK"]
    assert [terms.meets_criteria({"x": cell}) for cell in later + others] == [True] * 6 + [False] * 5
    for cell in "01/04/2024", "2024-04-31", 20240401:
        with pytest.raises(InvalidDataError, match="form 2024-03-31"):
            terms.meets_criteria({"x": cell})


def test_device_refuses_terms_with_samples_by_name(cluster, patient, request_log):
    columns = {"pulse": {"code": "heart_rate", "aggregate": "mean", "window": "7d"}}
    study = cluster.create_study(
        {"weights": [0.0]}, terms=TERMS | {"fields": ["pulse"], "samples": {"columns": columns}}
    )
    patient.grant_consent(study)
    participant = Participant(patient, study, lambda _: StepClient(), read_columns=lambda name, columns: [60])
    request_log.clear()
    with pytest.raises(NotEligibleError, match="samples, whose codes and windows"):
        participant.run_session(timeout_seconds=TIMEOUT_SECONDS)
    assert not request_log
