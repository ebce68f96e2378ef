"""The reduction of an app's data to the rows and columns that the terms permit."""

import itertools
from array import array
from collections.abc import Collection, Iterable, Mapping, Sequence, ValuesView
from datetime import date, time, timedelta
from enum import Enum
from numbers import Number
from pathlib import PurePath
from typing import Any
from uuid import UUID

import numpy as np
from numpy.lib.recfunctions import repack_fields

from fedfence.errors import InvalidDataError, MissingColumnError, TrainingCodeError
from fedfence.terms import Terms

# Neither these types nor their elements can name a column.
_SCALAR_TYPES = (float, int, str, type(None), date, time, timedelta, Number, Enum, PurePath, UUID)
_PLAIN_TYPES = (*_SCALAR_TYPES, bytes, bytearray, memoryview, array)
_PANDAS_SCALAR_NAMES = ("NAType", "Interval", "Period")


def add_criteria_columns(columns: Sequence[str], terms: Terms | None) -> tuple[str, ...]:
    """Return the columns that select_signed_data needs in order to return `columns`."""
    return tuple(dict.fromkeys([*columns, *(column for column, _, _ in (terms.criteria if terms else ()))]))


def select_signed_data(data: Any, columns: Sequence[str], terms: Terms, requested_names: Sequence[str]) -> Any:
    """Return the result of reduce_table, if it can be inspected at every depth and names only `columns`."""
    selected = reduce_table(data, columns, terms, requested_names)
    _check_columns(selected, columns)
    return selected


def reduce_table(data: Any, columns: Sequence[str], terms: Terms, requested_names: Sequence[str]) -> Any:
    """Return the eligible rows of `data` with only `columns`, in a container of the same kind where possible.

    `data` is the app's answer to a request for `requested_names`. If it names no columns, it counts as those.
    """
    if isinstance(data, list | tuple) and all(isinstance(record, Mapping) for record in data):
        records = [(record, _list_present_columns(record, columns, terms)) for record in data]
        return [{name: record[name] for name in names} for record, names in records if terms.meets_criteria(record)]
    if (names := _list_column_names(data, columns)) is None:
        if terms.criteria or (data is not None and tuple(requested_names) != tuple(columns)):
            raise TrainingCodeError(
                f"the data for {list(requested_names)} is a {type(data).__name__}, expected a DataFrame, a structured "
                f"array, a mapping or a list of mappings with the columns {list(add_criteria_columns(columns, terms))}"
            )
        return _select_rows(data, None)
    if hasattr(data, "iloc"):
        _check_index_names(data, [column for column in columns if column not in names])
    if not names:
        return data
    present = _list_present_columns(names, columns, terms)
    is_eligible = terms.match_records(data) if terms.criteria else None
    if isinstance(data, np.ndarray):
        # The view of some fields still has the bytes of the others.
        return _select_rows(repack_fields(data[present]), is_eligible)
    if hasattr(data, "iloc") and data.ndim == 2:
        return _select_rows(data[present], is_eligible)
    return {name: _select_rows(data[name], is_eligible) for name in present}


def check_index_alignment(data: Any, columns: Sequence[str], indexes: list[Any]) -> None:
    """Refuse pandas rows that would pair differently without their index, which select_signed_data drops.

    `indexes` has the distinct indexes of the round's earlier data, and gets those of `data`.
    """
    if getattr(data, "ndim", 0) == 1 and _list_column_names(data, columns) is not None:
        return
    for table in [data[column] for column in columns if column in data] if isinstance(data, Mapping) else [data]:
        if not hasattr(table, "iloc") or any(map(table.index.equals, indexes)):
            continue
        for other in indexes:
            shorter, longer = sorted([table.index, other], key=len)
            if not (longer.is_unique and shorter.equals(longer[: len(shorter)])) and set(shorter) & set(longer):
                raise InvalidDataError(
                    "two pandas indexes have a label at different positions, and training code gets no index: "
                    "align the tables or Series, or call reset_index(drop=True) if their rows are unrelated"
                )
        indexes.append(table.index)


