"""Safetensors models."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FilePath, write_file
from fedfence.tensor_kinds import find_tied_tensors, infer_list_kinds

Tensors = dict[str, NDArray[Any]]

# This metadata key says that the tensors are in the order of the researcher's model.
ORDER_KEY = "fedfence.ordered"
KINDS_KEY = "fedfence.kinds"
GRAPH_KEY = "fedfence.graph"
# This key maps each tied tensor to the one that it copies.
TIES_KEY = "fedfence.ties"

_OPTIMIZER_STATE_TENSOR = "fedfence.optimizer_state"
_METADATA_KEY = "__metadata__"
_LENGTH_SIZE = 8
_DTYPES: dict[str, np.dtype[Any]] = {"BOOL": np.dtype(bool)} | {
    f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}")
    for kind, sizes in {"f": (2, 4, 8), "i": (1, 2, 4, 8), "u": (1, 2, 4, 8)}.items()
    for size in sizes
}


@dataclass(frozen=True)
class Model:
    # In file order, without the server optimizer's state. They may be read-only views of the file.
    tensors: Tensors
    metadata: dict[str, str]


def parse_header(file: bytes) -> tuple[dict[str, Any], dict[str, str], int]:
    """Return the entries of the tensors, the metadata, and the offset of the data."""
    with report_malformed("safetensors model"):
        data_start = _LENGTH_SIZE + int.from_bytes(file[:_LENGTH_SIZE], "little")
        if data_start > len(file):
            raise InvalidDataError(f"header ends at byte {data_start}, but the file has {len(file)} bytes")
        header = json.loads(file[_LENGTH_SIZE:data_start])
        metadata = dict(header.pop(_METADATA_KEY, None) or {})
    return header, metadata, data_start


def parse_model(file: bytes) -> Model:
    header, metadata, data_start = parse_header(file)
    with report_malformed("safetensors model"):
        tensors, offset = {}, 0
        # Adjacent empty tensors have equal offsets, so they keep the order of the header.
        for name, entry in sorted(header.items(), key=lambda item: item[1]["data_offsets"]):
            start, end = entry["data_offsets"]
            if start != offset or end < start:
                raise InvalidDataError(f"tensor {name!r} has data_offsets {[start, end]}, expected a start at {offset}")
            values = _decode_values(name, entry["dtype"], memoryview(file)[data_start + start : data_start + end])
            tensors[name], offset = convert_tensor(name, values.reshape(entry["shape"])), end
        if data_start + offset != len(file):
            raise InvalidDataError(f"tensors end at byte {data_start + offset}, but the file has {len(file)} bytes")
    tensors.pop(_OPTIMIZER_STATE_TENSOR, None)
    return Model(tensors, metadata)


def _decode_values(name: str, dtype: str, data: memoryview) -> NDArray[Any]:
    if dtype == "BF16":
        # NumPy lacks this type, which is the upper half of a float32.
        return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32)
    if dtype not in _DTYPES:
        raise InvalidDataError(f"tensor {name!r} has dtype {dtype}, expected BF16 or one of {', '.join(_DTYPES)}")
    return np.frombuffer(data, _DTYPES[dtype])


def load_model(path: FilePath) -> Tensors:
    """Read a file from `fedfence model get`. The tensors are in file order."""
    return {name: tensor.copy() for name, tensor in parse_model(Path(path).read_bytes()).tensors.items()}


def save_model(
    path: FilePath,
    tensors: Mapping[str, ArrayLike] | Sequence[ArrayLike],
    *,
    kinds: Mapping[str, str] | Mapping[int, str] | None = None,
    metadata: Mapping[str, str] | None = None,
) -> None:
    """Write a study's initial model in the given order, with floating-point tensors as float32.

    `kinds` maps names, or indexes of a list, to "weight", "statistic", "variance", "counter" or "constant".
    Names that share one array in memory are tied weights, which stay equal in every version.
    """
    items = tensors.items() if isinstance(tensors, Mapping) else enumerate(tensors)
    named = {_format_name(key): values for key, values in items}
    arrays = {}
    for name, values in named.items():
        array = convert_tensor(name, values)
        # Python literals have no dtype: [0, 0] are initial weights, not counters.
        is_float = array.dtype.kind == "f" or not hasattr(values, "dtype")
        arrays[name] = array.astype("<f4" if is_float else array.dtype.newbyteorder("<"))
    if kinds is None:
        kinds = {} if isinstance(tensors, Mapping) else infer_list_kinds(list(arrays.values()))
    objects = {KINDS_KEY: {_format_name(key): kind for key, kind in kinds.items()}, TIES_KEY: find_tied_tensors(named)}
    metadata = {**(metadata or {}), ORDER_KEY: "true"}
    metadata |= {key: json.dumps(value) for key, value in objects.items() if value}
    dtype_names = {dtype: name for name, dtype in _DTYPES.items()}
    header: dict[str, Any] = {_METADATA_KEY: metadata}
    data = bytearray()
    for name, array in arrays.items():
        offsets = [len(data), len(data) + array.nbytes]
        header[name] = {"dtype": dtype_names[array.dtype], "shape": array.shape, "data_offsets": offsets}
        data += array.tobytes()
    encoded = json.dumps(header).encode()
    encoded += b" " * (-len(encoded) % _LENGTH_SIZE)
    write_file(Path(path), len(encoded).to_bytes(_LENGTH_SIZE, "little") + encoded + data)


def _format_name(key: str | int) -> str:
    return key if isinstance(key, str) else f"parameter_{key:06}"


def convert_tensor(name: str, values: Any) -> NDArray[Any]:
    """Convert an array, a nested list or a PyTorch tensor. The result may share its memory."""
    if hasattr(values, "detach"):
        values = values.detach().cpu()
        values = (values.double() if values.is_floating_point() else values).numpy()
    array = np.asarray(values)
    if array.dtype.kind not in "biuf" or not np.isfinite(array).all():
        raise InvalidDataError(f"tensor {name!r} has a NaN, an infinity or a value that is not a real number")
    return array
