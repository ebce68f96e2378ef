"""The vectors with which a device answers a round of statistics or evaluation."""

import json
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedfence.cells import are_cells_equal, is_missing, parse_number
from fedfence.errors import InvalidDataError, UnsupportedQueryError

STATISTICS_KIND, EVALUATION_KIND = "statistics/1", "evaluation/1"

# Indexes in the values of one column.
MISSING_INDEX, FIRST_MOMENT_INDEX, SECOND_MOMENT_INDEX, _FIRST_BIN_INDEX = range(4)
_OTHER_CATEGORY_INDEX, _FIRST_CATEGORY_INDEX = 1, 2
_BIN_EDGE_TOLERANCE = 1e-9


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
class Column(Variable):
    bins: int = 0
    categories: Sequence[str] = ()

    def is_valid(self) -> bool:
        if self.categories:
            return all(isinstance(text, str) for text in (self.name, *self.categories))
        return super().is_valid() and isinstance(self.bins, int) and self.bins >= 0

    def count_values(self) -> int:
        return _FIRST_CATEGORY_INDEX + len(self.categories) if self.categories else _FIRST_BIN_INDEX + self.bins

    def sum_cells(self, cells: Iterable[Any], max_records: int) -> list[float]:
        sums = [0.0] * self.count_values()
        for cell in cells:
            if self.categories and not is_missing(cell):
                numbered = enumerate(self.categories, _FIRST_CATEGORY_INDEX)
                sums[next((i for i, name in numbered if are_cells_equal(cell, name)), _OTHER_CATEGORY_INDEX)] += 1
            elif (value := parse_number(cell)) is None:
                sums[MISSING_INDEX] += 1
            else:
                normalized = self.normalize_value(value, max_records)
                sums[FIRST_MOMENT_INDEX] += normalized
                sums[SECOND_MOMENT_INDEX] += 2 * normalized * normalized - 1
                if self.bins:
                    position = (self.clamp_value(value) - self.min) / (self.max - self.min) * self.bins
                    sums[_FIRST_BIN_INDEX + min(int(position + _BIN_EDGE_TOLERANCE), self.bins - 1)] += 1
        return sums


@dataclass(frozen=True)
class Statistics:
    columns: Sequence[Column]
    max_records: int = 0

    def count_values(self) -> int:
        return 1 + sum(column.count_values() for column in self.columns)

    def compute_values(self, cells_by_column: Mapping[str, Iterable[Any]]) -> NDArray[np.float64]:
        cells = {column.name: list(cells_by_column[column.name]) for column in self.columns}
        record_count, *other_counts = {len(column_cells) for column_cells in cells.values()}
        if other_counts:
            raise InvalidDataError("read_records returned columns of different lengths")
        values, max_squared_norm = [float(record_count)], 1
        for column in self.columns:
            values += column.sum_cells(cells[column.name], self.max_records)
            max_squared_norm += 1 if column.categories else 2 + min(column.bins, 1)
        return _scale_values(values, record_count, self.max_records, max_squared_norm)


@dataclass(frozen=True)
class Evaluation:
    metrics: Sequence[Variable]
    classes: Sequence[str] = ()
    max_records: int = 0

    def count_values(self) -> int:
        return 1 + len(self.metrics) + len(self.classes) ** 2

    def compute_values(self, record_count: int, means: Mapping[str, Any]) -> NDArray[np.float64]:
        if record_count <= 0:
            return np.zeros(self.count_values())
        values = [1.0]
        for metric in self.metrics:
            if math.isnan(mean := float(means.get(metric.name, math.nan))):
                raise InvalidDataError(f"evaluate returned NaN or nothing for the metric {metric.name!r}")
            values.append(metric.normalize_value(mean, self.max_records))
        indexes = range(len(self.classes))
        values += [float(means.get(f"confusion_{row}_{column}", 0)) for row in indexes for column in indexes]
        max_squared_norm = 1 + len(self.metrics) + min(len(self.classes), 1)
        return record_count * _scale_values(values, record_count, self.max_records, max_squared_norm)


def _scale_values(sums: list[float], record_count: int, max_records: int, max_squared_norm: int) -> NDArray[np.float64]:
    return np.array(sums) / (max(record_count, max_records) * math.sqrt(max_squared_norm) if max_records else 1)


def parse_query(kind: str, definition: bytes | str, value_count: int) -> Statistics | Evaluation:
    """Refuse an unknown kind or key, so that the device never answers a query that it understands only in part."""
    query: Statistics | Evaluation
    try:
        fields = json.loads(definition)
        if kind == STATISTICS_KIND:
            query = Statistics([Column(**column) for column in fields.pop("columns")], **fields)
        elif kind == EVALUATION_KIND:
            query = Evaluation([Variable(**metric) for metric in fields.pop("metrics")], **fields)
        else:
            raise UnsupportedQueryError(f"query has the kind {kind!r}, expected {STATISTICS_KIND} or {EVALUATION_KIND}")
        variables = query.columns if isinstance(query, Statistics) else query.metrics
        if not (variables and all(variable.is_valid() for variable in variables) and query.max_records >= 0):
            raise UnsupportedQueryError("query definition has no column or metric, or an invalid value")
        if query.count_values() != value_count:
            raise UnsupportedQueryError(f"query definition has {query.count_values()} values, expected {value_count}")
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise UnsupportedQueryError(f"query definition is not of kind {kind}: {error}") from error
    return query
