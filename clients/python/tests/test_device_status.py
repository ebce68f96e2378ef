import math
from dataclasses import replace
from unittest.mock import Mock

import pytest
from conftest import TERMS, TIMEOUT_SECONDS
from test_participant import build_participant, run_round

from fedfence import NotEligibleError, NotReadyError, Participant, ParticipantGroup, device_status

COLUMN_TERMS = TERMS | {"fields": {"ecg": ["qtc", "age"]}}


def get_diagnostics(cluster, study, *flags):
    return {
        item["code"]: item["message"] for item in cluster.run_command("study", "show", study.id, *flags)["diagnostics"]
    }


def test_ready_device_reports_once(patient, study, monkeypatch):
    patient.grant_consent(study)
    monkeypatch.setattr(patient.client, "call_ledger", call_ledger := Mock(wraps=patient.client.call_ledger))
    monkeypatch.setattr(device_status, "_MIN_DELAY_SECONDS", 0.0)
    for _ in range(2):
        run_round(build_participant(patient, study))
    assert [call.args[0] for call in call_ledger.call_args_list].count("DeviceService/ReportDeviceStatus") == 1


def test_reviewer_learns_the_missing_column(cluster, patient):
    terms = COLUMN_TERMS | {"privacy": {"epsilon": 4, "max_contributions": 20}}
    study, table = (
        cluster.create_study({"weights": [0.0]}, terms=terms, max_weight=1),
        {"qt_corrected": [410], "age": [60]},
    )
    patient.grant_consent(study)
    participant = Participant(
        patient, study, lambda data: None, read_columns=lambda field, columns: [table[name] for name in columns]
    )
    with pytest.raises(NotReadyError):
        participant.run_round(timeout_seconds=TIMEOUT_SECONDS)
    assert "data_missing" not in get_diagnostics(cluster, study)
    diagnostics = get_diagnostics(
        cluster, study, "--credential", cluster.cluster_file.parent / "credentials/reviewer.pem"
    )
    assert 'lacks the column "qtc": up to 10' in diagnostics["data_missing"]


@pytest.mark.parametrize(("decision", "expected_code"), [(False, "not_eligible"), (None, "data_missing")])
def test_device_without_eligible_records_reports_before_it_stops(cluster, patient, decision, expected_code):
    study = cluster.create_study({"weights": [0.0]}, terms=COLUMN_TERMS | {"eligibility": ["age >= 50"]})
    patient.grant_consent(study)
    participant = Participant(
        patient, study, lambda data: None, read_columns=lambda field, columns: [1], is_eligible=lambda terms: decision
    )
    with pytest.raises(NotEligibleError):
        participant.run_round(timeout_seconds=TIMEOUT_SECONDS)
    assert expected_code in get_diagnostics(cluster, study)


def test_group_without_the_studys_participant_reports_an_old_app(cluster, patient, study):
    patient.grant_consent(study)
    ParticipantGroup(patient, lambda mandate: None).run_session()
    assert "app_too_old" in get_diagnostics(cluster, study)


def test_status_is_reported_again_to_a_restored_cluster(patient, study, monkeypatch):
    patient.grant_consent(study)
    monkeypatch.setattr(patient.client, "call_ledger", call_ledger := Mock(return_value={}))
    monkeypatch.setattr(device_status, "_MIN_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(device_status, "start_thread", lambda send_statuses: send_statuses())
    reporter, (mandate,) = device_status.StatusReporter(patient, "statuses", {}), patient.list_mandates()

    def count_reports():
        call_ledger.reset_mock()
        reporter.start_due_report(math.inf)
        return call_ledger.call_count

    reporter.record_status(mandate)
    assert (count_reports(), count_reports()) == (1, 0)
    monkeypatch.setattr(patient.client, "cluster_id", bytes(16))
    assert (count_reports(), count_reports()) == (1, 0)
    # A restore from an incomplete log reuses positions.
    grant = replace(mandate.grant, header=replace(mandate.grant.header, cluster_id=bytes(16)))
    reporter.record_status(replace(mandate, grant=grant, position=mandate.position - 1))
    assert (count_reports(), count_reports()) == (1, 0)
