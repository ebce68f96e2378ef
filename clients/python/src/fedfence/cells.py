"""Comparisons of the values in a patient's records, for eligibility criteria and statistics."""

import math
import operator
import re
from typing import Any

_NUMBER_PATTERN = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")
_ORDERINGS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


def is_missing(cell: Any) -> bool:
    """Return whether `cell` is empty text, None, NaN, or the NA or NaT of pandas."""
    return not cell if isinstance(cell, str) else str(cell) in ("None", "nan", "NaN", "<NA>", "NaT")


def parse_number(cell: Any) -> float | None:
    """Return None unless `cell` is a finite number, or the text of one with a decimal point."""
    text = str(cell)
    return float(text) if _NUMBER_PATTERN.fullmatch(text) and math.isfinite(float(text)) else None


def are_cells_equal(cell: Any, constant: str) -> bool:
    """Compare two numbers by value, true and false in any case, and any other text exactly."""
    if (number := parse_number(cell)) is not None:
        return number == parse_number(constant)
    return str(cell).lower() == constant.lower() if constant.lower() in ("true", "false") else str(cell) == constant


def meets_criterion(cell: Any, comparison: str, constant: str) -> bool:
    """A missing value meets no criterion."""
    if comparison in ("=", "!="):
        return not is_missing(cell) and are_cells_equal(cell, constant) == (comparison == "=")
    number = parse_number(cell)
    return number is not None and bool(_ORDERINGS[comparison](number, float(constant)))