def _check_index_names(table: Any, absent_columns: list[str]) -> None:
    for column in absent_columns:
        if column in table.index.names:
            raise TrainingCodeError(f"the signed column {column!r} is the index, expected a column: call reset_index()")


def _check_columns(data: Any, columns: Sequence[str]) -> None:
    """Refuse an unsigned column at any depth, because an arbitrary container cannot be rebuilt without it."""
    names = _list_column_names(data, columns)
    index_names = data.index.names if hasattr(data, "iloc") else ()
    for name in (*getattr(data, "_fields", ()), *(names or ()), *index_names):
        # A number or a date labels a row.
        if not (name is None or isinstance(name, Number | date | np.datetime64) or name in columns):
            raise TrainingCodeError(
                f"the data has a {type(data).__name__} with a column other than {list(columns)}: "
                "remove it, or return one flat DataFrame, structured array, mapping or list of mappings"
            )
    for element in _list_elements(data, names):
        if not isinstance(element, _PLAIN_TYPES):
            _check_columns(element, columns)


def _list_elements(data: Any, names: list[Any] | None) -> Iterable[Any]:
    """Return the elements of `data` that may name a column. Refuse every type that is not known to expose them all."""
    if isinstance(data, _PLAIN_TYPES) or type(data).__name__ in _PANDAS_SCALAR_NAMES:
        return ()
    if hasattr(data, "iloc") and data.ndim == 2:
        return (column for _, column in data.items())
    if names is not None:
        return (data[name] for name in names)
    if isinstance(dtype := getattr(data, "dtype", None), np.dtype):
        return np.asarray(data).flat if dtype.hasobject else ()
    if isinstance(data, Sequence | ValuesView | set | frozenset):
        return data
    # Arrow arrays and scalars, and Series with a dtype that NumPy lacks.
    for method in "to_pylist", "as_py", "to_list":
        if hasattr(data, method):
            return [getattr(data, method)()]
    # A tensor has only numbers, and may be on a GPU.
    if hasattr(data, "__dlpack__"):
        return ()
    if hasattr(data, "__array__") or hasattr(data, "__array_interface__"):
        return [np.asarray(data)]
    raise _build_type_error(data)


def _build_type_error(data: Any) -> TrainingCodeError:
    return TrainingCodeError(
        f"the data has a {type(data).__name__}, whose columns cannot be checked: "
        "return its values in a list, an array, a tensor, a DataFrame or a mapping by column"
    )


def _list_column_names(data: Any, columns: Sequence[str]) -> list[Any] | None:
    if isinstance(data, Mapping):
        return list(data)
    for owner, attribute in (getattr(data, "dtype", None), "names"), (data, "column_names"), (data, "columns"):
        if (names := getattr(owner, attribute, None)) is not None:
            return list(names)
    if not hasattr(data, "keys"):
        return None
    # A Series is a column, or else one record whose index has the names.
    keys = data.keys()
    return list(keys) if not hasattr(data, "iloc") or any(column in keys for column in columns) else None


def _list_present_columns(names: Collection[Any], columns: Sequence[str], terms: Terms) -> list[str]:
    """An app may lack some of `columns`, such as one that an amendment has added."""
    present = [column for column in columns if column in names]
    for column in add_criteria_columns(present or columns, terms):
        if column not in names:
            raise MissingColumnError(column)
    return present


def _select_rows(values: Any, is_eligible: list[bool] | None) -> Any:
    if is_eligible is not None:
        if not hasattr(values, "__len__"):
            raise _build_type_error(values)
        if len(values) != len(is_eligible):
            raise InvalidDataError(f"a column has {len(values)} values, and the criteria's have {len(is_eligible)}")
        is_array = hasattr(values, "ndim")
        values = values[np.array(is_eligible, bool)] if is_array else list(itertools.compress(values, is_eligible))
    # An index is a column that the terms do not list.
    return values.reset_index(drop=True) if hasattr(values, "iloc") else values
