"""The errors of the exporter. The Go package model/graph compares exported modules with PyTorch."""

import json

import pytest

from fedfence import InvalidDataError
from fedfence.model import GRAPH_KEY, parse_model

torch = pytest.importorskip("torch")
nn = torch.nn
export_module = pytest.importorskip("fedfence.torch_export").export_module


class Function(nn.Module):
    def __init__(self, compute, layer=None):
        super().__init__()
        self.compute, self.layer = compute, layer

    def forward(self, x):
        return self.compute(x, self.layer)


def add_in_place(x, _):
    total = alias = x + 1
    total += 1
    return total + alias


def add_to_shortcut(x, layer):
    shortcut = x
    x += layer(x)
    return layer(x) + shortcut


def overwrite_view(x, layer):
    view = x.flatten(1)
    return layer(x).flatten(1) + view


def add_residual(x, layer):
    branch = layer(x)
    branch += x
    branch *= 2
    return nn.functional.dropout(branch.relu_()) if layer.training else branch.relu_()


def call_without_gradients(x, layer):
    with torch.no_grad():
        return layer(x)


class FineTuned(nn.Sequential):
    def train(self, mode=True):
        return super().train(False)


def build_hooked_module():
    module = Function(lambda x, _: x + 1)
    module.register_forward_hook(lambda _module, _inputs, output: output + 1)
    return module


def tie_weights():
    module = nn.Sequential(nn.Linear(6, 6), nn.Linear(6, 6))
    module[1].weight = module[0].weight
    return module


@pytest.mark.parametrize(
    ("module", "message"),
    [
        (
            nn.Sequential(nn.PReLU(), nn.Linear(6, 2), nn.Softmax(2)),
            r"'0' \(PReLU\): .*; layer '2' \(Softmax\): .*logits",
        ),
        (Function(lambda x, layer: layer(x)[0], nn.LSTM(6, 2)), r"^cannot export layer 'layer' \(LSTM\): [^;]*$"),
        (nn.Conv1d(2, 2, 3, padding_mode="circular"), "padding_mode is 'circular', expected 'zeros'"),
        (nn.MaxPool1d(4, ceil_mode=True), "ceil_mode is True"),
        (nn.AdaptiveAvgPool1d(4), "expected a divisor of 6"),
        (nn.utils.parametrizations.weight_norm(nn.Linear(6, 2)), "parametrization|without the inputs"),
        (Function(add_in_place), r"\(iadd\): it overwrites a value that is read later"),
        (Function(add_to_shortcut, nn.Linear(6, 6, bias=False)), r"\(iadd\): it overwrites"),
        (Function(overwrite_view, nn.ReLU(inplace=True)), r"\(ReLU\): it overwrites"),
        (Function(lambda x, layer: layer(x) + x, nn.Sequential(nn.Identity(), nn.ReLU(inplace=True))), "overwrites"),
        (Function(lambda x, layer: x if layer.training else layer(x), nn.Tanh()), "depends on self.training"),
        (Function(lambda x, layer: x * (2 if layer.training else 3), nn.Identity()), "depends on self.training"),
        (Function(lambda x, _: torch.max_pool1d(x, 4, 4, 0, 1, True)), "ceil_mode is True"),
        (build_hooked_module(), "another output than the module"),
        (nn.Sequential(nn.Flatten(), nn.LazyLinear(2)), r"'1' \(LazyLinear\): .*call the module once"),
        (nn.Linear(5, 2), "forward fails on example_inputs: .*shapes"),
        (tie_weights(), "tied to '0.weight'"),
        (Function(lambda x, _: torch.sin(x)), r"\(sin\): graphs have no such operation"),
        (Function(lambda x, _: x - x.mean(0, keepdim=True)), r"\(mean\): its output has the shape"),
        (Function(lambda x, _: x[[2, 1, 0]]), "must keep all rows"),
        (Function(lambda x, _: x / x.size(0)), "number of rows"),
        (Function(lambda x, layer: layer(x) + x, nn.ReLU(inplace=True)), "overwrites a value that is read later"),
        (Function(lambda x, _: x if x.sum() > 0 else -x), "cannot be traced"),
        (Function(lambda x, _: (x, x)), "must return one tensor"),
        (Function(lambda x, layer: layer((x[:, 0] / 10).long()), nn.Embedding(9, 2)), r"\(long\): .*do not truncate"),
        (Function(lambda x, layer: layer((x[:, 0] + 0.5).int()), nn.Embedding(9, 2)), r"\(int\): .*do not truncate"),
        (Function(call_without_gradients, nn.Linear(6, 2)), r"\(Linear\): it runs under torch.no_grad"),
        (nn.Sequential(nn.Linear(6, 2), Function(call_without_gradients, nn.ReLU())), r"\(ReLU\): .*no_grad"),
    ],
)
def test_error_names_what_a_graph_cannot_express(module, message, tmp_path):
    with pytest.raises(InvalidDataError, match=message):
        export_module(module, torch.zeros(1, 2, 6), tmp_path / "model")
    assert not list(tmp_path.iterdir())


