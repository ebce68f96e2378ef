import json
import os
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy

from fedfence import InvalidDataError, load_model, save_model
from fedfence.files import write_json_file
from fedfence.model import KINDS_KEY, TIES_KEY, Model, parse_model
from fedfence.tensor_order import find_tensor_order
from fedfence.update import compute_delta, quantize_delta


def test_saved_model_keeps_its_order_and_is_standard_safetensors(tmp_path):
    path = tmp_path / "model.safetensors"
    tensors = {"weight": np.arange(6.0).reshape(2, 3).T, "bias": np.array([7]), "scalar": np.array(8.0)}
    save_model(path, tensors)
    assert list(load_model(path)) == ["weight", "bias", "scalar"]
    np.testing.assert_equal(load_model(path), tensors)
    np.testing.assert_equal(safetensors.numpy.load_file(path), tensors)
    with pytest.raises(InvalidDataError, match="'parameter_000001' has a NaN"):
        save_model(path, [[1], [np.nan]])
    np.testing.assert_equal(load_model(path), tensors)


def test_invalid_models_are_rejected():
    file = safetensors.numpy.save({"weight": np.ones(2, np.float32)}, {"key": "value"})
    assert list(parse_model(file).tensors) == ["weight"]
    for invalid in [file + b"\x00", *(file[:size] for size in range(len(file)))]:
        with pytest.raises(InvalidDataError):
            parse_model(invalid)
    with pytest.raises(InvalidDataError, match="dtype C64"):
        parse_model(file.replace(b"F32", b"C64"))


def test_ordinary_dtypes_are_read():
    tensors = {dtype: np.array([1, 0], dtype) for dtype in ["float16", "float64", "int64", "uint8", "bool"]}
    parsed = parse_model(safetensors.numpy.save(tensors)).tensors
    np.testing.assert_equal(parsed, tensors)
    assert all(array.dtype == name for name, array in parsed.items())
    header = b'{"w":{"dtype":"BF16","shape":[1],"data_offsets":[0,2]}}'
    assert parse_model(len(header).to_bytes(8, "little") + header + b"\xc0\x3f").tensors["w"] == 1.5


@pytest.mark.parametrize("size", [1, 2, 1000, 100_000])
@pytest.mark.parametrize("norm", [0, 0.5, 2, 1e30])
def test_quantized_update_is_within_the_bound_and_near_the_clipped_delta(size, norm):
    direction = np.random.default_rng(size).normal(size=size)
    direction /= np.linalg.norm(direction)
    values = np.frombuffer(quantize_delta(norm * direction, 2, 0)[0], "<i2").astype(np.int64)
    assert values @ values <= 32767**2
    np.testing.assert_allclose(values, 32767 / 2 * min(norm, 2) * direction, atol=2, rtol=2**-11)


@pytest.mark.parametrize(
    ("trained", "message"),
    [
        ({}, "in only one"),
        ({"weight": [[1], [2]]}, "shape"),
        ({"weight": [1, np.nan]}, "NaN"),
        ({"weight": [np.inf, 1]}, "infinity"),
    ],
)
def test_invalid_updates_are_rejected(trained, message):
    with pytest.raises(InvalidDataError, match=message):
        quantize_delta(compute_delta({"weight": np.zeros(2, np.float32)}, trained), 1, 0)


@pytest.mark.parametrize(("max_scale_exponent", "tolerance"), [(0, 3.1e-5), (20, 1e-9)])
def test_small_update_is_unbiased(max_scale_exponent, tolerance):
    payload, exponent = quantize_delta(np.full(10**6, 1e-5), 1, max_scale_exponent)
    values = np.frombuffer(payload, "<i2") / 32767 / 2**exponent
    assert values.mean() == pytest.approx(1e-5, rel=0.01)
    np.testing.assert_allclose(values, 1e-5, atol=tolerance)


