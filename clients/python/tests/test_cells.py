import collections
import enum
import json
from datetime import date
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from test_participant import ArrayWrapper

from fedfence.cells import find_value, is_missing, normalize_value, parse_number
from fedfence.errors import InvalidDataError
from fedfence.query import Column, Evaluation, Statistics
from fedfence.scope import Scope
from fedfence.terms import Terms

VECTORS = json.loads((Path(__file__).parents[3] / "model/cells/testdata/vectors.json").read_bytes())


def build_terms(*criteria):
    return Terms(b"", Scope("research", frozenset({"x"}), 0, "USD"), {}, criteria, 1, None, {})


def meets_criterion(cell, comparison, value, decimal_separator="."):
    return build_terms(("x", comparison, value)).meets_criteria({"x": cell}, decimal_separator)


def test_cells_are_read_as_in_go():
    assert {cell: is_missing(cell) for cell in VECTORS["missing"]} == VECTORS["missing"]
    for vector in VECTORS["numbers"]:
        cell = vector["cell"]
        assert {"cell": cell, "with_point": parse_number(cell), "with_comma": parse_number(cell, ",")} == vector
    for vector in VECTORS["categories"]:
        assert {cell: find_value(vector["values"], cell) for cell in vector["indexes"]} == vector["indexes"]
    for vector in VECTORS["comparisons"]:
        marker = [("x", "!=", "∅")] * (parse_number(vector["value"]) is not None)
        terms = build_terms(("x", vector["operator"], vector["value"]), *marker)
        cells = vector["matching"] + vector["other"]
        assert [cell for cell in cells if terms.meets_criteria({"x": cell}, vector["separator"])] == vector["matching"]


@pytest.mark.parametrize("vector", VECTORS["spellings"])
def test_other_spelling_of_a_matching_value_is_refused_as_in_go(vector):
    for cell in vector["refused"]:
        with pytest.raises(InvalidDataError, match="another spelling"):
            meets_criterion(cell, vector["operator"], vector["value"])
    assert not any(meets_criterion(cell, vector["operator"], vector["value"]) for cell in vector["excluded"])


def test_statistics_count_codes_exactly():
    column = Column("dx", categories=["01882", "1882", "345.1", "345.10"])
    cells = ["01882"] * 2 + ["1882"] * 6 + ["345.1"] + ["345.10"] * 3 + ["NA", None, "V10"]
    assert column.sum_cells(cells, 0) == [2, 1, 2, 6, 1, 3]
    with pytest.raises(InvalidDataError, match="read the column as text"):
        column.sum_cells([345.1], 0)


def test_parsed_numbers_are_compared_by_value():
    assert meets_criterion(np.float32(2.5), "=", "2.50", ",")
    assert meets_criterion(1.125, "<", "2", ",")
    assert meets_criterion(True, "=", "TRUE")
    assert not meets_criterion(None, "=", "None")
    with pytest.raises(InvalidDataError, match="decimal_separator"):
        meets_criterion("0,5", "<", "2")


@pytest.mark.parametrize(("cell", "value"), [("2.50", "2.5"), ("01882", "1882")])
def test_signed_exclusion_selects_no_other_spelling_of_its_number(cell, value):
    scope, criterion = Scope("research", frozenset({"dose"}), 0, "USD"), ("dose", "!=", value)
    numeric = Terms(b"", scope, {}, (criterion,), 1, None, {})
    exact = Terms(b"", scope, {}, (criterion, ("dose", "!=", "∅")), 1, None, {})
    assert not numeric.meets_criteria({"dose": cell})
    assert all(exact.meets_criteria({"dose": other}) for other in (7, "A1"))
    assert not any(exact.meets_criteria({"dose": other}) for other in (cell, value))
    assert not numeric.permits_terms(exact)
    assert not exact.permits_terms(numeric)


def test_boolean_is_a_number_or_its_own_category():
    assert [parse_number(cell) for cell in (True, False, np.True_, None)] == [1, 0, 1, None]
    for cell in (True, np.True_):
        assert find_value(["false", "true"], cell) == find_value(["0", "1"], cell) == 1
        assert meets_criterion(cell, ">", "0")


@pytest.mark.parametrize("cell", ["55 y", ">89"])
def test_number_with_a_unit_is_an_error_and_not_ineligible(cell):
    with pytest.raises(InvalidDataError):
        meets_criterion(cell, ">=", "40")


