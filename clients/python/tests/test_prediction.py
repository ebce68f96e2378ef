"""ONNX Runtime reproduces `model predict` from raw columns."""

import json
import re
import subprocess
import tarfile
import zipfile
from functools import partial

import numpy as np
import onnxruntime
import pandas as pd
import pytest
from conftest import ROOT
from safetensors.numpy import load, save_file

import fedfence
from fedfence.model import GRAPH_KEY, parse_model

ROW_COUNT = 400
COLUMNS = {
    "age": {"range": [18, 110], "missing_values": [77.7]},
    "smoker": {"values": ["never", "former", "NA", "hút"], "missing_values": ["refused"]},
}
CATEGORIES = {"smoker": ["never", "former", "NA", "hút"], "ward": ["1", "2", "3"], "treated": ["false", "true"]}
FEATURES = ["age", "prediction", "smoker", "ward", "treated"]
SURVIVAL = {"label": "event", "survival": {"time": "days", "intervals": [30, 90, 365]}}
EMBEDDING_LAYERS = [
    {"type": "slice", "start": 2, "end": 3},
    {"type": "embedding", "count": 5, "size": 3},
    {"type": "flatten", "name": "smoker"},
    {"type": "standardize", "inputs": ["input"], "means": [0.5] * 7, "scales": [2] * 7, "name": "all"},
    {"type": "concatenate", "inputs": ["smoker", "all"]},
    {"type": "dense", "size": 1},
]
MODELS = {
    "logistic": {"architecture": "logistic", "label": "event"},
    "threshold": {"architecture": "logistic", "label": "days > 100"},
    "linear": {"architecture": "linear", "label": "days"},
    "mlp": {"architecture": "mlp", "label": "grade", "classes": ["=low", "mid, high", "-1"]},
    "mlp_regression": {"architecture": "mlp", "label": "days"},
    "survival": {"architecture": "logistic"} | SURVIVAL,
    "mlp_survival": {"architecture": "mlp"} | SURVIVAL,
    "embedding": {"layers": EMBEDDING_LAYERS, "label": "event", "inputs": FEATURES, "raw_inputs": ["smoker"]},
}


def generate_table():
    """A column named `prediction` has the name of an output."""
    random = np.random.default_rng(1)
    table = pd.DataFrame({name: random.choice(values, ROW_COUNT) for name, values in CATEGORIES.items()})
    table["age"], table["prediction"] = random.integers(20, 90, ROW_COUNT), random.normal(size=ROW_COUNT).round(2)
    score = (table["age"] - 55) / 20 + table["prediction"] + (table["smoker"] == "never") + (table["ward"] == "2")
    table["event"], table["days"] = (score > 1).astype(int), (120 * np.exp(-score / 2)).round()
    table["grade"] = np.array(["=low", "mid, high", "-1"])[np.digitize(score, [0, 1])]
    return table.astype(str)


def write_irregular_table(path):
    table = generate_table()[FEATURES]
    for name, cells in {
        "age": ["", "NA", "77.7", "77.70001", "18", "17.99999999", "110", "110.00000001", "1e39", "unknown"],
        "prediction": ["-999", "9999", "NaN", "#N/A", "1e6"],
        "smoker": ["", "refused", "N/A", "NA", "Unknown", "Not reported", "hu\u0301t", "#DIV/0!"],
        "ward": ["1.0", "2.0", "nan", "?"],
        "treated": ["True", "FALSE", "null"],
    }.items():
        table.loc[: len(cells) - 1, name] = cells
    table.to_csv(path, index=False)
    return path


def simulate_model(executable, study_path, data_path, *flags):
    path = data_path.with_name("model.safetensors")
    command = [executable, "study", "simulate", study_path, "--data", data_path, "--output", path, *flags]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return path


def train_model(executable, directory, model):
    generate_table().to_csv(directory / "sample.csv", index=False)
    columns = [*FEATURES, model["label"].split()[0], *(["days"] if "survival" in model else [])]
    definition = {
        "name": "export",
        "title": "Export",
        "terms": {"purpose": "test", "currency": "USD", "description": ".", "columns": COLUMNS},
        "schedule": {"round_duration": "5s"},
        "cohort_size": 300,
        "model": {"sample_data": "sample.csv", "categories": CATEGORIES, "fields": {"all": columns}} | model,
    }
    (directory / "study.yaml").write_text(json.dumps(definition, ensure_ascii=False), encoding="utf-8")
    return simulate_model(executable, directory / "study.yaml", directory / "sample.csv", "--versions=10")


