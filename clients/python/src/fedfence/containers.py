"""The conversion of NumPy's and pandas' containers and scalars to plain cells. What has no exact one is refused."""

import math
import numbers
from collections.abc import Iterable, Mapping, Set, Sized
from enum import Enum, Flag
from typing import Any

import numpy as np

from fedfence.errors import InvalidDataError

Cell = str | bool | int | float | None


class FormattedCell(str):
    """The text of an object such as a Decimal or a date. Any number in it has a decimal point."""

    type_name: str
    is_time: bool
    """A year such as 2024 only resembles a number."""


class NarrowFloat(float):
    """The number that a float16 or a float32 prints as. Other numbers round to the same one."""

    dtype_name: str


def convert_cell(cell: Any) -> Cell:
    """Return None for a missing value, and for a float32 the number that it prints as."""
    cell = _unwrap_cell(cell)
    if isinstance(cell, FormattedCell | NarrowFloat):
        return cell
    if isinstance(cell, str):
        return str(cell)
    if isinstance(cell, bool | np.bool_):
        return bool(cell)
    if str(cell) in ("None", "nan", "NaN", "<NA>", "NaT"):
        return None
    if isinstance(cell, numbers.Real) and not isinstance(cell, np.timedelta64 | Enum):
        if isinstance(cell, numbers.Integral):
            return int(cell)
        number = float(np.format_float_scientific(cell) if isinstance(cell, np.floating) else cell)
        if isinstance(cell, np.float16 | np.float32):
            number = NarrowFloat(number)
            number.dtype_name = cell.dtype.name
        return number if math.isfinite(number) else None
    format_cell: object = type(cell).__str__
    # Unless its class defines __str__, as date does, the text of an object is only a repr.
    if isinstance(cell, Sized | complex | np.complexfloating) or format_cell is object.__str__:
        raise InvalidDataError(f"a cell is a {type(cell).__name__}, expected one number or text")
    text = FormattedCell(cell)
    text.type_name, text.is_time = type(cell).__name__, isinstance(cell, np.datetime64) or hasattr(cell, "year")
    return text


def _unwrap_cell(cell: Any) -> Any:
    """Return the value in an array, a tensor, a sequence, an Enum member or bytes, and a scalar unchanged."""
    if isinstance(cell, list | tuple):
        if len(cell) != 1:
            raise InvalidDataError(f"a cell is a {type(cell).__name__} of {len(cell)} elements, expected one value")
        return _unwrap_cell(cell[0])
    if hasattr(cell, "as_py"):  # A scalar of Apache Arrow.
        narrow_type = {"halffloat": np.float16, "float": np.float32}.get(str(cell.type))
        return narrow_type(cell.as_py()) if narrow_type and cell.is_valid else _unwrap_cell(cell.as_py())
    if hasattr(cell, "__array__") and not isinstance(cell, np.generic):
        if (array := np.asarray(cell)).size != 1:
            raise InvalidDataError(f"a cell is a {type(cell).__name__} of shape {array.shape}, expected one value")
        return None if isinstance(cell, np.ma.MaskedArray) and np.ma.is_masked(cell) else _unwrap_cell(array.flat[0])
    if isinstance(cell, Enum):
        return _unwrap_member(cell)
    if isinstance(cell, bytes | bytearray):
        try:
            return cell.decode()
        except UnicodeDecodeError:
            raise InvalidDataError("a cell has bytes that are not UTF-8: decode the column") from None
    return cell


def _unwrap_member(member: Enum) -> Any:
    if type(member).__str__ not in (Enum.__str__, Flag.__str__):
        return str(member)
    if isinstance(member, numbers.Real) or isinstance(member.value, str):
        return member.value
    # The value may be an arbitrary number from enum.auto.
    raise InvalidDataError(f"a cell is a member of the Enum {type(member).__name__}: pass its name or its value")


def read_column(table: Any, name: str) -> list[Cell]:
    """Return the cells of one column of a mapping, a DataFrame or a structured array."""
    try:
        container = table[name]
    except (IndexError, KeyError, TypeError, ValueError):
        raise InvalidDataError(f"the {type(table).__name__} of records has no column {name!r}") from None
    try:
        return [convert_cell(cell) for cell in _list_elements(container)]
    except InvalidDataError as error:
        raise InvalidDataError(f"column {name!r}: {error}") from None


def _list_elements(container: Any) -> Iterable[Any]:
    if hasattr(container, "__array__") and not isinstance(container, Iterable):
        container = np.asarray(container)
    shape = tuple(getattr(container, "shape", (0,)))
    if not shape or math.prod(shape[1:]) != 1:
        raise InvalidDataError(f"a {type(container).__name__} of shape {shape} is not one value per record")
    if isinstance(container, str | bytes | bytearray | Mapping | Set) or not isinstance(container, Iterable):
        raise InvalidDataError(f"a {type(container).__name__} is not one value per record")
    if hasattr(container, "iloc") and len(shape) > 1:
        container = container.iloc[:, 0]  # Iterating over a DataFrame would yield its column name.
    # pandas widens a float32 to float when it iterates.
    dtype = getattr(container, "dtype", None)
    dtype = getattr(getattr(dtype, "categories", None), "dtype", dtype)
    scalar_type = getattr(getattr(dtype, "numpy_dtype", dtype), "type", None)
    if scalar_type in (np.float16, np.float32):
        return (scalar_type(cell) if isinstance(cell, float) else cell for cell in container)
    return list(container)


def find_narrow_value(cell: Cell) -> Cell:
    """Return 5.7 for 5.699999809265137, which is a float32 5.7 that was widened, and any other cell unchanged."""
    if isinstance(cell, float) and not cell.is_integer():
        with np.errstate(over="ignore"):
            for narrow in (np.float16(cell), np.float32(cell)):
                if float(narrow) == cell:
                    return convert_cell(narrow)
    return cell
