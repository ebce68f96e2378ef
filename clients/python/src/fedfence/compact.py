"""The encoding of a large model's update in 8 bits per parameter, or 4 in a private study."""

import numpy as np

from fedfence.device_messages import Assignment
from fedfence.model import parse_header
from fedfence.update import fit_norm_bound

_MIN_PARAMETER_COUNT = 2**16
_FACTOR_BYTE_COUNT, _MAX_QUANTIZED = 128, 32767
_BLOCK_DTYPE = np.dtype([("step", "<i2", (1,)), ("factors", "i1", (_FACTOR_BYTE_COUNT,))])
# Temporary arrays of this many blocks stay in the CPU cache.
_CHUNK_BLOCK_COUNT = 32


def allows_compact_payload(assignment: Assignment) -> bool:
    if assignment.api_version == 1 or assignment.count_clipped_values() < _MIN_PARAMETER_COUNT:
        return False
    _, metadata, _ = parse_header(assignment.model)
    return metadata.get("fedfence.transfer") != "exact"


def compact_payload(payload: bytes, parameter_count: int, scale_exponent: int, *, is_private: bool) -> bytes:
    """Return the compact form of an int16 payload."""
    block_length, max_factor = (2 * _FACTOR_BYTE_COUNT, 7) if is_private else (_FACTOR_BYTE_COUNT, 127)
    padded = np.pad(np.frombuffer(payload, "<i2", parameter_count), (0, -parameter_count % block_length))
    values, generator = padded.reshape(-1, block_length), np.random.default_rng()
    blocks = np.empty(len(values), _BLOCK_DTYPE)
    steps = np.ceil(abs(values).max(axis=1, keepdims=True) / max_factor).clip(1, _MAX_QUANTIZED // max_factor)
    blocks["step"] = steps

    def round_values(scale: float) -> int:
        squared_norm = 0
        for start in range(0, len(values), _CHUNK_BLOCK_COUNT):
            span = slice(start, start + _CHUNK_BLOCK_COUNT)
            factors = values[span] * (scale / steps[span])
            factors = np.floor(factors + generator.random(factors.shape)).clip(-max_factor, max_factor)
            low, high = np.hsplit(factors.astype("i1"), [_FACTOR_BYTE_COUNT])
            blocks["factors"][span] = low & 15 | high << 4 if is_private else low
            squared_norm += int(np.square(factors * steps[span]).sum())
        return squared_norm

    fit_norm_bound(1, scale_exponent, round_values)
    return blocks.tobytes() + payload[2 * parameter_count :]
