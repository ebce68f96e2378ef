"""A device's count of a privacy budget that the patient's other devices spend too."""

import threading
import time
from concurrent.futures import Future
from dataclasses import replace
from unittest.mock import Mock

import pytest
from conftest import TERMS, TIMEOUT_SECONDS

from fedfence import BudgetExhaustedError, UnavailableError, spending
from fedfence.encoding import encode_base64


@pytest.fixture(params=["later grant", "two devices"])
def mandate(request, cluster, patient):
    terms = TERMS | {"privacy": {"epsilon": 4, "max_contributions": 5}}
    study = cluster.create_study({"weights": [0.0]}, terms=terms, max_weight=1, cohort_size=1000)
    patient.grant_consent(study)
    first = patient.get_mandate(study.id)
    is_later = request.param == "later grant"
    device_keys = (*first.grant.device_keys, patient._identity.patient_key.public_key)
    changes = {"previous_position": 1} if is_later else {"device_keys": device_keys}
    return replace(first, grant=replace(first.grant, **changes))


def charge_budget(patient, mandate, recorded_count):
    """Return the number of ledger reads. If `recorded_count` is None, the ledger is unavailable."""
    privacy = mandate.terms.privacy
    result = UnavailableError() if recorded_count is None else (recorded_count * privacy.charge, 0)
    patient.spending_file._fetch_recorded_spending = fetch_spending = Mock(side_effect=[result])
    patient.spending_file.charge_budget(mandate, privacy)
    return fetch_spending.call_count


def test_other_devices_charges_do_not_cancel_those_that_a_restore_lost(patient, mandate):
    is_later = mandate.grant.previous_position > 0
    read_counts = [charge_budget(patient, mandate, count) for count in (2 if is_later else 0, 3)]
    # The restore loses the fourth contribution, so one remains.
    patient.spending_file._client = Mock(cluster_id=b"r" * 16)
    charge_budget(patient, mandate, 3)
    with pytest.raises(BudgetExhaustedError):
        charge_budget(patient, mandate, 4)
    assert read_counts == [1, 0 if is_later else 1]


def test_charges_since_a_restore_do_not_cancel_lost_ones(patient, mandate, monkeypatch):
    spending_file, privacy = patient.spending_file, mandate.terms.privacy
    counted_cluster_id = spending_file._client.cluster_id
    for _ in range(2):
        spending_file.charge_budget(mandate, privacy)
    # The restore loses both contributions, and another device adds two, so one remains.
    counts = [dict.fromkeys(("spent", "spentSinceRestore"), str(count * privacy.charge)) for count in (2, 3)]
    monkeypatch.setattr(spending, "find_listed_mandate", Mock(side_effect=counts))
    spending_file._client = client = Mock(cluster_id=b"r" * 16)
    spending_file.charge_budget(mandate, privacy)
    with pytest.raises(BudgetExhaustedError):
        spending_file.charge_budget(mandate, privacy)
    requested_ids = [call.args[1].get("countedClusterId") for call in client.call_ledger.call_args_list]
    assert requested_ids == [encode_base64(counted_cluster_id), None]


def test_failed_reads_and_aborted_rounds_spend_no_budget(patient, mandate):
    assert [charge_budget(patient, mandate, count) for count in (None, 3)] == [1, 1]
    for recorded_count in (3, 3, 4, 4):
        charge_budget(patient, mandate, recorded_count)
    with pytest.raises(BudgetExhaustedError):
        charge_budget(patient, mandate, 5)


def test_optional_read_does_not_delay_the_charge_beyond_its_deadline(patient, mandate, monkeypatch):
    charge_event, response_event = threading.Event(), threading.Event()

    def respond_after_charge(*_):
        charge_event.wait(TIMEOUT_SECONDS)
        response_event.set()
        raise TimeoutError

    with monkeypatch.context() as patch:
        patch.setattr("fedfence.connection.Connection.post_request", respond_after_charge)
        patient.spending_file.charge_budget(mandate, mandate.terms.privacy, deadline=time.monotonic() + 0.5)
    has_waited = response_event.is_set()
    charge_event.set()
    assert not has_waited


def test_read_of_the_spent_budget_omits_stored_terms(patient, mandate, monkeypatch):
    monkeypatch.setattr(spending, "find_listed_mandate", find_mandate := Mock(wraps=spending.find_listed_mandate))
    patient.spending_file.charge_budget(mandate, mandate.terms.privacy)
    (listed,) = find_mandate.call_args.args[0]["mandates"]
    assert "document" not in listed["signedTerms"]


def test_first_grant_after_a_restore_reads_the_spent_budget_once(patient, mandate, monkeypatch):
    grant = replace(mandate.grant, previous_position=0, device_keys=mandate.grant.device_keys[:1])
    first = replace(mandate, grant=grant)
    assert charge_budget(patient, first, 0) == 0
    monkeypatch.setattr(patient.client, "previous_cluster_ids", [b"p" * 16])
    assert [charge_budget(patient, first, count) for count in (3, 4)] == [1, 0]
    assert patient.spending_file.may_be_exhausted(first, first.terms.privacy)


def test_read_that_ends_after_its_deadline_raises_the_spent_budget(patient, mandate, monkeypatch):
    privacy, read = mandate.terms.privacy, Future()
    monkeypatch.setattr(spending, "start_thread", lambda _: read)
    patient.spending_file.charge_budget(mandate, privacy, deadline=time.monotonic())
    assert not patient.spending_file.may_be_exhausted(mandate, privacy)
    read.set_result((4 * privacy.charge, 0))
    assert patient.spending_file.may_be_exhausted(mandate, privacy)
