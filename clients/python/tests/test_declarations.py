import base64
import collections
import hashlib
import json
import subprocess
from decimal import Decimal
from fractions import Fraction

import numpy as np
import pandas as pd
import pytest
from conftest import build_program

from fedfence import NotPermittedError, save_model
from fedfence.declarations import Declaration
from fedfence.errors import InvalidDataError
from fedfence.query import Column, Statistics
from fedfence.scope import Scope
from fedfence.terms import Terms

READINGS = [5.2, 5.7, 5.7, 6.4, np.nan]


def build_terms(comparison, value, declaration):
    scope = Scope("research", frozenset({"x"}), 0, "USD")
    return Terms(b"", scope, {"x": ("x",)}, (("x", comparison, value),), 1, None, {}, {"x": declaration})


def call_or_none(function, *arguments):
    try:
        return function(*arguments)
    except InvalidDataError:
        return None


@pytest.fixture(scope="module")
def generated_tables(tmp_path_factory):
    program = build_program("./test/generatedtables", tmp_path_factory.mktemp("generator"))
    return [json.loads(line) for line in subprocess.check_output([program]).splitlines()]


def test_generated_tables_are_read_as_in_go(generated_tables):
    counts = collections.Counter()
    for table in generated_tables:
        terms, amended = (Terms.parse_document(base64.b64decode(table[key])) for key in ("terms", "amended_terms"))
        assert terms.permits_terms(amended) == table["is_narrowing"], table["seed"]
        statistics = Statistics([Column(**column) for column in table["query"]["columns"]], 1)
        for row, is_eligible, values in zip(table["rows"], table["eligible"], table["statistics"], strict=True):
            context = table["seed"], row, terms.criteria, table["decimal_separator"], terms.declarations
            record = dict(zip("abc", row, strict=True))
            assert call_or_none(terms.meets_criteria, record, table["decimal_separator"]) == is_eligible, context
            actual = call_or_none(statistics.compute_values, {"a": row[:1]}, terms.declarations)
            assert (None if actual is None else list(actual)) == pytest.approx(values), (context, statistics)
            counts[is_eligible] += 1
    assert min(counts[result] for result in (True, False, None)) > 5000


def test_terms_with_an_unknown_part_are_refused(generated_tables):
    documents = (base64.b64decode(table["terms"]) for table in generated_tables)
    document = next(document for document in documents if b"number" in document)
    with pytest.raises(InvalidDataError, match="column type 'period'"):
        Terms.parse_document(document.replace(b"number", b"period"))
    with pytest.raises(InvalidDataError, match="extension 'future'"):
        Terms.parse_document(document[:-1] + b"\1\0\6future\0\0\0\0")


def check_readings(container):
    terms = build_terms("<", "5.7", Declaration("number"))
    assert len(terms.select_records({"x": container})["x"]) == 1
    for column in Column("x", 4.7, 6.7, bins=2), Column("x", categories=["5.2", "5.7", "6.4"]):
        compute_values = Statistics([column], 2).compute_values
        assert list(compute_values({"x": container}, terms.declarations)) == list(compute_values({"x": READINGS}))


@pytest.mark.parametrize(
    "dtype", ["float16", "float32", "float64", "Float32", "Float64", "Sparse[float32]", "object", "string", "category"]
)
def test_pandas_column_keeps_its_decimal_values(dtype):
    series = pd.Series(READINGS).astype(dtype)
    for container in series, series.array, series.to_frame():
        check_readings(container)
    frame = pd.DataFrame({"age": range(5), "x": series}).set_axis([7] * 5)
    assert list(build_terms(">=", "5.7", Declaration("number")).select_records(frame)["age"]) == [1, 2, 3]


def test_arrow_column_keeps_its_values():
    pyarrow = pytest.importorskip("pyarrow")
    check_readings(pd.Series(READINGS, dtype="float32[pyarrow]"))
    check_readings(pyarrow.array(READINGS, pyarrow.float32()))
    compute_values, answers = Statistics([Column("x", 0, 1)], 2).compute_values, [True, False, None]
    for container in pyarrow.array(answers), pd.Series(answers, dtype="bool[pyarrow]"):
        assert list(compute_values({"x": container})) == list(compute_values({"x": [1, 0, None]}))


