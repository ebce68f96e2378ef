"""The difference between two models, and its quantization."""

import json
import math
from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedfence.device_messages import Assignment
from fedfence.errors import InvalidDataError
from fedfence.model import Model, Tensors, convert_tensor

_Vector = NDArray[np.float64]

_MAX_QUANTIZED = 32767
_MAX_COORDINATE_COUNT = 2**24
# Temporary arrays of this length stay in the CPU cache, and cause no page faults.
_CHUNK_LENGTH = 8192
# Without privacy, the change of a statistic is a fixed-point number of signed digits.
_DIGIT_COUNT, _DIGIT_BASE, _FIRST_DIGIT_UNIT = 6, 2**15, 2**30
_MIN_PRIVATE_VARIANCE = 2.0**-20
# The magnitude of the clipping indicator, in clip norms.
_INDICATOR_NORM_SHARE = 0.25


def build_narrow_placeholders(model: Model) -> Tensors:
    """Return a vector of zeros for each narrow constant, which has one coordinate for each 4 bytes."""
    if sum(tensor.size for tensor in model.tensors.values()) <= _MAX_COORDINATE_COUNT:
        return {}
    kinds = _parse_kinds(model)
    return {
        name: np.zeros(math.ceil(tensor.nbytes / 4), np.float32)
        for name, tensor in model.tensors.items()
        if kinds.get(name) == "constant" and tensor.itemsize < 4
    }


def _parse_kinds(model: Model) -> dict[str, str]:
    return dict(json.loads(model.metadata.get("fedfence.kinds", "{}")))


def compute_delta(parent: Tensors, trained: Mapping[str, ArrayLike]) -> _Vector:
    """Return `trained` minus `parent` as one vector, in the order of `parent`."""
    if different_names := sorted(parent.keys() ^ trained.keys()):
        raise InvalidDataError(f"the tensors {different_names} are in only one of the model and the result of fit")
    delta, offset = np.empty(sum(tensor.size for tensor in parent.values())), 0
    for name, tensor in parent.items():
        array = convert_tensor(name, trained[name])
        if array.shape != tensor.shape:
            # Not a TrainingCodeError, because the records can decide which branch of fit runs.
            raise InvalidDataError(f"fit returned the shape {array.shape} for {name!r}, expected {tensor.shape}")
        span = slice(offset, offset := offset + tensor.size)
        if array.dtype.kind in "iu" and tensor.dtype.kind in "iu":
            delta[span] = (_split_integers(array) - _split_integers(tensor)).sum(axis=0)
        else:
            np.subtract(array, tensor, out=delta[span].reshape(tensor.shape), dtype=np.float64)
    return delta


def _split_integers(array: ArrayLike) -> _Vector:
    """Return two rows whose sum is `array`. Each is exact in float64, also beyond 2**53."""
    values = np.ravel(array)
    remainders = values % np.uint16(2**15)
    return np.array([values - remainders, remainders], np.float64)


def encode_delta(
    model: Model, delta: _Vector, assignment: Assignment, generator: np.random.Generator | None = None
) -> tuple[bytes, int, float]:
    """Return the payload, the scale exponent and the weights' norm ratio. It overwrites `delta`."""
    clip_norm = bound = assignment.clip_norm
    if not 0 < clip_norm < math.inf:
        raise InvalidDataError(f"clip_norm is {clip_norm}, expected a positive finite number")
    if assignment.has_clipping_indicator:
        bound *= math.sqrt(1 - _INDICATOR_NORM_SHARE**2)
    vector, digits, norm_ratio = separate_statistics(model, delta, bound, is_private=assignment.charge > 0)
    if assignment.has_clipping_indicator:
        _clip_vector(vector, bound)
        vector = np.append(vector, clip_norm * _INDICATOR_NORM_SHARE * (1 if norm_ratio > 1 else -1))
    payload, scale_exponent = quantize_delta(vector, clip_norm, assignment.max_scale_exponent, generator)
    return payload + digits, scale_exponent, norm_ratio


