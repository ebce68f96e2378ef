"""One cell of a patient's records, for eligibility criteria and statistics. It is text, or a number that was parsed.

model/cells/testdata/vectors.json specifies the reading of text, for this module and for Go.
"""

import math
import numbers
import re
import unicodedata
from collections.abc import Sequence
from typing import Any

import numpy as np

from fedfence.containers import FormattedCell
from fedfence.errors import InvalidDataError

# Unicode's White_Space, as in Go. The default of str.strip also has U+001C to U+001F.
WHITE_SPACE = "\t\n\v\f\r \x85\xa0\u1680\u2028\u2029\u202f\u205f\u3000" + "".join(map(chr, range(0x2000, 0x200B)))
_MISSING_MARKERS = ("", "?", "na", "n/a", "#n/a", "nan", "null")
_UNKNOWN_PATTERN = re.compile(
    r"(?i)unk|unknown|missing|not (known|reported|recorded|available)|\.|--+|[\u2013\u2014]|#[a-z/0]+[!?]|err:[0-9]{3}"
)
_NUMBER_PATTERN = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")
_WHOLE_NUMBER_PATTERN = re.compile(r"(?!-?[1-9][0-9]{0,2},000$)(0|-?[1-9][0-9]*)(?:[.,]0+)?")
_SCIENTIFIC_PATTERN = re.compile(r"-?[0-9][.,][0-9]+[eE][+-][0-9]+")
_GROUPING_MARKS = "'\u2019 \u00a0\u1680\u2000-\u200a\u202f\u205f\u3000"
_GROUPED_NUMBERS = {
    decimal: re.compile(rf"[+-]?[1-9][0-9]{{0,2}}(?:([{other}{_GROUPING_MARKS}])[0-9]{{3}})+(?:[{decimal}][0-9]+)?")
    for decimal, other in ((".", ","), (",", "."))
}


def is_missing(cell: Any) -> bool:
    """Return whether `cell` is empty, a marker such as NA, None, NaN, or the NA or NaT of pandas."""
    if isinstance(cell, str):
        return cell.strip(WHITE_SPACE).lower() in _MISSING_MARKERS
    return str(cell) in ("None", "nan", "NaN", "<NA>", "NaT")


def is_unknown(cell: Any) -> bool:
    """Return whether `cell` is missing, a spreadsheet error, or a word such as UNK."""
    return is_missing(cell) or bool(_UNKNOWN_PATTERN.fullmatch(str(cell).strip(WHITE_SPACE)))


def has_digit(text: str) -> bool:
    return bool(re.search("[0-9]", text))


def normalize_value(cell: Any) -> str:
    text = unicodedata.normalize("NFC", str(cell)).strip(WHITE_SPACE).replace("\u2212", "-")
    return text.lower() if text.lower() in ("true", "false") else text


def _remove_grouping(text: str, decimal_separator: str) -> str:
    match = _GROUPED_NUMBERS[decimal_separator].fullmatch(text)
    return text.replace(match[1], "") if match else text


def parse_number(cell: Any, decimal_separator: str = ".") -> float | None:
    """Return None unless `cell` is a finite number, or the text of one, with or without thousands separators."""
    if isinstance(cell, bool | np.bool_):
        return float(cell)
    if isinstance(cell, FormattedCell) and cell.is_time:
        return None
    text = _remove_grouping(normalize_value(cell), decimal_separator)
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
    text, normalized = normalize_value(cell), [normalize_value(value) for value in values]
    is_number = text not in normalized if isinstance(cell, bool | np.bool_) else isinstance(cell, numbers.Real)
    if is_number and (number := parse_number(cell)) is not None:
        # Parsing has removed the leading and trailing zeros that distinguish codes.
        matches = [value for value in values if parse_number(value) == number]
        if isinstance(cell, int):  # A float does not distinguish long codes.
            matches = [value for value in matches if not value.isdecimal() or int(value) == cell]
        if len(matches) > 1:
            raise InvalidDataError(f"a number cannot distinguish the codes {matches}: read the column as text")
        return values.index(matches[0]) if matches else -1
    if text not in normalized and (match := _WHOLE_NUMBER_PATTERN.fullmatch(text)):
        text = match[1]
    if text not in normalized and parse_number(text) is None:
        text = _replace_decimal_comma(text)
    return normalized.index(text) if text in normalized else -1


def find_spelling(values: Sequence[str], cell: Any, decimal_separator: str) -> int:
    """Like `find_value`, for text that may also have thousands separators, or the format %e."""
    if isinstance(cell, str) and cell.strip(WHITE_SPACE) in values:
        return values.index(cell.strip(WHITE_SPACE))
    if not isinstance(cell, str) or (number := parse_number(cell, decimal_separator)) is None:
        return find_value(values, cell)
    if _SCIENTIFIC_PATTERN.fullmatch(text := normalize_value(cell)):
        return next((index for index, value in enumerate(values) if parse_number(value) == number), -1)
    return find_value(values, _remove_grouping(text, decimal_separator).replace(decimal_separator, "."))


def may_be_code(comparison: str, value: str) -> bool:
    """Return whether a criterion is != with a number, or = with one that is not a plain integer, such as 345.10."""
    is_integer = (match := _WHOLE_NUMBER_PATTERN.fullmatch(value)) and match[1] == value
    return (comparison == "!=" or (comparison == "=" and not is_integer)) and parse_number(value) is not None


def get_compared_value(comparison: str, value: str) -> str:
    """Return `value` without the double quotes that terms have around a code that a record must equal."""
    code = value[1:-1]
    return code if comparison == "=" and value == f'"{code}"' and parse_number(code) is not None else value
