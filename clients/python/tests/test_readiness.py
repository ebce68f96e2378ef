from datetime import datetime, timedelta, timezone

import pytest
from conftest import TERMS, TIMEOUT_SECONDS
from test_participant import run_round
from test_training_code import StepClient, create_private_study

from fedfence import NotEligibleError, NotReadyError, Participant


def test_unreadable_records_spend_no_budget(cluster, patient, request_log):
    patient.grant_consent(study := create_private_study(cluster, "2s"))
    remaining_read_count = 1

    def read_columns(name, columns):
        nonlocal remaining_read_count
        if (remaining_read_count := remaining_read_count - 1) < 0:
            raise OSError("the store is locked")

    participant = Participant(patient, study, lambda _: StepClient(), read_columns=read_columns)
    # The store locks between the first check-in and its turn.
    with pytest.raises(NotReadyError, match="locked"):
        run_round(participant)
    assert request_log
    assert not any(request.upload for request in request_log)
    with patient.spending_file._update_spending(patient.get_mandate(study.id)) as spending:
        assert spending.spent == 0

    request_log.clear()
    next_time = participant.run_session(timeout_seconds=TIMEOUT_SECONDS)
    assert not request_log
    assert next_time <= datetime.now(timezone.utc) + timedelta(seconds=15)
    remaining_read_count = 100
    assert run_round(participant).training_error is None


@pytest.mark.parametrize(("ages", "result", "is_final"), [([], False, False), ([20], None, False), ([20], False, True)])
def test_only_a_read_with_records_decides_that_a_patient_is_ineligible(cluster, patient, ages, result, is_final):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"eligibility": ["age >= 40"]})
    patient.grant_consent(study)

    def build_participant(ages, result):
        table = dict.fromkeys(["x", "y", "age"], ages)
        return Participant(patient, study, lambda _: StepClient(), lambda _: table, is_eligible=lambda _: result)

    with pytest.raises(NotEligibleError):
        run_round(build_participant(ages, result))
    if is_final:
        with pytest.raises(NotEligibleError):
            run_round(build_participant([50], True))
    else:
        assert run_round(build_participant([50], True)).weight == 1
