"""The encodings of updates and models in 8 bits per parameter."""

import json
import zlib

import numpy as np

from fedfence.device_messages import ENCODING_COMPACT_UPDATES, Assignment
from fedfence.errors import report_malformed
from fedfence.model import Model, parse_header, parse_model
from fedfence.update import fit_norm_bound

_MIN_VALUE_COUNT, _MIN_PRIVATE_VALUE_COUNT, _MAX_VALUE_COUNT = 2**16, 256, 2**24
_BLOCK_LENGTH, _MAX_FACTOR, _MAX_QUANTIZED = 128, 127, 32767
_BLOCK_DTYPE = np.dtype([("step", "<i2", (1,)), ("factors", "i1", (_BLOCK_LENGTH,))])
# Temporary arrays of this many blocks stay in the CPU cache.
_CHUNK_BLOCK_COUNT = 64


def parse_download(file: bytes) -> Model:
    """Parse an assigned model, with float32 in place of the tensors that are rounded to int8."""
    model, remaining_count = parse_model(file), _MAX_VALUE_COUNT
    with report_malformed("assigned model"):
        for name, rounding in json.loads(model.metadata.pop("fedfence.download_steps", "{}")).items():
            factors = model.tensors[name]
            if "shape" in rounding:
                data = zlib.decompressobj().decompress(factors.tobytes(), remaining_count + 1)
                if (remaining_count := remaining_count - len(data)) < 0:
                    raise ValueError(f"its compressed tensors have more than {_MAX_VALUE_COUNT} values")
                factors = np.frombuffer(data, np.int8).reshape(rounding["shape"])
            model.tensors[name] = np.multiply(factors, rounding["step"], dtype=np.float32)
    return model


def allows_compact_payload(assignment: Assignment) -> bool:
    if assignment.query_kind or (assignment.charge and not assignment.encodings & ENCODING_COMPACT_UPDATES):
        return False
    if assignment.count_clipped_values() < (_MIN_PRIVATE_VALUE_COUNT if assignment.charge else _MIN_VALUE_COUNT):
        return False
    _, metadata, _ = parse_header(assignment.model)
    return metadata.get("fedfence.transfer") != "exact"


def compact_payload(
    payload: bytes, parameter_count: int, scale_exponent: int, generator: np.random.Generator | None = None
) -> bytes:
    """Return the compact form of an int16 payload."""
    padded = np.pad(np.frombuffer(payload, "<i2", parameter_count), (0, -parameter_count % _BLOCK_LENGTH))
    values, generator = padded.reshape(-1, _BLOCK_LENGTH), np.random.default_rng(generator)
    blocks = np.empty(len(values), _BLOCK_DTYPE)
    steps = np.ceil(abs(values).max(axis=1, keepdims=True) / _MAX_FACTOR).clip(1, _MAX_QUANTIZED // _MAX_FACTOR)
    blocks["step"] = steps

    def round_values(scale: float) -> int:
        squared_norm = 0
        for start in range(0, len(values), _CHUNK_BLOCK_COUNT):
            span = slice(start, start + _CHUNK_BLOCK_COUNT)
            factors = values[span] * (scale / steps[span])
            factors = np.floor(factors + generator.random(factors.shape)).clip(-_MAX_FACTOR, _MAX_FACTOR)
            blocks["factors"][span] = factors
            squared_norm += int(np.square(factors * steps[span]).sum())
        return squared_norm

    fit_norm_bound(1, scale_exponent, round_values)
    return blocks.tobytes() + payload[2 * parameter_count :]
