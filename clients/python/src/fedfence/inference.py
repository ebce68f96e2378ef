"""The vectors for coefficients, survival curves, ranks and subgroups. See docs/reference/device-protocol.md."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from fedfence.cells import find_value, is_unknown, parse_number
from fedfence.containers import read_column
from fedfence.declarations import Declaration
from fedfence.errors import InvalidDataError

Vector = NDArray[np.float64]
Records = Mapping[str, Iterable[Any]]
Declarations = Mapping[str, Declaration] | None

BINARY_CLASS_COUNT = 2
_RECORD_NORM = 4
_MAX_OUTCOME = 3
_MIN_LOG_HAZARD, _MAX_LOG_HAZARD = -100, 5


def scale_values(
    sums: Sequence[float] | Vector, record_count: int, max_records: int, max_squared_norm: int = 1 + _RECORD_NORM**2
) -> Vector:
    return np.array(sums) / (max(record_count, max_records) * math.sqrt(max_squared_norm) if max_records else 1)


def read_cells(records: Records, names: Sequence[str], declarations: Declarations) -> dict[str, list[Any]]:
    """Return columns of equal length, in which the cells that `declarations` make missing are empty."""
    cells = {name: list(read_column(records, name)) for name in names}
    for name, declaration in (declarations or {}).items():
        if name in cells:
            try:
                cells[name] = list(map(declaration.clear_missing_cell, cells[name]))
            except InvalidDataError as error:
                raise InvalidDataError(f"column {name!r}: {error}") from None
    if len({len(column_cells) for column_cells in cells.values()}) > 1:
        raise InvalidDataError("read_records returned columns of different lengths")
    return cells


def read_predictions(record_count: int, class_count: int, metrics: Mapping[str, Any]) -> tuple[NDArray[Any], Vector]:
    labels, probabilities = (np.asarray(metrics.get(key, ()), np.float64) for key in ("labels", "probabilities"))
    if labels.shape[1:] == (1,):
        labels = labels.ravel()
    if probabilities.ndim == 1 or probabilities.shape[1:] == (1,):
        probabilities = np.column_stack([1 - probabilities, probabilities])
    has_shapes = labels.shape == (record_count,) and probabilities.shape == (record_count, class_count)
    has_classes = np.isin(labels, range(class_count)).all()
    if not (has_shapes and has_classes and probabilities.min() >= 0 and probabilities.max() <= 1):
        raise InvalidDataError(
            f"evaluate must return, for each record, a class index below {class_count} in the metric "
            "'labels', and as many values from 0 to 1 in the metric 'probabilities'"
        )
    return labels.astype(int), probabilities


def _is_increasing(values: Sequence[float]) -> bool:
    return all(lower < upper for lower, upper in pairwise(values))


@dataclass(frozen=True)
class Term:
    """A predictor or an outcome."""

    name: str
    categories: Sequence[str] = ()
    centers: Sequence[float] = ()
    scales: Sequence[float] = ()

    def has_inputs(self) -> bool:
        return len(self.centers) == len(self.scales) == max(1, len(self.categories) - 1) and min(self.scales) > 0

    def is_event(self) -> bool:
        return len(self.categories) == BINARY_CLASS_COUNT

    def parse_cell(self, cell: Any) -> float:
        """Return a number or the index of a category, or NaN for a missing value."""
        if self.categories and (index := find_value(self.categories, cell)) >= 0:
            return index
        if not self.categories and (number := parse_number(cell)) is not None:
            return number
        if is_unknown(cell):
            return math.nan
        raise InvalidDataError(
            f"column {self.name!r} has a cell that is neither missing, "
            "nor a number with a decimal point or one of the query's categories"
        )

    def compute_inputs(self, values: Vector) -> Vector:
        raw = values[:, None] == np.arange(1, len(self.categories)) if self.categories else values[:, None]
        return (raw - np.array(self.centers, np.float64)) / np.array(self.scales, np.float64)


def _parse_records(cells: Mapping[str, list[Any]], terms: Sequence[Term]) -> Vector:
    """Return one row for each record, and one column for each term."""
    return np.array([list(map(term.parse_cell, cells[term.name])) for term in terms], np.float64).T


@dataclass(frozen=True)
class FollowUp:
    time: str
    intervals: Sequence[float]

    def is_valid(self) -> bool:
        return bool(self.intervals) and _is_increasing([0, *self.intervals])

    def locate_time(self, time: float, *, has_event: bool) -> tuple[int, float, bool]:
        """Return a record's last interval, the fraction of it at risk, and whether the event counts."""
        if (index := bisect_left(self.intervals, time)) == len(self.intervals):
            return index - 1, 1, False
        start = self.intervals[index - 1] if index else 0
        return index, 1 if has_event else (time - start) / (self.intervals[index] - start), has_event