def test_export_keeps_the_module_and_its_tensors(tmp_path):
    module = nn.Sequential(nn.Linear(2, 3), nn.BatchNorm1d(3), nn.ReLU(inplace=True), nn.Dropout()).eval()
    expected = {name: tensor.clone() for name, tensor in module.state_dict().items() if tensor.is_floating_point()}
    export_module(module, torch.ones(5, 2), tmp_path / "model")
    model = parse_model((tmp_path / "model").read_bytes())
    assert not module.training
    assert model.tensors.keys() == expected.keys()
    for name, tensor in expected.items():
        assert model.tensors[name].tolist() == module.state_dict()[name].tolist() == tensor.tolist()
    layers = json.loads(model.metadata[GRAPH_KEY])["layers"]
    assert [layer["type"] for layer in layers] == ["dense", "batch_norm", "relu", "dropout"]


def test_unaliased_assignment_and_dropout_in_a_branch_are_exported(tmp_path):
    export_module(Function(add_residual, nn.Linear(6, 6)), torch.zeros(1, 6), tmp_path / "model")
    layers = json.loads(parse_model((tmp_path / "model").read_bytes()).metadata[GRAPH_KEY])["layers"]
    assert [layer["type"] for layer in layers] == ["dense", "add", "affine", "relu", "dropout"]


def test_modes_that_a_graph_can_express_are_exported(tmp_path):
    backbone = Function(call_without_gradients, nn.Embedding(9, 1).requires_grad_(False))
    select_indexes = Function(lambda x, layer: layer((x[:, (0, 2)] + 1).clamp(0, 8).long()), backbone)
    module = nn.Sequential(select_indexes, FineTuned(nn.BatchNorm1d(2), nn.Dropout()), nn.Linear(1, 1))
    with torch.no_grad():
        export_module(module, torch.zeros(1, 6), tmp_path / "model")
    layers = json.loads(parse_model((tmp_path / "model").read_bytes()).metadata[GRAPH_KEY])["layers"]
    assert [(layer["type"], layer.get("frozen")) for layer in layers[-3:]] == [
        ("embedding", ["weight"]),
        ("batch_norm", ["running_mean", "running_var"]),
        ("dense", None),
    ]


def test_several_arguments_take_consecutive_inputs(tmp_path):
    class Pair(nn.Module):
        def forward(self, signal, age):
            return signal.mean(2) + age

    export_module(Pair(), [torch.zeros(1, 2, 4), torch.zeros(1, 1)], tmp_path / "model")
    graph = json.loads(parse_model((tmp_path / "model").read_bytes()).metadata[GRAPH_KEY])
    assert graph["input_size"] == 9
    assert [(layer["start"], layer["end"]) for layer in graph["layers"] if "end" in layer] == [(0, 8), (8, 9)]


@pytest.mark.parametrize("module_type", [torch.float32, torch.float64])
@pytest.mark.parametrize("example_type", [torch.float32, torch.float64])
def test_tensors_of_another_precision_are_exported_as_float32(module_type, example_type, tmp_path):
    module = nn.Sequential(nn.LazyLinear(2, dtype=module_type))
    module(torch.zeros(1, 6, dtype=module_type))
    export_module(module, torch.zeros(1, 6, dtype=example_type), tmp_path / "model")
    tensors = parse_model((tmp_path / "model").read_bytes()).tensors
    assert tensors["0.weight"].tolist() == module[0].weight.float().tolist()