def test_numpy_and_other_containers_keep_their_decimal_values():
    narrow = np.array(READINGS, np.float32)
    for container in (
        narrow,
        narrow.astype(">f4"),
        narrow[:, None],
        narrow.astype("S8"),
        narrow.astype("U8"),
        np.ma.masked_equal(np.nan_to_num(narrow), 0),
        pd.Index(narrow),
        pd.Categorical(narrow),
        [Decimal(str(value)) for value in READINGS],
        [*(Fraction(str(value)) for value in READINGS[:-1]), pd.NA],
    ):
        check_readings(container)
    assert (
        len(build_terms("<", "5.7", Declaration("number")).select_records(np.rec.fromarrays([narrow], names="x"))) == 1
    )


def test_widened_float32_is_refused_only_where_it_changes_the_result():
    frame = pd.DataFrame({"age": range(5), "x": np.array(READINGS, np.float32)})
    assert frame.apply(build_terms("<", "6", Declaration("number")).meets_criteria, axis=1).sum() == 3
    with pytest.raises(InvalidDataError, match=r"float32.*select_records"):
        frame.apply(build_terms("<", "5.7", Declaration("number")).meets_criteria, axis=1)


@pytest.mark.parametrize(
    ("container", "name"),
    [
        (pd.to_timedelta([5], unit="s"), "Timedelta"),
        (np.array([5], "timedelta64[ns]"), "timedelta64"),
        (np.array(["2024"], "datetime64[Y]"), "datetime64"),
        (pd.to_datetime(["2024-03-01"]), "Timestamp"),
        (pd.period_range("2024", periods=1, freq="Y"), "Period"),
        (pd.cut([5], [0, 10]), "Interval"),
        (np.array([5j]), "complex"),
        (pd.DataFrame([[1, 2]], columns=["x", "x"])["x"], "DataFrame"),
        (pd.MultiIndex.from_tuples([(1, 2)]), "tuple"),
        (np.array(5), "ndarray"),
        (pd.Series([5]).to_dict(), "dict"),
        ({5}, "set"),
        ("57", "str"),
    ],
)
def test_column_without_numbers_is_refused_by_name(container, name):
    with pytest.raises(InvalidDataError, match=f"column 'x'.* {name}"):
        Statistics([Column("x", 0, 10)], 2).compute_values({"x": container})
    with pytest.raises(InvalidDataError, match=name):
        build_terms("<", "7", Declaration("number")).select_records({"x": container})


@pytest.mark.parametrize(("cell", "code"), [(1882, "01882"), (345.1, "345.10"), (2.0**53, str(2**53 + 1))])
def test_parsed_number_is_not_taken_for_a_code_that_it_cannot_spell(cell, code):
    with pytest.raises(InvalidDataError, match="read the column as text"):
        build_terms("=", code, Declaration("text")).meets_criteria({"x": cell})


def test_terms_bind_the_hash_of_a_model_graph(generated_tables, tmp_path):
    document = next(d for table in generated_tables if b"number" in (d := base64.b64decode(table["terms"])))
    digest = hashlib.sha256(b"approved").digest()
    terms = Terms.parse_document(document[:-1] + b"\1\0\x0bmodel_graph\0\0\0\x30" + digest + bytes(16))
    assert terms.graph_hash == digest
    assert not terms.permits_terms(Terms.parse_document(document))
    save_model(tmp_path / "approved", [[1.0]], metadata={"fedfence.graph": "approved"})
    save_model(tmp_path / "other", [[1.0]], metadata={"fedfence.graph": "other"})
    terms.check_model_graph((tmp_path / "approved").read_bytes())
    with pytest.raises(NotPermittedError, match=digest.hex()):
        terms.check_model_graph((tmp_path / "other").read_bytes())


@pytest.mark.parametrize(("dtype", "code"), [("float16", "999.9"), ("float16", "-9999"), ("float32", "99999999")])
def test_rounded_missing_code_is_not_a_valid_number(dtype, code):
    declaration, column = Declaration("number", missing_codes=(code,)), np.array([5.2, float(code)], dtype)
    compute_values = Statistics([Column("x", 0, 10)], 2).compute_values
    for container in column, pd.Series(column), list(column):
        with pytest.raises(InvalidDataError, match=f"{dtype} .* code '{code}'"):
            build_terms("!=", "7", declaration).select_records({"x": container})
        with pytest.raises(InvalidDataError, match=f"column 'x'.*{dtype} .* code '{code}'"):
            compute_values({"x": container}, {"x": declaration})
    assert declaration.read_cell(column[0]) == ("valid", 5.2)
    assert Declaration("number", range=(0, 50), missing_codes=(code,)).read_cell(column[1])[1] is None
    assert Declaration("number", missing_codes=("999", "999.1")).read_cell(np.float16(999)) == ("missing", None)
