"""The encoding of a large model's update in one byte per parameter."""

import numpy as np

from fedfence.device_messages import Assignment
from fedfence.model import parse_header
from fedfence.update import fit_norm_bound

_MIN_PARAMETER_COUNT = 2**16
_BLOCK_LENGTH, _MAX_FACTOR, _MAX_STEP = 128, 127, 258
_BLOCK_DTYPE = np.dtype([("step", "<i2", (1,)), ("factors", "i1", (_BLOCK_LENGTH,))])
# Temporary arrays of this many blocks stay in the CPU cache.
_CHUNK_BLOCK_COUNT = 64


def allows_compact_payload(assignment: Assignment) -> bool:
    if assignment.api_version == 1 or assignment.parameter_count < _MIN_PARAMETER_COUNT:
        return False
    _, metadata, _ = parse_header(assignment.model)
    return metadata.get("fedfence.transfer") != "exact"


def compact_payload(payload: bytes, parameter_count: int, scale_exponent: int) -> bytes:
    """Return the compact form of an int16 payload."""
    padded = np.pad(np.frombuffer(payload, "<i2", parameter_count), (0, -parameter_count % _BLOCK_LENGTH))
    values, generator = padded.reshape(-1, _BLOCK_LENGTH), np.random.default_rng()
    blocks = np.empty(len(values), _BLOCK_DTYPE)
    blocks["step"] = steps = np.ceil(abs(values).max(axis=1, keepdims=True) / _MAX_FACTOR).clip(1, _MAX_STEP)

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
