"""The vectors with which a device answers a round of statistics or evaluation, and the parser of all queries."""

import json
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedfence.cells import find_value, is_missing, is_unknown, parse_number
from fedfence.declarations import Declaration, build_number_error
from fedfence.errors import InvalidDataError, UnsupportedQueryError
from fedfence.inference import (
    BINARY_CLASS_COUNT,
    FollowUp,
    Grouping,
    Ranking,
    Regression,
    ScoreQuery,
    Subgroups,
    Survival,
    Term,
    read_cells,
    read_predictions,
    scale_values,
)

# Indexes in the values of one column.
MISSING_INDEX, FIRST_MOMENT_INDEX, SECOND_MOMENT_INDEX, _FIRST_BIN_INDEX = range(4)
_OTHER_CATEGORY_INDEX, _FIRST_CATEGORY_INDEX = 1, 2
_BIN_EDGE_TOLERANCE = 1e-9

# A column with a wider range also has its sum and its sum of squares as integers, which are split into limbs.
_MAX_NORMALIZED_WIDTH = 2000
_LIMB_BITS, _SUM_LIMB_COUNT = 24, 6


@dataclass(frozen=True)
class Variable:
    """A metric or a column, with its expected range."""

    name: str
    min: float = 0
    max: float = 0

    def is_valid(self) -> bool:
        return isinstance(self.name, str) and 0 < self.max - self.min < math.inf

    def clamp_value(self, value: float) -> float:
        return max(self.min, min(value, self.max))

    def normalize_value(self, value: float, max_records: int) -> float:
        return 2 * ((self.clamp_value(value) if max_records else value) - self.min) / (self.max - self.min) - 1


@dataclass(frozen=True)
class Metric(Variable):
    clamped: bool = False


@dataclass(frozen=True)
class Column(Variable):
    bins: int = 0
    categories: Sequence[str] = ()
    has_declared_range: bool = False

    def _excludes_value(self, value: float, max_records: int) -> bool:
        return self.has_declared_range and not max_records and value != self.clamp_value(value)

    def is_valid(self) -> bool:
        if self.categories:
            return all(isinstance(text, str) for text in (self.name, *self.categories))
        return super().is_valid() and isinstance(self.bins, int) and self.bins >= 0

    def count_values(self) -> int:
        return _FIRST_CATEGORY_INDEX + len(self.categories) if self.categories else _FIRST_BIN_INDEX + self.bins

    def sum_cells(self, cells: Iterable[Any], max_records: int) -> list[float]:
        sums = [0.0] * self.count_values()
        for cell in cells:
            if self.categories and ((index := find_value(self.categories, cell)) >= 0 or not is_missing(cell)):
                sums[_FIRST_CATEGORY_INDEX + index if index >= 0 else _OTHER_CATEGORY_INDEX] += 1
            elif (value := parse_number(cell)) is None:
                if parse_number(cell, ",") is not None:
                    raise InvalidDataError(f"column {self.name!r} has a number with a decimal comma, expected a point")
                if not is_unknown(cell):
                    raise InvalidDataError(f"column {self.name!r}: {build_number_error(cell)}")
                sums[MISSING_INDEX] += 1
            else:
                if self._excludes_value(value, max_records):
                    sums[MISSING_INDEX] += 1
                else:
                    normalized = self.normalize_value(value, max_records)
                    sums[FIRST_MOMENT_INDEX] += normalized
                    sums[SECOND_MOMENT_INDEX] += 2 * normalized * normalized - 1
                if self.bins:
                    position = (self.clamp_value(value) - self.min) / (self.max - self.min) * self.bins
                    sums[_FIRST_BIN_INDEX + min(int(position + _BIN_EDGE_TOLERANCE), self.bins - 1)] += 1
        return sums

    def _compute_unit(self) -> Fraction:
        return Fraction(2) ** (math.frexp(self.max - self.min)[1] - 64)

    def encode_exact_moments(self, cells: Iterable[Any]) -> list[float]:
        unit = self._compute_unit()
        values = [value for cell in cells if (value := parse_number(cell)) is not None]
        integers = [int(Fraction(value) / unit) for value in values if not self._excludes_value(value, 0)]
        square_sum = sum(integer * integer for integer in integers)
        return _split_limbs(sum(integers), _SUM_LIMB_COUNT) + _split_limbs(square_sum, 2 * _SUM_LIMB_COUNT)

    def decode_exact_moments(self, limbs: Sequence[float], count: int) -> tuple[float, float]:
        """Return the mean and the deviation."""
        total, square_sum = (
            sum(int(limb) << _LIMB_BITS * index for index, limb in enumerate(part))
            for part in (limbs[:_SUM_LIMB_COUNT], limbs[_SUM_LIMB_COUNT:])
        )
        factor = self._compute_unit() / count
        return float(total * factor), math.sqrt(max(square_sum * count - total * total, 0)) * float(factor)