@dataclass(frozen=True)
class Grouping:
    name: str
    categories: Sequence[str] = ()
    cut_points: Sequence[float] = ()

    def is_valid(self) -> bool:
        return bool(self.categories) != bool(self.cut_points) and _is_increasing(self.cut_points)

    def count_groups(self) -> int:
        return max(len(self.categories), len(self.cut_points) + 1) + 1

    def find_group(self, cell: Any) -> int:
        if self.categories and (index := find_value(self.categories, cell)) >= 0:
            return index
        if self.cut_points and (number := parse_number(cell)) is not None:
            return bisect_right(self.cut_points, number)
        return self.count_groups() - 1


@dataclass(frozen=True)
class Survival(FollowUp):
    outcome: Term
    by: Grouping | None = None
    max_records: int = 0

    def is_valid(self) -> bool:
        return super().is_valid() and self.outcome.is_event() and (self.by is None or self.by.is_valid())

    def list_column_names(self) -> list[str]:
        return [self.outcome.name, self.time, *([self.by.name] if self.by else [])]

    def count_values(self) -> int:
        return 1 + 2 * len(self.intervals) * (self.by.count_groups() if self.by else 1)

    def compute_values(self, records: Records, declarations: Declarations = None) -> Vector:
        cells, values = read_cells(records, self.list_column_names(), declarations), np.zeros(self.count_values())
        for row, (outcome, time) in enumerate(_parse_records(cells, [self.outcome, Term(self.time)])):
            if math.isnan(outcome) or not time >= 0:
                continue
            group = self.by.find_group(cells[self.by.name][row]) if self.by else 0
            index, fraction, is_event = self.locate_time(time, has_event=outcome == 1)
            offset = 1 + 2 * (group * len(self.intervals) + index)
            values[0] += 1
            values[offset + (not is_event)] += _RECORD_NORM * fraction
            if index:
                values[offset - 1] += _RECORD_NORM * (1 - fraction)
        return scale_values(values, int(values[0]), self.max_records)


@dataclass(frozen=True)
class _Derivatives:
    """Each array has one row for each record, and one column for each intercept."""

    residuals: Vector
    variances: Vector
    max_residuals: Vector
    max_variances: Vector
    outcomes: Vector


