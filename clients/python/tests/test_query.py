import dataclasses
import math
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
from conftest import TERMS, wait_until
from test_participant import read_before_check_in, run_round, serve_client

import fedfence
from fedfence import (
    NotEligibleError,
    NotPermittedError,
    Participant,
    RefusalError,
    UnavailableError,
    UnsupportedQueryError,
)
from fedfence.query import parse_query

PRIVATE_TERMS = TERMS | {"privacy": {"epsilon": 100, "max_contributions": 30}}
RECORDS = {"x": np.array([1.0, 2.0, np.nan, 9.0]), "y": ["a", None, "b", "c"]}
STATISTICS_COMMAND = ["statistics", "--column=x=0:10", "--column=y=a,b", "--bins=2"]


def run_query(cluster, study, participant, subcommand, *flags):
    """Repeat a query whose round closes too early on a slow machine."""

    def try_query():
        with ThreadPoolExecutor() as executor:
            result = executor.submit(cluster.run_command, "study", subcommand, study.id, *flags)
            while not result.done():
                with suppress(UnavailableError, RefusalError):
                    participant.run_round(timeout_seconds=1)
        return not result.exception() and result.result()

    return wait_until(try_query)


def test_statistics_standardize_the_evaluation_of_a_flower_client(cluster, patient):
    study = cluster.create_study({"weights": [3.0]}, paused=True)
    patient.grant_consent(study)

    def evaluate(parameters, config):
        return parameters[0][0], 7, {"mean": config["mean.x"], "unrequested": "text"}

    participant = serve_client(patient, study, SimpleNamespace(evaluate=evaluate), read_records=lambda _: RECORDS)
    statistics = run_query(cluster, study, participant, *STATISTICS_COMMAND, "--standardize")
    x, y = statistics["columns"]
    assert [item["value"] for item in [*x["bins"], x["missing_count"], *y["bins"]]] == [2, 1, 1, 1, 1, 1]
    assert (x["mean"]["value"], x["deviation"]["value"]) == pytest.approx((4, np.nanstd(RECORDS["x"])), rel=1e-12)
    standardization = fedfence.load_standardization(cluster.download_version(study, statistics["version"])["file"])
    assert standardization == pytest.approx({"mean.x": 4, "scale.x": x["deviation"]["value"]})

    evaluation = run_query(cluster, study, participant, "evaluate", "--metric=mean")
    estimates = [evaluation["record_count"], *evaluation["metrics"]]
    assert [item["value"] for item in estimates] == pytest.approx([7, 3, 4], rel=1e-12)


def test_value_beyond_a_declared_range_is_missing_and_reported(cluster, patient):
    study = cluster.create_study({"weights": [3.0]}, paused=True)
    patient.grant_consent(study)
    participant = Participant(patient, study, pytest.fail, pytest.fail, read_records=lambda _: {"x": [40, 60, 1.6e6]})
    (column,) = run_query(cluster, study, participant, "statistics", "--column=x=0:120", "--bins=0")["columns"]
    assert column["mean"]["value"] == pytest.approx(50)
    assert column["missing_count"]["value"] == column["out_of_range_count"] == 1


def test_deviation_is_exact_in_a_wide_range(cluster, patient):
    study = cluster.create_study({"weights": [3.0]}, paused=True)
    patient.grant_consent(study)
    records = {"x": range(20, 31), "y": range(-1_000_000_000, -999_999_989)}
    participant = Participant(patient, study, pytest.fail, pytest.fail, read_records=lambda _: records)
    result = run_query(
        cluster, study, participant, "statistics", "--column=x=0:1e9", "--column=y=-1e9:0", "--standardize"
    )
    assert [column["deviation"]["value"] for column in result["columns"]] == pytest.approx([math.sqrt(10)] * 2)
    standardization = fedfence.load_standardization(cluster.download_version(study, result["version"])["file"])
    assert list(standardization.values()) == pytest.approx([25, math.sqrt(10), -999_999_995, math.sqrt(10)], rel=1e-12)

    client = SimpleNamespace(evaluate=lambda _, config: (config["scale.y"], 1, {}))
    evaluation = run_query(cluster, study, serve_client(patient, study, client), "evaluate")
    assert evaluation["metrics"][0]["value"] == pytest.approx(math.sqrt(10), rel=1e-12)


@pytest.mark.parametrize(
    ("classes", "probabilities", "expected"),
    [
        ("a,b", [0.1, 0.4, 0.35, 0.8], {"accuracy": 0.75, "auc": 0.75, "mean_predicted": 0.4125, "mean_observed": 0.5}),
        ("a,b,c", [[0.7, 0.2, 0.1]] * 3 + [[0.3, 0.6, 0.1]], {"accuracy": 0.75, "auc": 27 / 32}),
    ],
)
def test_probabilities_give_the_figures_of_a_classifier(cluster, patient, classes, probabilities, expected):
    study = cluster.create_study({"weights": [3.0]}, paused=True)
    patient.grant_consent(study)
    client = SimpleNamespace(evaluate=lambda *_: (1, 4, {"labels": [0, 0, 1, 1], "probabilities": probabilities}))
    participant = serve_client(patient, study, client)
    metrics = run_query(cluster, study, participant, "evaluate", f"--classes={classes}")["metrics"]
    assert {metric["name"]: metric["value"] for metric in metrics} == pytest.approx(expected | {"loss": 1})