def _split_limbs(number: int, count: int) -> list[float]:
    limbs = []
    for _ in range(count - 1):
        number, limb = divmod(number, 1 << _LIMB_BITS)
        limbs.append(float(limb))
    return [*limbs, float(number)]


@dataclass(frozen=True)
class Statistics:
    columns: Sequence[Column]
    version: int
    max_records: int = 0

    def is_valid(self) -> bool:
        return bool(self.columns) and all(column.is_valid() for column in self.columns)

    def list_column_names(self) -> list[str]:
        return [column.name for column in self.columns]

    def has_exact_moments(self, column: Column) -> bool:
        is_wide = not column.categories and column.max - column.min > _MAX_NORMALIZED_WIDTH
        return self.version > 1 and not self.max_records and is_wide

    def count_column_values(self, column: Column) -> int:
        return column.count_values() + 3 * _SUM_LIMB_COUNT * self.has_exact_moments(column)

    def count_values(self) -> int:
        return 1 + sum(map(self.count_column_values, self.columns))

    def compute_values(
        self, cells_by_column: Mapping[str, Iterable[Any]], declarations: Mapping[str, Declaration] | None = None
    ) -> NDArray[np.float64]:
        cells = read_cells(cells_by_column, self.list_column_names(), declarations)
        record_count = len(cells[self.columns[0].name])
        values, max_squared_norm = [float(record_count)], 1
        for column in self.columns:
            values += column.sum_cells(cells[column.name], self.max_records)
            if self.has_exact_moments(column):
                values += column.encode_exact_moments(cells[column.name])
            max_squared_norm += 1 if column.categories else 2 + min(column.bins, 1)
        return scale_values(values, record_count, self.max_records, max_squared_norm)