def separate_statistics(
    model: Model, delta: _Vector, clip_norm: float, *, is_private: bool
) -> tuple[_Vector, bytes, float]:
    """Return the vector to quantize, the bytes that follow it in the payload, and the weights' norm ratio.

    That is the norm of their change, divided by their share of `clip_norm`. The vector overwrites `delta`.
    """
    kinds = _parse_kinds(model)
    is_statistic, units, offset = np.zeros(delta.size, bool), [], 0
    for name, tensor in model.tensors.items():
        kind, span = kinds.get(name, "weight"), slice(offset, offset := offset + tensor.size)
        if kind == "constant":
            delta[span] = 0
        elif kind != "weight":
            is_statistic[span] = True
            parent = np.ravel(tensor).astype(np.float64) * (kind != "counter")
            units.append(
                np.maximum(parent, _MIN_PRIVATE_VARIANCE) if kind == "variance" else np.maximum(abs(parent), 1)
            )
    statistics = delta[is_statistic]
    delta[is_statistic] = 0
    weight_norm = _compute_norm(delta)
    if not is_private or statistics.size == 0:
        return delta, encode_digits(statistics), weight_norm / clip_norm
    # Weights and statistics have separate shares of the norm, so that neither displaces the other.
    statistics = 2 * clip_norm / math.sqrt(statistics.size) * np.clip(statistics / np.concatenate(units), -1, 1)
    _clip_vector(delta, weight_bound := clip_norm * math.sqrt(3) / 2)
    _clip_vector(statistics, clip_norm / 2)
    delta[is_statistic] = statistics
    return delta, b"", weight_norm / weight_bound


def encode_digits(statistics: _Vector) -> bytes:
    rest = statistics / _FIRST_DIGIT_UNIT
    if not (abs(rest) < _DIGIT_BASE).all():
        raise InvalidDataError(f"update changes a statistic by at least {_DIGIT_BASE * _FIRST_DIGIT_UNIT:.1e}")
    digits = np.zeros((rest.size, _DIGIT_COUNT), "<i2")
    for index in range(_DIGIT_COUNT):
        fraction, digits[:, index] = np.modf(rest)
        rest = fraction * _DIGIT_BASE
    return digits.tobytes()


def _sum_squares(vector: _Vector) -> float:
    # np.dot would wake the threads of BLAS, which then spin.
    return float(np.einsum("i,i", vector, vector))


def _compute_norm(vector: _Vector) -> float:
    with np.errstate(over="ignore"):
        norm = math.sqrt(_sum_squares(vector))
    if not math.isfinite(norm):
        raise InvalidDataError("update has a NaN or an infinity")
    return norm


def _clip_vector(vector: _Vector, bound: float) -> None:
    vector *= bound / max(_compute_norm(vector), bound)


def quantize_delta(
    delta: _Vector, clip_norm: float, max_scale_exponent: int, generator: np.random.Generator | None = None
) -> tuple[bytes, int]:
    """Return `delta`, clipped to `clip_norm`, as int16 multiples of clip_norm / 32767 / 2**exponent, and exponent."""
    scale, exponent, largest = _MAX_QUANTIZED / max(_compute_norm(delta), clip_norm), 0, max(delta.max(), -delta.min())
    while exponent < max_scale_exponent and 2 * scale * largest <= _MAX_QUANTIZED:
        scale, exponent = 2 * scale, exponent + 1
    quantized, generator = np.empty(delta.size, "<i2"), np.random.default_rng(generator)

    def round_values(scale: float) -> int:
        squared_norm = 0
        for start in range(0, delta.size, _CHUNK_LENGTH):
            chunk = delta[start : start + _CHUNK_LENGTH] * scale
            # Stochastic rounding is unbiased, so changes below one step survive in the mean.
            chunk += generator.random(chunk.size)
            np.floor(chunk, out=chunk).clip(-_MAX_QUANTIZED, _MAX_QUANTIZED, out=chunk)
            quantized[start : start + _CHUNK_LENGTH] = chunk
            # A chunk's sum is an integer below 2**53, so it is exact.
            squared_norm += int(_sum_squares(chunk))
        return squared_norm

    fit_norm_bound(scale, exponent, round_values)
    return quantized.tobytes(), exponent


def fit_norm_bound(scale: float, scale_exponent: int, round_values: Callable[[float], int]) -> None:
    """Call `round_values` with decreasing scales until the squared norm that it returns is within the bound."""
    squared_bound, margin = _MAX_QUANTIZED**2 * 4**scale_exponent, 2.0**-15
    while (squared_norm := round_values(scale)) > squared_bound:
        # Rounding has lifted a clipped update above the bound.
        scale *= math.sqrt(squared_bound / squared_norm) * (1 - margin)
        margin *= 2