@pytest.mark.parametrize(
    ("code", "other_code"), [("345.10", "345.1"), ("345.1", "345.10"), ("01882", "1882"), ("1882", "01882")]
)
def test_quoted_code_is_compared_exactly(code, other_code):
    terms = Terms(b"", Scope("research", frozenset({"dx"}), 0, "USD"), {}, (("dx", "=", f'"{code}"'),), 1, None, {})
    assert terms.meets_criteria({"dx": code})
    assert not terms.meets_criteria({"dx": other_code})


def test_statistics_count_no_number_as_missing():
    def compute_values(*cells):
        return list(Statistics([Column("x", 0, 10_000)], 2).compute_values({"x": cells}))

    actual = compute_values(ArrayWrapper(70.0), np.array([80.5]), ArrayWrapper(np.nan), np.ma.masked)
    assert actual == compute_values(70, 80.5, None, "UNK")
    for cell in "80,5", "≥22.3", "High", ArrayWrapper([1, 2]):
        with pytest.raises(InvalidDataError):
            compute_values(cell)


def test_probabilities_of_the_second_class_may_be_one_column():
    def compute_values(probabilities):
        evaluation = Evaluation([], 2, ["no", "yes"], [0.5])
        return list(evaluation.compute_values(2, {"labels": [[0], [1]], "probabilities": probabilities}))

    assert compute_values([[0.25], [0.75]]) == compute_values([[0.75, 0.25], [0.25, 0.75]])


TextAnswer = enum.Enum("TextAnswer", {"YES": "yes", "EMPTY": ""}, type=str)
PlainAnswer = enum.Enum("PlainAnswer", {"YES": "yes"})


@pytest.mark.parametrize(
    "cell",
    [b"yes", bytearray(b"yes "), np.bytes_(b"yes"), np.array([b"yes"]), TextAnswer.YES, PlainAnswer.YES, ("yes",)],
)
def test_wrapped_text_is_compared_by_value(cell):
    assert meets_criterion(cell, "=", "yes")
    assert not meets_criterion(cell, "!=", "yes")
    statistics = Statistics([Column("x", categories=["yes", "no"])], 2)
    assert list(statistics.compute_values({"x": [cell]})) == list(statistics.compute_values({"x": ["yes"]}))


def test_wrapped_numbers_and_missing_values_keep_their_meaning():
    assert meets_criterion(enum.Enum("Stage", {"SECOND": 2}, type=int).SECOND, ">", "1")
    assert meets_criterion(b"0,5", "<", "1", ",")
    assert not any(meets_criterion(cell, "!=", "yes") for cell in (b"", b"NA", TextAnswer.EMPTY, [None]))


@pytest.mark.parametrize("cell", [b"c\xf3", enum.Enum("Answer", ["yes"]).yes, ["yes", "no"], {"yes"}, {"a": "yes"}])
def test_cell_without_one_value_is_an_error_and_not_eligible(cell):
    with pytest.raises(InvalidDataError, match="a cell"):
        meets_criterion(cell, "!=", "yes")


@pytest.mark.parametrize(
    "cell",
    [
        enum.Flag("Answer", ["yes"]).yes,
        memoryview(b"yes"),
        collections.deque(["yes"]),
        np.rec.fromrecords([("yes",)])[0],
        np.rec.fromrecords([("yes",)]),
        SimpleNamespace(value="yes"),
    ],
)
def test_cell_that_is_no_scalar_is_an_error_and_not_eligible(cell):
    with pytest.raises(InvalidDataError, match="a cell"):
        meets_criterion(cell, "!=", "yes")


def test_element_of_an_object_array_is_unwrapped():
    array = np.empty(1, object)
    array[0] = ["yes"]
    assert not meets_criterion(array, "!=", "yes")


@pytest.mark.parametrize(
    ("cell", "value"),
    [(date(2027, 1, 2), "2027-01-02"), (np.datetime64("2027-01-02"), "2027-01-02"), (Decimal(2), "2"), (np.True_, "1")],
)
def test_scalar_is_compared_by_its_text(cell, value):
    assert meets_criterion(cell, "=", value)


def test_only_unicode_white_space_surrounds_a_value():
    assert normalize_value("\u3000\x85 Female\u2009\r\n") == "Female"
    assert normalize_value("\x1cFemale") == "\x1cFemale"
    assert not is_missing("\x1f")
