"""These tests use Flower if it is installed, and otherwise stand-ins with the interfaces of its documentation."""

import importlib
import importlib.util
import json
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from conftest import TERMS, wait_until
from test_participant import run_round, serve_client

import fedfence
from fedfence import FlowerApp, load_model


class Array:
    def __init__(self, values):
        self.numpy = values.copy


class ArrayRecord(dict):
    def __init__(self, arrays):
        super().__init__(arrays if isinstance(arrays, dict) else {str(i): Array(a) for i, a in enumerate(arrays)})


class MetricRecord(dict):
    pass


class RecordDict(dict):
    @property
    def array_records(self):
        return {name: record for name, record in self.items() if isinstance(record, ArrayRecord)}

    @property
    def metric_records(self):
        return {name: record for name, record in self.items() if isinstance(record, MetricRecord)}


class Message:
    def __init__(self, content, *, dst_node_id=None, message_type=None, reply_to=None):
        assert (reply_to is None) == (dst_node_id is not None) == (message_type is not None)
        self.content, self.message_type = content, message_type

    def has_error(self):
        return False


class ClientApp:
    def __init__(self):
        self._registered_funcs = {}

    def train(self):
        return lambda function: self._registered_funcs.setdefault("train.default", function)

    def evaluate(self):
        return lambda function: self._registered_funcs.setdefault("evaluate.default", function)

    def __call__(self, message, context):
        return self._registered_funcs[f"{message.message_type}.default"](message, context)


@pytest.fixture
def flower(monkeypatch):
    if importlib.util.find_spec("flwr"):
        modules = [importlib.import_module(name) for name in ("flwr.app", "flwr.clientapp")]
        return SimpleNamespace(**vars(modules[0]) | vars(modules[1]))
    types = {kind.__name__: kind for kind in (Array, ArrayRecord, MetricRecord, RecordDict, Message, ClientApp)}
    module = SimpleNamespace(**types, ConfigRecord=dict, Context=SimpleNamespace)
    monkeypatch.setitem(sys.modules, "flwr.app", module)
    return module


def build_app(flower, *, returns_list=False, count_key="num-examples"):
    app = flower.ClientApp()

    @app.train()
    def train_model(message, context):
        assert message.content["config"]["server-round"] > 0
        step = context.node_config.get("step", 0.125) * context.run_config.get("epochs", 1)
        weight, bias = (message.content["arrays"][name].numpy() for name in ("weight", "bias"))
        trained = {"bias": flower.Array(bias - step), "weight": flower.Array(weight + step)}
        arrays = flower.ArrayRecord([weight + step, bias - step] if returns_list else trained)
        records = {"arrays": arrays, "metrics": flower.MetricRecord({count_key: 3, "train_loss": 0.5})}
        return flower.Message(flower.RecordDict(records), reply_to=message)

    return app


def test_client_app_trains_and_evaluates(cluster, patient, flower):
    study, app = cluster.create_study({"weight": [0.0], "bias": [0.0]}), build_app(flower)

    @app.evaluate()
    def evaluate_model(message, context):
        metrics = flower.MetricRecord({"num-examples": 2, "eval_loss": 0.75})
        return flower.Message(flower.RecordDict({"metrics": metrics}), reply_to=message)

    patient.grant_consent(study)
    participant = serve_client(patient, study, app)
    wait_until(lambda: run_round(participant).parent_version)
    model = load_model(cluster.download_version(study, 1)["file"])
    assert [*model["weight"], *model["bias"]] == pytest.approx([0.125, -0.125], abs=1e-4)
    assert FlowerApp(app).evaluate(model, {"server_round": 1})[:2] == (0.75, 2)


def test_absent_functions_are_known_before_a_round(flower):
    assert not hasattr(FlowerApp(build_app(flower)), "evaluate")
    with pytest.raises(fedfence.TrainingCodeError, match=r"no function under @app.train\(\)"):
        FlowerApp(flower.ClientApp())


@pytest.mark.parametrize("returns_list", [False, True])
def test_each_simulated_device_has_its_own_context(cluster, flower, tmp_path, returns_list):
    fedfence.save_model(tmp_path / "initial.safetensors", {"weight": np.zeros(1), "bias": np.zeros(1)})
    definition = {"name": "app", "title": "App", "terms": TERMS, "schedule": {"round_duration": "5s"}}
    definition |= {"cohort_size": 3, "min_contributors": 1, "clip_norm": 1, "model": {"file": "initial.safetensors"}}
    (tmp_path / "study.yaml").write_text(json.dumps(definition))
    app = build_app(flower, returns_list=returns_list)
    clients = [FlowerApp(app, node_config={"step": step}, run_config={"epochs": 2}) for step in (0.05, 0.15)]
    clients.append(build_app(flower, count_key="count"))
    result = fedfence.simulate_study(tmp_path / "study.yaml", clients, version_count=1, executable=cluster.binary)
    assert [*result.model["weight"], *result.model["bias"]] == pytest.approx([0.2, -0.2], abs=1e-4)
    assert "no MetricRecord with 'num-examples'" in result.report["rounds"][0]["first_failure"]