@dataclass(frozen=True)
class Evaluation:
    metrics: Sequence[Metric]
    version: int
    classes: Sequence[str] = ()
    edges: Sequence[float] = ()
    max_records: int = 0

    def _has_histogram(self) -> bool:
        return self.version > 1 and bool(self.classes)

    def _is_binary(self) -> bool:
        return self._has_histogram() and len(self.classes) == BINARY_CLASS_COUNT

    def is_valid(self) -> bool:
        if self._has_histogram() != bool(self.edges) or list(self.edges) != sorted(self.edges):
            return False
        if self.edges and not (len(self.classes) > 1 and self.edges[0] > 0 and self.edges[-1] < 1):
            return False
        return bool(self.metrics) and all(metric.is_valid() for metric in self.metrics)

    def list_column_names(self) -> list[str]:
        return []

    def _count_scalars(self) -> int:
        return 1 + (1 if self.version == 1 else 2) * len(self.metrics) + self._is_binary()

    def count_values(self) -> int:
        matrix_size = 0 if self._is_binary() else len(self.classes) ** 2
        return self._count_scalars() + matrix_size + 2 * (len(self.edges) + 1) * self._has_histogram()

    def compute_values(self, record_count: int, means: Mapping[str, Any]) -> NDArray[np.float64]:
        if record_count <= 0:
            return np.zeros(self.count_values())
        values, clamped_shares = [1.0], []
        for metric in self.metrics:
            if math.isnan(mean := float(means.get(metric.name, math.nan))):
                raise InvalidDataError(f"evaluate returned NaN or nothing for the metric {metric.name!r}")
            reported = metric.clamp_value(mean) if self.max_records or metric.clamped else mean
            values.append(metric.normalize_value(reported, self.max_records))
            clamped_shares.append(float(reported != mean))
        if self.version > 1:
            values += clamped_shares
        if self._has_histogram():
            values += self._summarize_predictions(*read_predictions(record_count, len(self.classes), means))
            max_squared_norm = 2 * self._count_scalars() + (0 if self._is_binary() else 2)
        else:
            indexes = range(len(self.classes))
            values += [float(means.get(f"confusion_{row}_{column}", 0)) for row in indexes for column in indexes]
            max_squared_norm = self._count_scalars() + min(len(self.classes), 1)
        return record_count * scale_values(values, record_count, self.max_records, max_squared_norm)

    def _summarize_predictions(self, labels: NDArray[Any], probabilities: NDArray[Any]) -> list[float]:
        """Return the values that follow those of the metrics, as means over the records."""
        record_count, size = probabilities.shape
        gain, bin_count = math.sqrt(self._count_scalars()) if self.max_records else 1, len(self.edges) + 1
        bins = np.searchsorted(self.edges, probabilities) + bin_count * (labels[:, None] == np.arange(size))
        if self._is_binary():
            histogram = np.bincount(bins[:, 1], minlength=2 * bin_count) / record_count
            return [2 * probabilities[:, 1].mean() - 1, *(gain * histogram)]
        histogram = np.bincount(bins.ravel(), minlength=2 * bin_count) / record_count
        histogram[:bin_count] /= size - 1
        matrix = np.bincount(labels * size + probabilities.argmax(axis=1), minlength=size * size) / record_count
        return [*(gain * matrix), *histogram]


RecordQuery = Statistics | Regression | Survival
Query = RecordQuery | Evaluation | Ranking | Subgroups


def _parse_evaluation(fields: dict[str, Any], version: int) -> Evaluation:
    return Evaluation([Metric(**metric) for metric in fields.pop("metrics")], version, **fields)


def _build_query(kind: str, fields: dict[str, Any]) -> Query:
    for key, build_value in {"outcome": Term, "follow_up": FollowUp, "by": Grouping}.items():
        if key in fields:
            fields[key] = build_value(**fields[key])
    if kind in {"statistics/1", "statistics/2"}:
        # An empty list of categories marks a declared range.
        columns = [Column(**item, has_declared_range=item.get("categories") == []) for item in fields.pop("columns")]
        return Statistics(columns, int(kind[-1]), **fields)
    if kind in {"evaluation/1", "evaluation/2"}:
        return _parse_evaluation(fields, int(kind[-1]))
    if kind == "evaluation/3":
        return Ranking(**fields)
    if kind == "evaluation/4":
        queries: list[ScoreQuery] = [Ranking(**ranking) for ranking in fields.pop("rankings", ())]
        if "evaluation" in fields:
            queries += [_parse_evaluation(fields.pop("evaluation"), 2)] * fields["by"].count_groups()
        return Subgroups(group_queries=queries, **fields)
    if kind == "coefficients/2":
        return Regression(predictors=[Term(**term) for term in fields.pop("predictors")], **fields)
    if kind == "survival/1":
        return Survival(**fields)
    raise UnsupportedQueryError(f"query has the kind {kind!r}, which this release does not know")


def parse_query(kind: str, definition: bytes | str, value_count: int) -> Query:
    """Refuse an unknown kind or key, so that the device never answers a query that it understands only in part."""
    try:
        query = _build_query(kind, json.loads(definition))
        if not (query.is_valid() and query.max_records >= 0):
            raise UnsupportedQueryError("query definition has no column or metric, or an invalid value")
        if query.count_values() != value_count:
            raise UnsupportedQueryError(f"query definition has {query.count_values()} values, expected {value_count}")
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise UnsupportedQueryError(f"query definition is not of kind {kind}: {error}") from error
    return query
