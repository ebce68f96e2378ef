"""Safetensors models, and the quantization of updates."""

import json
import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FilePath, write_file

Tensors = dict[str, NDArray[np.float32]]

_OPTIMIZER_STATE_TENSOR = "fedfence.optimizer_state"
_METADATA_KEY = "__metadata__"
_LENGTH_SIZE = 8
_MAX_QUANTIZED = 32767


def parse_model(file: bytes) -> Tensors:
    """Return the tensors in file order, without the server optimizer's state."""
    with report_malformed("safetensors model"):
        data_start = _LENGTH_SIZE + int.from_bytes(file[:_LENGTH_SIZE], "little")
        if data_start > len(file):
            raise InvalidDataError(f"header ends at byte {data_start}, but the file has {len(file)} bytes")
        header = json.loads(file[_LENGTH_SIZE:data_start])
        header.pop(_METADATA_KEY, None)
        tensors, offset = {}, 0
        for name, entry in sorted(header.items(), key=lambda item: (item[1]["data_offsets"], item[0])):
            start, end = entry["data_offsets"]
            if entry["dtype"] != "F32":
                raise InvalidDataError(f"tensor {name!r} has dtype {entry['dtype']}, expected F32")
            if start != offset or end < start:
                raise InvalidDataError(f"tensor {name!r} has data_offsets {[start, end]}, expected a start at {offset}")
            values = np.frombuffer(file[data_start + start : data_start + end], "<f4")
            tensors[name], offset = _convert_tensor(name, values.reshape(entry["shape"])), end
        if data_start + offset != len(file):
            raise InvalidDataError(f"tensors end at byte {data_start + offset}, but the file has {len(file)} bytes")
    tensors.pop(_OPTIMIZER_STATE_TENSOR, None)
    return tensors


def load_model(path: FilePath) -> Tensors:
    """Read a file from `fedfence model get`. The tensors are in the order in which `fit` receives them."""
    return parse_model(Path(path).read_bytes())


def save_model(path: FilePath, tensors: Mapping[str, ArrayLike] | Sequence[ArrayLike]) -> None:
    """Write a study's initial model as float32, in the given order. Other safetensors writers sort by name."""
    if not isinstance(tensors, Mapping):
        tensors = {f"parameter_{index:06}": values for index, values in enumerate(tensors)}
    header: dict[str, Any] = {}
    data = bytearray()
    for name, values in tensors.items():
        array = _convert_tensor(name, values)
        offsets = [len(data), len(data) + array.nbytes]
        header[name] = {"dtype": "F32", "shape": array.shape, "data_offsets": offsets}
        data += array.astype("<f4").tobytes()
    encoded = json.dumps(header).encode()
    encoded += b" " * (-len(encoded) % _LENGTH_SIZE)
    write_file(Path(path), len(encoded).to_bytes(_LENGTH_SIZE, "little") + encoded + data)


def _convert_tensor(name: str, values: ArrayLike) -> NDArray[np.float32]:
    array = np.asarray(values).astype(np.float32)
    if not np.isfinite(array).all():
        raise InvalidDataError(f"tensor {name!r} has a NaN or an infinity")
    return array


def compute_delta(parent: Tensors, trained: Sequence[ArrayLike]) -> NDArray[np.float64]:
    """Return `trained` minus `parent` as one vector.

    An integer array is a counter, such as the batch count of batch normalization. Its delta is 0, because
    it would otherwise dominate the norm, and clipping would shrink the change of the real parameters.
    """
    if len(trained) != len(parent):
        raise InvalidDataError(f"fit returned {len(trained)} arrays, expected {len(parent)}")
    deltas = []
    for (name, tensor), values in zip(parent.items(), trained, strict=True):
        array = np.asarray(values, np.float64)
        if array.shape != tensor.shape:
            raise InvalidDataError(f"fit returned the shape {array.shape} for {name!r}, expected {tensor.shape}")
        is_counter = isinstance(values, np.ndarray | np.generic) and values.dtype.kind in "iu"
        deltas.append(np.zeros(tensor.size) if is_counter else np.ravel(array - tensor))
    return np.concatenate(deltas)


def quantize_delta(delta: NDArray[np.float64], clip_norm: float) -> bytes:
    """Clip `delta` to the L2 norm `clip_norm`, and return it as int16 multiples of clip_norm / 32767."""
    if not 0 < clip_norm < math.inf:
        raise InvalidDataError(f"clip_norm is {clip_norm}, expected a positive finite number")
    with np.errstate(over="ignore"):
        norm = math.sqrt(np.square(delta).sum())
    if not math.isfinite(norm):
        raise InvalidDataError("update has a NaN or an infinity")
    scale, margin = _MAX_QUANTIZED / max(norm, clip_norm) if norm else 0.0, 2.0**-15
    while True:
        quantized = np.rint(delta * scale).astype(np.int64)
        squared_norm = int(quantized @ quantized)
        if squared_norm <= _MAX_QUANTIZED**2:
            return quantized.astype("<i2").tobytes()
        # Rounding has lifted a clipped update above the bound.
        scale *= math.sqrt(_MAX_QUANTIZED**2 / squared_norm) * (1 - margin)
        margin *= 2
