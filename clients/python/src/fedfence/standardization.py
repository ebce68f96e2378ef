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
_MIN_RELATIVE_SCALE = 1e-6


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
        for column in query.columns if isinstance(query, Statistics) else ():
            sums = result["sums"][offset : (offset := offset + column.count_values())]
            count, radius = result["sums"][0] - sums[MISSING_INDEX], (column.max - column.min) / 2
            if not column.categories and count > _MARGIN_DEVIATIONS * math.sqrt(2) * result["noise_deviation"]:
                first, second = sums[FIRST_MOMENT_INDEX] / count, sums[SECOND_MOMENT_INDEX] / count
                mean = column.min + radius * (first + 1)
                standardization[f"mean.{column.name}"] = column.clamp_value(mean) if result["noise_deviation"] else mean
                scale = _estimate_scale(first, second, result["noise_deviation"] / count)
                standardization[f"scale.{column.name}"] = radius * scale
    return standardization


def _estimate_scale(first_moment: float, second_moment: float, noise_deviation: float) -> float:
    """Take a variance of at least its standard error, so that noise cannot inflate an input."""
    square = first_moment**2
    standard_error = noise_deviation * math.sqrt(1 / 4 + 4 * square + 2 * (second_moment / 2 - 2 * square) ** 2)
    scale = math.sqrt(max((second_moment + 1) / 2 - square, standard_error))
    return scale if scale >= _MIN_RELATIVE_SCALE else 1