def test_sorted_file_is_given_to_fit_in_the_clients_order():
    def find_order(names, **attributes):
        tensors = {name: np.zeros(2) for name in names}
        module = SimpleNamespace(named_parameters=None, state_dict=lambda: tensors)
        client = SimpleNamespace(get_parameters=lambda _: list(tensors.values()), **dict.fromkeys(attributes, module))
        return find_tensor_order(Model(dict(sorted(tensors.items())), {}), client)

    numbered = ["layers.2.weight", "layers.2.bias", "layers.10.weight", "layers.10.bias"]
    assert find_order(numbered) == numbered
    assert find_order(["encoder.weight", "decoder.weight"], net=True) == ["encoder.weight", "decoder.weight"]
    for indexed in [["2", "10"], ["parameter_000000", "parameter_000001"]]:
        assert find_order(indexed) == indexed
    for layers in [("encoder", "decoder"), ("up2", "up1"), ("up_2.0", "up_1.0"), ("0.up2", "0.up1"), ("2x", "1x")]:
        with pytest.raises(InvalidDataError, match="pass tensor_names"):
            find_order([f"{layer}.weight" for layer in layers])


@pytest.mark.xfail(strict=True, reason="journal/bugs/python-descending-layers-swapped.md")
def test_known_bug_layers_with_descending_numeric_keys_are_not_swapped():
    names = ["blocks.2.weight", "blocks.1.weight"]
    client = SimpleNamespace(get_parameters=lambda _: [np.zeros(2)] * 2)
    with suppress(InvalidDataError):
        assert find_tensor_order(Model({name: np.zeros(2) for name in sorted(names)}, {}), client) == names


@pytest.mark.parametrize("trained_type", [np.uint64, np.int64])
def test_change_of_a_large_integer_is_exact(trained_type):
    parent = {"count": np.array([2**63, 2**62, 5], np.uint64), "offset": np.array(-(2**62), np.int64)}
    trained = {"count": np.array([2**63 - 3, 2**62 + 1, 0], trained_type), "offset": np.array(-(2**62) - 1)}
    assert compute_delta(parent, trained).tolist() == [-3, 1, -5, -1]


def test_file_order_is_used_only_where_a_swap_is_impossible():
    def find_order(**sizes):
        return find_tensor_order(Model({name: np.zeros(size) for name, size in sizes.items()}, {}), object())

    assert find_order(bias=1, weight=2) == ["bias", "weight"]
    assert find_order(encoder=2, decoder=2) == ["encoder", "decoder"]
    for names in ("decoder", "encoder"), ("layers.10", "layers.2"):
        with pytest.raises(InvalidDataError, match="pass tensor_names"):
            find_order(**dict.fromkeys(names, 2))


def save_metadata(directory, key, tensors, **options):
    save_model(path := directory / "model.safetensors", tensors, **options)
    return json.loads(parse_model(path.read_bytes()).metadata.get(key, "{}"))


def test_batch_normalization_in_a_keras_list_is_found_or_must_be_declared(tmp_path):
    kernel, expected = np.eye(2), {"parameter_000004": "statistic", "parameter_000005": "variance"}
    assert save_metadata(tmp_path, KINDS_KEY, [kernel, [0, 0], [1, 1], [0, 0], [0, 0], [1, 1]]) == expected
    trained = [kernel, [0, 1], [1, 2], [0, -1], [3, 0], [40, 2]]
    with pytest.raises(InvalidDataError, match=r"arrays 4 and 5 .* batch normalization"):
        save_metadata(tmp_path, KINDS_KEY, trained)
    assert save_metadata(tmp_path, KINDS_KEY, trained, kinds={4: "statistic", 5: "variance"}) == expected
    layer_normalizations = [kernel, [0, 0], [1, 1], [0, 0], [1, 1], [0, 0]]
    for tensors in layer_normalizations, [*trained, np.array(7)]:
        assert not save_metadata(tmp_path, KINDS_KEY, tensors)


def test_only_names_of_the_same_memory_are_tied(tmp_path):
    weight = np.eye(2)
    tensors = {"encoder": weight, "decoder": weight[:], "equal": weight.copy(), "row": weight[0]}
    assert save_metadata(tmp_path, TIES_KEY, tensors) == {"decoder": "encoder"}


def test_write_without_keys_replaces_a_leftover_and_lists_no_directory(tmp_path, monkeypatch):
    (tmp_path / "device.spent.tmp-locked").touch()
    with monkeypatch.context() as context:
        context.setattr(os, "scandir", lambda _: pytest.fail("the directory was listed"))
        write_json_file(tmp_path / "device.spent", {})
    assert [path.name for path in tmp_path.iterdir()] == ["device.spent"]