@dataclass(frozen=True)
class Regression:
    outcome: Term
    predictors: Sequence[Term]
    start: Sequence[float]
    score_gain: float
    information_gain: float
    follow_up: FollowUp | None = None
    max_records: int = 0
    previous_decrement: float = 0
    previous_checksum: float = 0

    def _count_intercepts(self) -> int:
        return len(self.follow_up.intervals) if self.follow_up else 1

    def is_valid(self) -> bool:
        has_outcome = self.outcome.is_event() or (not self.outcome.categories and self.outcome.has_inputs())
        return (
            (self.outcome.is_event() and self.follow_up.is_valid() if self.follow_up else has_outcome)
            and bool(self.predictors)
            and all(predictor.has_inputs() for predictor in self.predictors)
            and len(self.start) == self._count_intercepts() + sum(len(term.centers) for term in self.predictors)
            and min(self.score_gain, self.information_gain) > 0
        )

    def _list_terms(self) -> list[Term]:
        return [*self.predictors, self.outcome, *([Term(self.follow_up.time)] if self.follow_up else [])]

    def list_column_names(self) -> list[str]:
        return [term.name for term in self._list_terms()]

    def count_values(self) -> int:
        triangle_size = math.comb(len(self.start) + 1, 2)
        information_size = triangle_size - math.comb(self._count_intercepts(), 2)
        moment_count = 3 * (len(self.start) - self._count_intercepts()) + 1
        return 2 + len(self.start) + information_size + (0 if self.max_records else triangle_size + 1 + moment_count)

    def _compute_derivatives(self, predicted: Vector, rows: Vector) -> _Derivatives:
        outcomes, ones = rows[:, len(self.predictors)], np.ones_like(predicted)
        if not self.outcome.categories:
            limit = _MAX_OUTCOME if self.max_records else math.inf
            outcomes = self.outcome.compute_inputs(outcomes).clip(-limit, limit)
            return _Derivatives(outcomes - predicted, ones, _MAX_OUTCOME + abs(predicted), ones, outcomes)
        if not self.follow_up:
            probabilities = np.exp(-np.logaddexp(0, -predicted))
            variances, max_residuals = probabilities * (1 - probabilities), np.maximum(probabilities, 1 - probabilities)
            outcomes = outcomes[:, None]
            return _Derivatives(outcomes - probabilities, variances, max_residuals, variances, outcomes)
        exposures, events = np.zeros_like(predicted), np.zeros_like(predicted)
        for row, (outcome, time) in enumerate(rows[:, -2:]):
            index, fraction, is_event = self.follow_up.locate_time(time, has_event=outcome == 1)
            exposures[row, :index], exposures[row, index], events[row, index] = 1, fraction, is_event
        hazards = np.exp(predicted.clip(_MIN_LOG_HAZARD, _MAX_LOG_HAZARD))
        event_residuals = hazards / np.expm1(hazards)
        residuals = events * event_residuals - (exposures - events) * hazards
        return _Derivatives(
            residuals, exposures * hazards * event_residuals, hazards, hazards * event_residuals, events
        )

    def _compute_weights(self, inputs: Vector, derivatives: _Derivatives) -> Vector:
        """Return the weights at which each record fits its norm, whatever its outcome is."""
        if not self.max_records:
            return np.ones(len(inputs))
        squares, fourth_powers = (inputs**2).sum(axis=1), (inputs**4).sum(axis=1)
        residuals, variances = derivatives.max_residuals, derivatives.max_variances
        has_intervals, variance_sums = int(self.follow_up is not None), variances.sum(axis=1)
        score_bounds = (residuals**2).sum(axis=1) + has_intervals
        score_bounds += np.maximum(residuals.sum(axis=1), has_intervals) ** 2 * squares
        information_bounds = (variances**2).sum(axis=1) * (1 + squares)
        information_bounds += variance_sums**2 * (squares**2 + fourth_powers) / 2
        information_bounds += (variance_sums if self.outcome.categories else (residuals[:, 0] / _MAX_OUTCOME) ** 2) ** 2
        norms = np.sqrt(self.score_gain**2 * score_bounds + self.information_gain**2 * information_bounds)
        return np.asarray(np.minimum(1, _RECORD_NORM / norms))

    def compute_values(self, records: Records, declarations: Declarations = None) -> Vector:
        rows = _parse_records(read_cells(records, self.list_column_names(), declarations), self._list_terms())
        rows = rows[~np.isnan(rows).any(axis=1) & ((rows[:, -1] >= 0) | (self.follow_up is None))]
        inputs = np.hstack([term.compute_inputs(rows[:, index]) for index, term in enumerate(self.predictors)])
        intercepts, slopes = np.split(np.array(self.start, np.float64), [self._count_intercepts()])
        derivatives = self._compute_derivatives(intercepts + (inputs @ slopes)[:, None], rows)
        weights = self._compute_weights(inputs, derivatives)
        residuals, variances = weights[:, None] * derivatives.residuals, weights[:, None] * derivatives.variances
        score = self.score_gain * np.concatenate([residuals.sum(axis=0), residuals.sum(axis=1) @ inputs])
        residual_unit = _MAX_OUTCOME if self.max_records else 1
        information = [
            np.column_stack([variances.sum(axis=0), variances.T @ inputs]).ravel(),
            (inputs.T * variances.sum(axis=1) @ inputs)[np.triu_indices(len(slopes))],
            [weights @ variances.sum(axis=1) if self.outcome.categories else ((residuals / residual_unit) ** 2).sum()],
        ]
        values = np.concatenate([[len(rows)], score, self.information_gain * np.concatenate(information)])
        if not self.max_records:
            values = np.concatenate([values, np.outer(score, score)[np.triu_indices(len(score))], [min(len(rows), 1)]])
            moments = np.stack([inputs, inputs**2, abs(inputs)], axis=2).sum(axis=0)
            values = np.concatenate([values, moments.ravel(), [derivatives.outcomes.sum()]])
        return scale_values(values, len(rows), self.max_records)


