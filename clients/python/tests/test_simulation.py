import json

import numpy as np
import pytest

import fedfence

SLOPES = np.array([1.0, -2.0])


class LineClient:
    def __init__(self, seed):
        self.inputs = np.random.default_rng(seed).normal(size=(8, 2))

    def fit(self, parameters, config):
        slopes = parameters[0][:2]
        slopes -= 0.3 * self.inputs.T @ (self.inputs @ (slopes - SLOPES)) / 8
        return parameters, 8, {}


class FunctionClient:
    def __init__(self, fit):
        self.fit = fit


@pytest.fixture
def simulate(executable, tmp_path):
    def run_simulation(clients, parameter_count=2, **options):
        fedfence.save_model(tmp_path / "initial.safetensors", {"slopes": np.zeros(parameter_count)})
        definition = {
            "name": "line",
            "title": "Line",
            "terms": {"purpose": "test", "fields": ["x"], "currency": "USD", "description": "."},
            "schedule": {"round_duration": "5s"},
            "cohort_size": 200,
            "clip_norm": 0.3,
            "model": {"file": "initial.safetensors"},
        }
        (tmp_path / "study.yaml").write_text(json.dumps(definition))
        return fedfence.simulate_study(tmp_path / "study.yaml", clients, executable=executable, **options)

    return run_simulation


def test_private_study_learns_with_own_trainer(simulate):
    clients = [LineClient(seed) for seed in range(250)]
    result = simulate(clients, dropout=0.1, score_model=lambda model: np.abs(model["slopes"] - SLOPES).max())
    assert result.report["version_count"] == 34
    assert result.report["rounds"][0]["scores"] > 1 > 0.1 > result.report["scores"]
    assert result.report["scores"] == np.abs(result.model["slopes"] - SLOPES).max()
    assert sum(record["dropped"] for record in result.report["rounds"]) == pytest.approx(680, abs=100)


def test_seed_determines_the_model_with_compact_payloads(simulate):
    clients = [LineClient(seed) for seed in range(200)]
    hashes = [simulate(clients, 300, seed=seed, version_count=2).report["model_hash"] for seed in (1, 1, 2)]
    assert hashes[0] == hashes[1] != hashes[2]


def test_settings_replace_keys_and_invalid_results_count_as_failures(simulate):
    clients = [FunctionClient(lambda parameters, config: ([parameters[0] + 0.125], 1, {}))] * 30
    clients += [FunctionClient(lambda parameters, config: ([parameters[0] + np.nan], 1, {}))] * 2
    result = simulate(clients, settings={"terms.privacy": "none", "clip_norm": np.float32(1)}, version_count=2)
    assert result.model["slopes"] == pytest.approx([0.25, 0.25], abs=1e-4)
    record = result.report["rounds"][0]
    assert (record["included"], record["failed"]) == (30, 2)
    assert "NaN" in record["first_failure"]


def test_errors_name_their_cause(simulate):
    with pytest.raises(ZeroDivisionError):
        simulate([FunctionClient(lambda parameters, config: 1 / 0)] * 200)
    with pytest.raises(fedfence.TrainingCodeError, match="fit"):
        simulate([object()] * 200)
    with pytest.raises(fedfence.FedfenceError, match='unknown key "cohort"'):
        simulate([LineClient(0)], settings={"cohort": 5})
    with pytest.raises(fedfence.InvalidDataError, match="clients is empty"):
        simulate([])
    with pytest.raises(fedfence.FedfenceError, match="'absent-fedfence' was not found"):
        fedfence.simulate_study("study.yaml", [LineClient(0)], executable="absent-fedfence")


class RecordClient(LineClient):
    def evaluate(self, parameters, config):
        return float(self.inputs[0, 0] > 0), 1, {}

    def read_records(self, columns):
        return {"x": self.inputs[:1, 0], "y": self.inputs[:1] @ SLOPES}


def test_queries_follow_the_training(simulate):
    queries = ["coefficients --outcome y=-7:7 --column x=-3:3", "evaluate --only loss --metric loss=0:1 --by x<0"]
    options = {"settings": {"terms.fields": ["x", "y"], "terms.privacy.epsilon": 30}, "version_count": 1}
    fit, evaluation = simulate(list(map(RecordClient, range(200))), queries=queries, **options).report["results"]
    slope = fit["result"]["fit"]["coefficients"][1]
    assert 0 < slope["lower"] < SLOPES[0] < slope["upper"]
    losses = [group["metrics"][0]["value"] for group in evaluation["result"]["groups"][:2]]
    assert losses == pytest.approx([0, 1], abs=0.15)
    with pytest.raises(fedfence.UnsupportedQueryError, match="client 0 has no method read_records"):
        simulate(list(map(LineClient, range(200))), queries=queries, **options)
