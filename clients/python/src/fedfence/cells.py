"""One cell of a patient's records, for eligibility criteria and statistics. It is text, or a number that was parsed.

model/cells/testdata/vectors.json specifies the reading of text, for this module and for Go.
"""

import math
import numbers
import operator
import re
import unicodedata
from collections.abc import Sequence, Sized
from enum import Enum, Flag
from typing import Any

import numpy as np

from fedfence.errors import InvalidDataError

_MISSING_MARKERS = ("", "?", "na", "n/a", "#n/a", "nan", "null")
_UNKNOWN_PATTERN = re.compile(
    r"(?i)unk|unknown|missing|not (known|reported|recorded|available)|\.|--+|[\u2013\u2014]|#[a-z/0]+[!?]|err:[0-9]{3}"
)
# The letter case of these words, unlike that of the genotypes AA and Aa, has no meaning.
_ANSWERS = ("yes", "no", "có", "không")
_NUMBER_PATTERN = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")
_WHOLE_NUMBER_PATTERN = re.compile(r"(?!-?[1-9][0-9]{0,2},000$)(0|-?[1-9][0-9]*)(?:[.,]0+)?")
_SCIENTIFIC_PATTERN = re.compile(r"-?[0-9][.,][0-9]+[eE][+-][0-9]+")
_GROUPING_MARKS = "'\u2019 \u00a0\u1680\u2000-\u200a\u202f\u205f\u3000"
_GROUPED_NUMBERS = {
    decimal: re.compile(rf"[+-]?[1-9][0-9]{{0,2}}(?:([{other}{_GROUPING_MARKS}])[0-9]{{3}})+(?:[{decimal}][0-9]+)?")
    for decimal, other in ((".", ","), (",", "."))
}
_ORDERINGS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


def unwrap_cell(cell: Any) -> Any:
    """Return the value in an array, a tensor, a sequence, an Enum member or bytes, and a scalar unchanged."""
    if isinstance(cell, list | tuple):
        if len(cell) != 1:
            raise InvalidDataError(f"a cell has {len(cell)} elements, expected one value")
        return unwrap_cell(cell[0])
    if hasattr(cell, "__array__") and not isinstance(cell, np.generic):
        if (array := np.asarray(cell)).size != 1:
            raise InvalidDataError(f"a cell has the shape {array.shape}, expected one value")
        return None if np.ma.is_masked(cell) else unwrap_cell(array.flat[0])
    if isinstance(cell, Enum):
        return _unwrap_member(cell)
    if isinstance(cell, bytes | bytearray):
        try:
            return cell.decode()
        except UnicodeDecodeError:
            raise InvalidDataError("a cell has bytes that are not UTF-8: decode the column") from None
    if not _is_scalar(cell):
        raise InvalidDataError(f"a cell is a {type(cell).__name__}, expected one value")
    return cell


def _is_scalar(cell: Any) -> bool:
    """Return whether str(cell) is the value. Unless its class defines `__str__`, as date does, that is only a repr."""
    if isinstance(cell, str | numbers.Number):
        return True
    format_cell: object = type(cell).__str__
    return not isinstance(cell, Sized) and (format_cell is not object.__str__ or is_missing(cell))


def _unwrap_member(member: Enum) -> Any:
    if type(member).__str__ not in (Enum.__str__, Flag.__str__):
        return member
    if isinstance(member, numbers.Real) or isinstance(member.value, str):
        return member.value
    # The value may be an arbitrary number from enum.auto.
    raise InvalidDataError(f"a cell is a member of the Enum {type(member).__name__}: pass its name or its value")


def is_missing(cell: Any) -> bool:
    """Return whether `cell` is empty, a marker such as NA, None, NaN, or the NA or NaT of pandas."""
    if isinstance(cell, str):
        return cell.strip().lower() in _MISSING_MARKERS
    return str(cell) in ("None", "nan", "NaN", "<NA>", "NaT")


def _normalize_value(cell: Any) -> str:
    text = unicodedata.normalize("NFC", str(cell)).strip().replace("\u2212", "-")
    return text.lower() if text.lower() in ("true", "false") else text


def _remove_grouping(text: str, decimal_separator: str) -> str:
    match = _GROUPED_NUMBERS[decimal_separator].fullmatch(text)
    return text.replace(match[1], "") if match else text


