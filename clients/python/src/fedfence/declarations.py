"""What the terms declare about a column, and the reading of its cells. It agrees with the Go package model/cells."""

import datetime
import operator
import re
import unicodedata
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Any, Literal

import numpy as np

from fedfence.cells import WHITE_SPACE, find_spelling, find_value, has_digit, is_unknown, normalize_value, parse_number
from fedfence.containers import Cell, FormattedCell, NarrowFloat, convert_cell, find_narrow_value
from fedfence.errors import InvalidDataError

COLUMN_TYPES = ("number", "category", "text", "date")
NO_VALUE = "∅"
State = Literal["valid", "missing", "implausible", "undeclared"]

_COMPARISONS = {
    "=": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_ANSWERS = (("no", "n", "false", "không"), ("yes", "y", "true", "có"))
_NEGATIVE_CODES = ("-999999", "-99999", "-9999.9", "-9999", "-999.99", "-999.9", "-999", "-99.99", "-99.9", "-99")
_POSITIVE_CODES = ("999", "999.9", "999.99", "9999", "9999.9", "99999", "999999")
_DECORATION_PATTERN = re.compile("</?[a-z]+>|&[a-z]+;|[\ufe00-\ufe0f\"'„*_]")
_DECORATION_CATEGORIES = ("Zs", "Zl", "Zp", "Cc", "Cf", "Pi", "Pf")
# A stage such as IIb, or a blood group such as AB, is no word that its first letter abbreviates.
_LETTER_CODE_PATTERN = re.compile("[ivx]+[abc]?|[abcgt]{2}")
_DATE_PATTERN = re.compile(
    r"([0-9]{4}-[0-9]{2}-[0-9]{2})"
    r"(?:[T ][0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]+)?)? ?(?:Z|[+-][0-9]{2}(?::?[0-9]{2})?)?)?"
)
_MAX_FLOAT32 = float(np.finfo(np.float32).max)
_MAX_EXACT_INTEGER = 2**53


@dataclass(frozen=True)
class Declaration:
    """What the cells of one column mean."""

    type: str
    """number, category, text or date."""
    unit: str = ""
    values: tuple[str, ...] = ()
    range: tuple[float, float] | None = None
    """The plausible numbers."""
    missing_codes: tuple[str, ...] = ()
    decimal_separator: str = ""
    """That of CSV files."""
    has_exact_name: bool = False

    @cached_property
    def _missing_numbers(self) -> set[float | None]:
        return {_parse_either_number(code, ".") for code in self.missing_codes}

    def read_cell(self, cell: Any, decimal_separator: str = ".") -> tuple[State, float | str | None]:
        """Return the state of `cell` and, if it is valid, its number or text. A malformed number is an error."""
        if (cell := convert_cell(cell)) is None:
            return "missing", None
        state, value = self._read_value(cell, _select_separator(cell, decimal_separator))
        if state == "valid" and isinstance(cell, NarrowFloat):
            self._check_rounded_codes(cell)
        return state, value

    def _check_rounded_codes(self, cell: NarrowFloat) -> None:
        if (code := _round_codes((*self.missing_codes, *self.values), cell.dtype_name).get(cell)) is not None:
            raise InvalidDataError(
                f"a {cell.dtype_name} cannot distinguish a valid cell from the code {code!r}: "
                "read the column as float64 or as text"
            )

    def _read_value(self, cell: Cell, decimal_separator: str) -> tuple[State, float | str | None]:
        if self.type == "number" and (number := _parse_either_number(cell, decimal_separator)) is not None:
            if number in self._missing_numbers:
                return "missing", None
            if parse_number(cell, decimal_separator) is None:
                raise InvalidDataError(f"a number does not have the decimal_separator {decimal_separator!r}")
            is_plausible = abs(number) <= _MAX_FLOAT32 and (not self.range or self.range[0] <= number <= self.range[1])
            return ("valid", number) if is_plausible else ("implausible", None)
        if (index := find_spelling(self.values, cell, decimal_separator)) >= 0:
            return "valid", self.values[index]
        if is_unknown(cell) or find_spelling(self.missing_codes, cell, decimal_separator) >= 0:
            return "missing", None
        if self.type == "date":
            return "valid", _read_date(cell)
        if self.type == "text":
            return "valid", normalize_value(cell)
        if self.type == "number" and has_digit(str(cell)):
            raise build_number_error(cell)
        return "undeclared", None

    def compare_cell(self, cell: Any, comparison: str, constant: str, decimal_separator: str = ".") -> bool | None:
        """Return None for a cell that is not valid, or that may be another spelling of `constant`."""
        cell = convert_cell(cell)
        result = self._compare_value(cell, comparison, constant, _select_separator(cell, decimal_separator))
        narrow = find_narrow_value(cell)
        if narrow != cell and self._compare_value(narrow, comparison, constant, ".") != result:
            raise InvalidDataError(
                "a float32 or float16 was widened to float64, which changes its comparison: "
                "call Terms.select_records on the original table, or round the column"
            )
        return result

    def _compare_value(self, cell: Cell, comparison: str, constant: str, decimal_separator: str) -> bool | None:
        if (value := self.read_cell(cell, decimal_separator)[1]) is None:
            return None
        if self.type == "date":
            return bool(_COMPARISONS[comparison](value, constant))
        if not isinstance(value, str) or comparison not in ("=", "!="):
            if (number := parse_number(value)) is None:
                return None
            limit = parse_number(constant)
            return comparison == "!=" if limit is None else bool(_COMPARISONS[comparison](number, limit))
        if self.type == "category":
            return (normalize_value(value) == normalize_value(constant)) == (comparison == "=")
        if find_spelling([constant], cell, decimal_separator) == 0:
            _check_code_is_preserved(cell, constant)
            return comparison == "="
        return None if _may_be_same_value(value, constant, decimal_separator) else comparison == "!="

    def check_spelling(self, cell: Any, comparison: str, constant: str, decimal_separator: str = ".") -> None:
        """Refuse a `cell` for which `compare_cell` is None, if it may spell a value that meets the comparison."""
        matching = _list_matching_spellings(self, comparison, constant)
        if not matching or self.read_cell(cell, decimal_separator)[0] == "missing":
            return
        spelling = _Spelling.parse_text(str(convert_cell(cell)))
        if value := next((value for value in matching if spelling.may_equal(value, comparison)), None):
            raise InvalidDataError(
                f"a cell may be another spelling of {value.text!r}: write it that way, "
                "or if they differ, list both as the column's values under terms.columns"
            )

    def clear_missing_cell(self, cell: Cell) -> Cell:
        """Return None for a missing or implausible cell. In text, a word such as UNK may be a statistic's category."""
        state = self.read_cell(cell)[0]
        is_missing = state == "missing" and (self.type != "text" or not is_unknown(cell))
        return None if is_missing or state == "implausible" else cell

    def includes_cells(self, other: "Declaration") -> bool:
        """Return whether `other` gives cells the same meaning, and accepts no others."""
        get_meaning = operator.attrgetter("type", "unit", "decimal_separator", "has_exact_name")
        (lowest, highest), (other_lowest, other_highest) = (d.range or (-np.inf, np.inf) for d in (self, other))
        return (
            get_meaning(self) == get_meaning(other)
            and lowest <= other_lowest
            and other_highest <= highest
            and set(other.values) <= set(self.values)
            and set(self.missing_codes) <= set(other.missing_codes)
        )


def _read_date(cell: Cell) -> str:
    """Return the date as it is written, which for a timestamp is the local one."""
    if match := _DATE_PATTERN.fullmatch(str(cell).strip(WHITE_SPACE)):
        with suppress(ValueError):
            return datetime.date.fromisoformat(match[1]).isoformat()
    raise InvalidDataError("a cell is neither a date in the form 2024-03-31 nor a declared missing value")


def build_number_error(cell: Cell) -> InvalidDataError:
    type_name = getattr(cell, "type_name", type(cell).__name__)
    return InvalidDataError(f"a cell is a {type_name} that is neither a number nor a declared missing value")


@lru_cache(maxsize=1024)
def _round_codes(codes: tuple[str, ...], dtype_name: str) -> dict[Cell, str]:
    """Return the codes that a cast to `dtype_name` changes, by the number that they become."""
    numbers = {code: number for code in codes if (number := _parse_either_number(code, ".")) is not None}
    with np.errstate(over="ignore"):
        rounded = {code: convert_cell(np.dtype(dtype_name).type(number)) for code, number in numbers.items()}
    return {number: code for code, number in rounded.items() if number != numbers[code]}


def _select_separator(cell: Cell, decimal_separator: str) -> str:
    return decimal_separator if isinstance(cell, str) and not isinstance(cell, FormattedCell) else "."


def _parse_either_number(cell: Cell, preferred_separator: str) -> float | None:
    number = parse_number(cell, preferred_separator)
    return parse_number(cell, ".,".replace(preferred_separator, "")) if number is None else number


def _check_code_is_preserved(cell: Cell, code: str) -> None:
    if isinstance(cell, str | bool) or cell is None:
        return
    text = str(cell) if isinstance(cell, int) else np.format_float_positional(cell, trim="-")
    if find_value([text], code) != 0 or (isinstance(cell, float) and abs(cell) >= _MAX_EXACT_INTEGER):
        raise InvalidDataError(f"a {type(cell).__name__} cannot spell the code {code!r}: read the column as text")


def _fold_spelling(text: str) -> str:
    text = _DECORATION_PATTERN.sub("", unicodedata.normalize("NFKC", text).casefold())
    return "".join(c for c in text if unicodedata.category(c) not in _DECORATION_CATEGORIES).strip(".")


def _may_be_same_value(text: str, constant: str, decimal_separator: str) -> bool:
    folded, folded_constant = _fold_spelling(text), _fold_spelling(constant)
    if folded in (folded_constant, "", "-"):
        return True
    if is_unknown(constant) or constant == NO_VALUE:
        return False
    if (number := _parse_either_number(text, decimal_separator)) is not None:
        return not has_digit(constant) or parse_number(constant) == number
    if has_digit(text) or has_digit(constant):
        return not has_digit(text) and _parse_either_number(constant, ".") is not None
    return _is_initial(folded, folded_constant)


def _is_initial(first: str, second: str) -> bool:
    """Return whether one of two folded values is a letter that abbreviates the other."""
    letter, word = sorted((first, second), key=len)
    return len(letter) == 1 and word.startswith(letter) and not _LETTER_CODE_PATTERN.fullmatch(word)


@dataclass(frozen=True)
class _Spelling:
    text: str
    folded: str
    is_number: bool
    has_digit: bool
    # The index in _ANSWERS. It is also set for the numbers 0 and 1.
    truth: int | None

    @classmethod
    def parse_text(cls, text: str) -> "_Spelling":
        folded, number = _fold_spelling(normalize_value(text)), _parse_either_number(text, ".")
        truth = next((index for index, answers in enumerate(_ANSWERS) if folded in answers or number == index), None)
        return cls(text, folded, number is not None, has_digit(text), truth)

    def may_equal(self, other: "_Spelling", comparison: str) -> bool:
        """Return False for two numbers, because codes such as 01882 and 1882 are distinct.

        Under "=", only the letter case or the spelling of yes or no may differ, so m and mg are distinct too.
        """
        if not self.folded or not other.folded or (self.is_number and other.is_number):
            return False
        is_same_answer = self.truth is not None and self.truth == other.truth
        if comparison == "=":
            return is_same_answer or normalize_value(self.text).lower() == normalize_value(other.text).lower()
        if is_same_answer or self.folded == other.folded:
            return True
        return not self.has_digit and not other.has_digit and _is_initial(self.folded, other.folded)


@lru_cache(maxsize=1024)
def _list_matching_spellings(declaration: Declaration, comparison: str, constant: str) -> tuple[_Spelling, ...]:
    if declaration.type == "text" and comparison == "=":
        return (_Spelling.parse_text(constant),)
    values = (value for value in declaration.values if declaration.compare_cell(value, comparison, constant))
    return tuple(map(_Spelling.parse_text, values))


@lru_cache(maxsize=1024)
def imply_declaration(comparison: str, constant: str, *, is_numeric: bool) -> Declaration:
    """Return the meaning of a criterion in terms of format 1. It must never change."""
    if comparison == "=" and is_unknown(constant):
        return Declaration("category", values=(constant,))
    codes: tuple[str, ...] = ()
    if (number := parse_number(constant)) is not None:
        codes = tuple(code for code in _NEGATIVE_CODES if float(code) < 2 * number)
        codes += tuple(code for code in _POSITIVE_CODES if float(code) > 2 * number)
    if is_numeric or comparison not in ("=", "!="):
        return Declaration("number", missing_codes=codes)
    for answers, opposites in _ANSWERS, _ANSWERS[::-1]:
        if normalize_value(constant).lower() in answers:
            spellings = [spell(opposite) for opposite in opposites for spell in (str.lower, str.upper, str.capitalize)]
            return Declaration("category", values=tuple(sorted(set(map(normalize_value, [constant, *spellings])))))
    return Declaration("text", missing_codes=codes)