def run_onnx(path, data_path):
    """Run the program in the manual."""
    page = (ROOT / "docs/reference/export.md").read_text()
    program = re.search(r"```python\n(import onnxruntime.*?)```", page, re.DOTALL)[1]
    names = {}
    exec(program.replace('"model.onnx"', repr(str(path))).replace('"patients.csv"', repr(str(data_path))), names)
    return names["outputs"]


def compare_outputs(executable, model_path, data_path):
    columns = fedfence.predict_table(model_path, data_path, executable=executable)
    fedfence.export_onnx(model_path, onnx_path := model_path.with_suffix(".onnx"), executable=executable)
    outputs = run_onnx(onnx_path, data_path)
    expected = np.column_stack([column for column in columns.values() if column.dtype == np.float32])
    scale = max(1, np.abs(expected).max())
    np.testing.assert_allclose(outputs[-1].reshape(expected.shape), expected, rtol=0, atol=1e-5 * scale)
    if len(outputs) == 2:
        second, first = np.sort(expected)[:, -2:].T
        is_decided = first - second > 1e-4
        assert outputs[0][is_decided].tolist() == columns["prediction"][is_decided].tolist()
    return expected


@pytest.mark.parametrize("name", MODELS)
def test_runtime_reproduces_a_simulated_model(name, executable, tmp_path):
    model_path = train_model(executable, tmp_path, MODELS[name])
    expected = compare_outputs(executable, model_path, write_irregular_table(tmp_path / "patients.csv"))
    assert len(expected) == ROW_COUNT
    assert expected.std(axis=0).min() > 1e-3


@pytest.fixture
def beats_path(tmp_path):
    random = np.random.default_rng(1)
    table = pd.DataFrame(random.normal(0, 400, (ROW_COUNT, 64)).round()).add_prefix("ecg_")
    for name in ("rr_previous", "rr_next", "rr_local_mean"):
        table[name] = random.uniform(0.4, 1.4, ROW_COUNT).round(2)
    table.loc[:3, "rr_previous"], table.loc[2:5, "rr_local_mean"] = [0, -1, 0, np.nan], [0, 1, np.nan, 1e-4]
    table.loc[6, "ecg_3"], table["label"] = np.nan, random.choice(list("NSV"), ROW_COUNT)
    table.to_csv(tmp_path / "beats.csv", index=False)
    return tmp_path / "beats.csv"


@pytest.mark.parametrize("name", ["study.yaml", "cnn.yaml"])
def test_runtime_reproduces_the_ecg_models(name, executable, beats_path):
    flags = ["--versions=2", "--sweep=cohort_size=300"]
    model_path = simulate_model(executable, ROOT / "examples/arrhythmia" / name, beats_path, *flags)
    assert compare_outputs(executable, model_path, beats_path).std(axis=0).min() > 1e-3


@pytest.mark.parametrize("release", ["116244a.tar.gz", "1f132b5.tar.xz", "1716145b.tar.xz"])
def test_runtime_reproduces_the_models_of_a_release(release, executable, beats_path, tmp_path):
    with tarfile.open(ROOT / "test/compatibility/testdata" / release) as archive:
        for name in ("sample.csv", "models/blood-pressure-5.safetensors", "models/rare-arrhythmia-1.safetensors"):
            (tmp_path / name.removeprefix("models/")).write_bytes(archive.extractfile(name).read())
    for name, data_path in ("blood-pressure-5", tmp_path / "sample.csv"), ("rare-arrhythmia-1", beats_path):
        assert compare_outputs(executable, tmp_path / f"{name}.safetensors", data_path).std(axis=0).min() > 0