def test_private_payloads_follow_the_protocol(cluster, patient, monkeypatch):
    study = cluster.create_study({"weights": [0.0]}, terms=PRIVATE_TERMS, max_weight=1, paused=True)
    patient.grant_consent(study)
    payloads, encode_upload = [], fedfence.device_messages.MandateSigner.encode_upload

    def record_payload(signer, assignment, weight, payload, scale_exponent):
        payloads.append(np.frombuffer(payload, "<i2") / 32767)
        return encode_upload(signer, assignment, weight, payload, scale_exponent)

    monkeypatch.setattr(fedfence.device_messages.MandateSigner, "encode_upload", record_payload)
    client = SimpleNamespace(fit=lambda *_: ([[5.0]], 1, {}), evaluate=lambda *_: (100, 7, {}))
    participant = serve_client(patient, study, client, read_records=lambda _: RECORDS)
    run_query(cluster, study, participant, *STATISTICS_COMMAND)
    assert payloads[-1] * 4 * math.sqrt(5) == pytest.approx([4, 1, -0.6, 0.28, 2, 1, 1, 1, 1, 1], abs=1e-3)
    run_query(cluster, study, participant, "evaluate")
    assert payloads[-1] * math.sqrt(3) == pytest.approx([1, 1, 1], abs=1e-3)
    client.evaluate = lambda *_: (1, 2, {"labels": [0, 1], "probabilities": [0.5, 0.9]})
    run_query(cluster, study, participant, "evaluate", "--classes=no,yes")
    assert payloads[-1] * math.sqrt(8) == pytest.approx([1, -0.5, 0, 0.4, 0, 1, 0, 0, 0, 0, 0, 1], abs=1e-3)
    cluster.run_command("study", "resume", study.id)
    wait_until(lambda: not run_round(participant).training_error)
    assert payloads[-1] == pytest.approx([math.sqrt(15) / 4, 1 / 4], abs=1e-3)


@pytest.mark.parametrize(
    ("kind", "column", "expected"),
    [
        ("statistics/3", '"name": "x"', UnsupportedQueryError),
        ("statistics/1", '"name": "x", "log": true', UnsupportedQueryError),
        ("statistics/1", '"name": "x", "min": 1', UnsupportedQueryError),
        ("statistics/1", '"name": "hiv_status"', NotPermittedError),
    ],
)
def test_no_data_is_read_for_an_unknown_query(study, patient, monkeypatch, kind, column, expected):
    changes = {"query_kind": kind, "query_definition": f'{{"columns": [{{{column}, "max": 1}}]}}', "parameter_count": 4}
    parse = fedfence.device_messages.parse_task
    monkeypatch.setattr(
        fedfence.device_messages, "parse_task", lambda *arguments: dataclasses.replace(parse(*arguments), **changes)
    )
    patient.grant_consent(study)
    with pytest.raises(expected):
        run_round(Participant(patient, study, pytest.fail, pytest.fail, read_records=pytest.fail))


def test_criteria_are_evaluated_once_per_grant(cluster, patient):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"eligibility": ["age >= 40", "smoker != true"]})
    cells = [(40, False), ("4e1", "no"), (39.9, False), (50, np.True_), (math.nan, False), (50, None)]
    matches = [study.terms.meets_criteria({"age": age, "smoker": smoker}) for age, smoker in cells]
    assert matches == [True, True, False, False, False, False]
    patient.grant_consent(study)
    for is_eligible in (lambda _: False, pytest.fail):
        with pytest.raises(NotEligibleError):
            Participant(patient, study, pytest.fail, lambda _: [1], is_eligible=is_eligible).run_rounds()


class FitOnlyClient:
    def __init__(self, _):
        pytest.fail("the client was built")

    def fit(self, parameters, _):
        return parameters, 1, {}


def test_client_without_evaluate_skips_a_private_round_only_before_data_is_read(cluster, patient):
    study = cluster.create_study({"weights": [0.0]}, terms=PRIVATE_TERMS, max_weight=1, paused=True)
    patient.grant_consent(study)
    participant = Participant(patient, study, lambda _: SimpleNamespace(), lambda _: None)
    version = run_query(cluster, study, participant, "evaluate")["version"]
    assert cluster.download_version(study, version)["contributor_count"] == 1
    with pytest.raises(UnsupportedQueryError):
        run_query(cluster, study, Participant(patient, study, FitOnlyClient, read_before_check_in), "evaluate")


def test_clamped_metric_stays_in_its_range_without_privacy():
    definition = '{"metrics": [{"name": "loss", "max": 1}, {"name": "recall", "max": 1, "clamped": true}]}'
    values = parse_query("evaluation/2", definition, 5).compute_values(2, {"loss": 9, "recall": 1e5})
    assert values.tolist() == [2, 34, 2, 0, 2]


def test_earlier_release_does_not_decide_eligibility_for_a_quoted_code(cluster, patient, tmp_path):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"eligibility": ["dx = '\"345.10\"'"]})
    patient.grant_consent(study)
    decisions = []

    def is_eligible(terms):
        decisions.append(terms.meets_criteria({"dx": "345.1"}))
        return decisions[-1]

    def count_decisions():
        with pytest.raises(NotEligibleError):
            Participant(patient, study, pytest.fail, lambda _: [1], is_eligible=is_eligible).run_rounds()
        return len(decisions)

    assert [count_decisions(), count_decisions()] == [1, 1]
    (path,) = tmp_path.glob("*.spent")
    path.write_text(path.read_text().replace("/codes", ""))  # As 1f132b5 stores it.
    assert count_decisions() == 2
