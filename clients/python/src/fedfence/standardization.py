"""The means and scales that `fedfence study statistics --standardize` stores in a study's versions."""

import json
import math
from collections.abc import Mapping
from pathlib import Path

from fedfence.errors import report_malformed
from fedfence.files import FilePath
from fedfence.model import parse_header
from fedfence.query import FIRST_MOMENT_INDEX, MISSING_INDEX, SECOND_MOMENT_INDEX, Statistics, parse_query

_METADATA_KEY = "fedfence.persistent_result"
_MARGIN_DEVIATIONS = 1.96
_MIN_SCALE, _ASSUMED_SCALE = 1e-6, 1 / 3


def load_standardization(path: FilePath) -> dict[str, float]:
    """Return, for a file from `fedfence model get`, the keys "mean.COLUMN" and "scale.COLUMN" that `fit` received."""
    _, metadata, _ = parse_header(Path(path).read_bytes())
    return parse_standardization(metadata)


def parse_standardization(metadata: Mapping[str, str]) -> dict[str, float]:
    if _METADATA_KEY not in metadata:
        return {}
    standardization, offset = {}, 1
    with report_malformed(f"model metadata {_METADATA_KEY}"):
        result = json.loads(metadata[_METADATA_KEY])
        query = parse_query(result["kind"], json.dumps(result["definition"]), len(result["sums"]))
        if not isinstance(query, Statistics):
            return {}
        for column in query.columns:
            sums = result["sums"][offset : (offset := offset + query.count_column_values(column))]
            if column.categories:
                continue
            radius, count = (column.max - column.min) / 2, result["sums"][0] - sums[MISSING_INDEX]
            if query.has_exact_moments(column) and count >= 1:
                mean, scale = column.decode_exact_moments(sums[column.count_values() :], int(count))
            else:
                mean, scale = _estimate_normalized(sums, result["sums"][0], result["noise_deviation"])
                mean, scale = column.min + radius * (mean + 1), radius * scale
            standardization[f"mean.{column.name}"] = mean
            standardization[f"scale.{column.name}"] = scale or radius * _ASSUMED_SCALE
    return standardization


def _estimate_normalized(sums: list[float], record_count: float, noise_deviation: float) -> tuple[float, float]:
    """Return the mean and the scale of a column whose range is mapped to [-1, 1]."""
    if (count := record_count - sums[MISSING_INDEX]) <= _MARGIN_DEVIATIONS * math.sqrt(2) * noise_deviation:
        return 0, _ASSUMED_SCALE
    mean, second_moment = sums[FIRST_MOMENT_INDEX] / count, sums[SECOND_MOMENT_INDEX] / count
    # The variance is at least its standard error, so that noise cannot inflate an input.
    error = noise_deviation / count * math.sqrt(1 / 4 + 4 * mean**2 + 2 * (second_moment / 2 - 2 * mean**2) ** 2)
    scale = math.sqrt(max((second_moment + 1) / 2 - mean**2, error))
    return max(-1, min(mean, 1)) if noise_deviation else mean, scale if scale >= _MIN_SCALE else _ASSUMED_SCALE
