"""A device's count of a privacy budget that the patient's other devices spend too."""

import json
from unittest.mock import Mock

import pytest
from conftest import TERMS

from fedfence import BudgetExhaustedError, UnavailableError


@pytest.fixture
def mandate(cluster, patient):
    terms = TERMS | {"privacy": {"epsilon": 4, "max_contributions": 5}}
    study = cluster.create_study({"weights": [0.0]}, terms=terms, max_weight=1, cohort_size=1000)
    patient.grant_consent(study)
    return patient.get_mandate(study.id)


def charge_budget(patient, mandate, recorded_count):
    """Return the number of ledger reads. If `recorded_count` is None, the ledger is unavailable."""
    privacy = mandate.terms.privacy
    result = UnavailableError() if recorded_count is None else recorded_count * privacy.charge
    patient.spending_file._fetch_recorded_spending = fetch_spending = Mock(side_effect=[result])
    patient.spending_file.charge_budget(mandate, privacy)
    return fetch_spending.call_count


def test_aborted_rounds_spend_no_budget(patient, mandate):
    assert [charge_budget(patient, mandate, None) for _ in range(5)] == [0] * 5
    assert charge_budget(patient, mandate, 4) == 1
    with pytest.raises(BudgetExhaustedError):
        charge_budget(patient, mandate, 5)


def test_charges_that_an_earlier_release_found_lost_still_count(patient, mandate):
    path, charge = patient.spending_file._path, mandate.terms.privacy.charge
    entry = {"spent": 5 * charge, "unrecorded": 2 * charge, "cluster_id": "00" * 16, "counted_position": 1}
    studies = {f"{patient.id.hex()}/{mandate.grant.study_id}": entry}
    path.write_text(json.dumps({"format_version": 1, "studies": studies}))
    with pytest.raises(BudgetExhaustedError):
        charge_budget(patient, mandate, 3)


def test_restore_does_not_repeat_the_decision_on_eligibility(patient, mandate):
    assert patient.spending_file.decide_eligibility(mandate, mandate.terms, lambda _: True)
    patient.spending_file._client = Mock(cluster_id=b"r" * 16)
    assert patient.spending_file.decide_eligibility(mandate, mandate.terms, lambda _: False)