@dataclass(frozen=True)
class Ranking:
    edges: Sequence[float]
    sums_ranks: bool = False
    earlier_rounds: Any = None
    max_records: int = 0

    def is_valid(self) -> bool:
        return bool(self.edges) and list(self.edges) == sorted(self.edges) and self.edges[0] > 0 and self.edges[-1] < 1

    def list_column_names(self) -> list[str]:
        return []

    def count_values(self) -> int:
        return 2 + len(self.edges) + (2 if self.sums_ranks else len(self.edges) + 1)

    def compute_values(self, record_count: int, means: Mapping[str, Any]) -> Vector:
        if record_count <= 0:
            return np.zeros(self.count_values())
        labels, probabilities = read_predictions(record_count, BINARY_CLASS_COUNT, means)
        bins, bin_count = np.searchsorted(self.edges, probabilities[:, 1]), len(self.edges) + 1
        negatives, positives = (np.bincount(bins[labels == label], minlength=bin_count) for label in (0, 1))
        rank_sum = positives @ (np.arange(bin_count) + 0.5) / bin_count
        counts = np.concatenate([negatives, [rank_sum, positives.sum() - rank_sum] if self.sums_ranks else positives])
        return scale_values([record_count, *(_RECORD_NORM * counts)], record_count, self.max_records)


class ScoreQuery(Protocol):
    @property
    def max_records(self) -> int: ...

    def is_valid(self) -> bool: ...

    def count_values(self) -> int: ...

    def compute_values(self, record_count: int, means: Mapping[str, Any]) -> Vector: ...


@dataclass(frozen=True)
class Subgroups:
    by: Grouping
    group_queries: Sequence[ScoreQuery]
    max_records: int = 0

    def is_valid(self) -> bool:
        shapes = {(query.is_valid(), query.max_records, query.count_values()) for query in self.group_queries}
        has_all_groups = self.by.is_valid() and len(self.group_queries) == self.by.count_groups()
        return has_all_groups and shapes == {(True, self.max_records, self.group_queries[0].count_values())}

    def list_column_names(self) -> list[str]:
        return [self.by.name]

    def count_values(self) -> int:
        return 1 + sum(query.count_values() for query in self.group_queries)

    def compute_values(
        self, record_count: int, means: Mapping[str, Any], records: Records, declarations: Declarations = None
    ) -> Vector:
        """The device counts in the group of its records. If those are in several, it counts in the last."""
        blocks = np.zeros((len(self.group_queries), self.group_queries[0].count_values()))
        if record_count <= 0:
            return np.zeros(self.count_values())
        groups = set(map(self.by.find_group, read_cells(records, [self.by.name], declarations)[self.by.name]))
        group = groups.pop() if len(groups) == 1 else self.by.find_group("")
        gain = _RECORD_NORM * max(record_count, self.max_records) if self.max_records else 1
        blocks[group] = gain * self.group_queries[group].compute_values(record_count, means)
        return scale_values([record_count, *blocks.ravel()], record_count, self.max_records)