def test_runtime_reproduces_every_layer_type(executable, tmp_path):
    """Each graph that is compared with PyTorch becomes a classifier of raw columns."""
    layer_types = {layer["type"] for layer in EMBEDDING_LAYERS}
    with zipfile.ZipFile(ROOT / "model/graph/testdata/vectors.zip") as archive:
        files = [archive.read(name) for name in archive.namelist()]
    for file in files:
        graph, tensors = json.loads(parse_model(file).metadata[GRAPH_KEY]), load(file)
        table = pd.DataFrame(tensors["expected.inputs"].reshape(-1, graph["input_size"]), dtype=float).add_prefix("x")
        class_count = max(2, tensors["expected.outputs"].size // len(table))
        table.to_csv(tmp_path / "table.csv", index=False, float_format="%.9e")
        save_file(
            {name: tensor for name, tensor in tensors.items() if not name.startswith("expected.")},
            tmp_path / "initial.safetensors",
            {GRAPH_KEY: json.dumps(graph)},
        )
        model = {"file": "initial.safetensors", "label": "y", "classes": [f"c{i}" for i in range(class_count)]}
        model |= {"ranges": {name: [-1000, 1000] for name in table}, "inputs": ["x*"], "raw_inputs": ["x*"]}
        layer_types |= {layer["type"] for layer in graph["layers"]}
        compare_outputs(executable, build_model(executable, tmp_path, model, table), tmp_path / "table.csv")
    source = (ROOT / "model/graph/layer_types.go").read_text()
    assert layer_types == set(re.findall(r'^\t"(\w+)": +\{', source, re.MULTILINE))


def build_model(executable, directory, model, table):
    table.assign(y="c0").to_csv(directory / "labeled.csv", index=False, float_format="%.9e")
    definition = {
        "name": "layers",
        "title": "Layers",
        "terms": {"purpose": "test", "currency": "USD", "description": ".", "privacy": "none"},
        "schedule": {"round_duration": "5s"},
        "cohort_size": 1,
        "min_contributors": 1,
        "clip_norm": 0.01,
        "model": model | {"standardize": False},
    }
    (directory / "study.yaml").write_text(json.dumps(definition))
    return simulate_model(executable, directory / "study.yaml", directory / "labeled.csv", "--versions=1", "--force")


def test_undeclared_category_gives_no_prediction(executable, tmp_path):
    model_path, table = train_model(executable, tmp_path, MODELS["mlp"]), generate_table()[:3]
    table.loc[1, "smoker"] = "Never"
    with pytest.raises(fedfence.FedfenceError, match='column "smoker": "Never" is not one of the declared'):
        fedfence.predict_table(model_path, table, executable=executable)
    table.to_csv(tmp_path / "table.csv", index=False)
    fedfence.export_onnx(model_path, tmp_path / "model.onnx", executable=executable)
    classes, probabilities = run_onnx(tmp_path / "model.onnx", tmp_path / "table.csv")
    assert (classes == "").tolist() == np.isnan(probabilities).all(axis=1).tolist() == [False, True, False]
    metadata = onnxruntime.InferenceSession(tmp_path / "model.onnx").get_modelmeta().custom_metadata_map
    assert json.loads(metadata["fedfence.classes"])[probabilities[0].argmax()] == classes[0]


def test_masks_nullable_integers_and_indexes_are_respected(executable, tmp_path):
    predict = partial(fedfence.predict_table, train_model(executable, tmp_path, MODELS["mlp"]), executable=executable)
    table = {"prediction": [1, 1], "smoker": ["never"] * 2, "ward": [2, 2], "treated": [True] * 2}
    expected = predict(table | {"age": [25, None]})
    for dtype in np.float64, np.float32, np.int64:
        np.testing.assert_equal(predict(table | {"age": np.ma.array([25, 90], dtype, mask=[False, True])}), expected)
    table |= {"age": pd.Series([25, 90]), "id": pd.Series([2**53 + 1, None], dtype="Int64")}
    assert predict(table, keep=["id"])["id"].tolist() == [str(2**53 + 1), ""]
    with pytest.raises(fedfence.InvalidDataError, match="two pandas indexes"):
        predict(table | {"prediction": pd.Series([1, 2], index=[1, 0])})


def test_data_frame_keeps_its_rows_and_its_text(executable, tmp_path):
    model_path = train_model(executable, tmp_path, MODELS["mlp"])
    (tmp_path / "table.csv").write_text(
        "id,age,prediction,smoker,ward,treated\n=1,30.1250,1.2340,never,2,true\nb,,,,,\nTotal,77.7,0,NA,,false\n"
    )
    table = {"id": ["=1", None, "Total"], "age": np.float32([30.125, np.nan, 77.7]), "prediction": [1.234, None, 0]}
    table |= {"smoker": ["never", None, "NA"], "ward": [2, None, None], "treated": [True, None, False]}
    expected = fedfence.predict_table(model_path, tmp_path / "table.csv", executable=executable)
    assert expected.pop("line").tolist() == [2, 3, 4]
    for columns in table, pd.DataFrame(table, index=[5, 3, 4]):
        actual = fedfence.predict_table(model_path, columns, keep=["id"], executable=executable)
        assert actual.pop("id").tolist() == ["=1", "", "Total"]
        np.testing.assert_equal(actual, expected)
    assert "probability_=low" in expected
