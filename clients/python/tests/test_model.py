import numpy as np
import pytest
import safetensors.numpy

from fedfence import InvalidDataError, load_model, save_model
from fedfence.model import compute_delta, parse_model, quantize_delta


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
    assert list(parse_model(file)) == ["weight"]
    for invalid in [file + b"\x00", *(file[:size] for size in range(len(file)))]:
        with pytest.raises(InvalidDataError):
            parse_model(invalid)
    with pytest.raises(InvalidDataError, match="dtype F64"):
        parse_model(safetensors.numpy.save({"weight": np.ones(2)}))


@pytest.mark.parametrize("size", [1, 2, 1000, 100_000])
@pytest.mark.parametrize("norm", [0, 0.5, 2, 1e30])
def test_quantized_update_is_within_the_bound_and_near_the_clipped_delta(size, norm):
    direction = np.random.default_rng(size).normal(size=size)
    direction /= np.linalg.norm(direction)
    values = np.frombuffer(quantize_delta(norm * direction, 2), "<i2").astype(np.int64)
    assert values @ values <= 32767**2
    np.testing.assert_allclose(values, 32767 / 2 * min(norm, 2) * direction, atol=2)


@pytest.mark.parametrize(
    ("trained", "message"),
    [([], "0 arrays, expected 1"), ([[[1], [2]]], "shape"), ([[1, np.nan]], "NaN"), ([[np.inf, 1]], "infinity")],
)
def test_invalid_updates_are_rejected(trained, message):
    with pytest.raises(InvalidDataError, match=message):
        quantize_delta(compute_delta({"weight": np.zeros(2, np.float32)}, trained), 1)


def test_integer_counter_is_not_trained():
    parent = {"weight": np.ones(2, np.float32), "batch_count": np.zeros((), np.float32)}
    assert compute_delta(parent, [[2, 1], np.array(50)]).tolist() == [1, 0, 0]