def parse_number(cell: Any, decimal_separator: str = ".") -> float | None:
    """Return None unless `cell` is a finite number, or the text of one, with or without thousands separators."""
    if isinstance(cell, bool | np.bool_):
        return float(cell)
    text = _remove_grouping(_normalize_value(cell), decimal_separator)
    if decimal_separator != "." and "." in text:
        return None
    text = text.replace(decimal_separator, ".")
    return float(text) if _NUMBER_PATTERN.fullmatch(text) and math.isfinite(float(text)) else None


def _replace_decimal_comma(text: str) -> str:
    return text if parse_number(text, ",") is None else text.replace(",", ".")


def find_value(values: Sequence[str], cell: Any) -> int:
    """Return the index of the value that `cell` has, or -1. Text is compared exactly, but 1.0 may be 1, and 0,5 0.5."""
    if not isinstance(cell, str) and is_missing(cell):
        return -1
    text, normalized = _normalize_value(cell), [_normalize_value(value) for value in values]
    is_number = text not in normalized if isinstance(cell, bool | np.bool_) else isinstance(cell, numbers.Real)
    if is_number and (number := parse_number(cell)) is not None:
        # Parsing has removed the leading and trailing zeros that distinguish codes.
        matches = [value for value in values if parse_number(value) == number]
        if len(matches) > 1:
            raise InvalidDataError(f"a number cannot distinguish the codes {matches}: read the column as text")
        return values.index(matches[0]) if matches else -1
    if text not in normalized and (match := _WHOLE_NUMBER_PATTERN.fullmatch(text)):
        text = match[1]
    if text not in normalized and parse_number(text) is None:
        text = _replace_decimal_comma(text)
    return normalized.index(text) if text in normalized else -1


def may_be_code(comparison: str, value: str) -> bool:
    """Return whether a criterion is != with a number, or = with one that is not a plain integer, such as 345.10."""
    is_integer = (match := _WHOLE_NUMBER_PATTERN.fullmatch(value)) and match[1] == value
    return (comparison == "!=" or (comparison == "=" and not is_integer)) and parse_number(value) is not None


def get_compared_value(comparison: str, value: str) -> str:
    """Return `value` without the double quotes that terms have around a code that a record must equal."""
    code = value[1:-1]
    return code if comparison == "=" and value == f'"{code}"' and parse_number(code) is not None else value


def meets_criterion(
    cell: Any, comparison: str, value: str, decimal_separator: str = ".", *, is_numeric: bool = False
) -> bool:
    """An unknown cell meets no criterion, unless it is `value` itself. Only numbers are ordered.

    With `is_numeric`, a value such as 2.5 equals the cell 2.50. That applies unless the terms declare codes.
    """
    if not isinstance(cell := unwrap_cell(cell), str):
        decimal_separator = "."
    number = parse_number(cell, decimal_separator)
    if comparison in _ORDERINGS:
        if number is None and any(parse_number(cell, separator) is not None for separator in _GROUPED_NUMBERS):
            raise InvalidDataError(f"a number does not have the decimal_separator {decimal_separator!r}")
        if number is None and isinstance(cell, str) and re.search("[0-9]", cell):
            raise InvalidDataError(f"a cell compared with {comparison} {value} has digits but is not a number")
        return number is not None and bool(_ORDERINGS[comparison](number, float(value)))
    if is_numeric and may_be_code(comparison, value) and number == parse_number(value):
        return comparison == "="
    value = get_compared_value(comparison, value)
    # No code has the format %e.
    if number is not None and number == parse_number(value) and _SCIENTIFIC_PATTERN.fullmatch(_normalize_value(cell)):
        return comparison == "="
    if isinstance(cell, str) and _WHOLE_NUMBER_PATTERN.fullmatch(value):
        cell = _remove_grouping(_normalize_value(cell), decimal_separator)
    spellings = [cell, _replace_decimal_comma(cell)] if decimal_separator == "," else [cell]
    if any(find_value([value], spelling) == 0 for spelling in spellings):
        return comparison == "="
    if _normalize_value(cell).lower() == _normalize_value(value).lower() in _ANSWERS:
        return False
    return comparison == "!=" and not (is_missing(cell) or _UNKNOWN_PATTERN.fullmatch(_normalize_value(cell)))
