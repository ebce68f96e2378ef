import csv
import io
from collections import deque
from datetime import date
from decimal import Decimal
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import TERMS
from test_participant import run_round
from test_query import run_query

from fedfence import InvalidDataError, MissingColumnError, Participant, TrainingCodeError
from fedfence.signed_data import check_index_alignment, select_signed_data

TABLE = {"age": [16, 18, 40], "pulse": [70, 71, 72], "hiv": [7777, 7777, 7777]}
FRAME = pd.DataFrame(TABLE)
VITALS_TERMS = TERMS | {"fields": {"vitals": ["pulse"]}}


@pytest.fixture(scope="module")
def adult_study(cluster):
    return cluster.create_study({"weights": [0.0]}, terms=VITALS_TERMS | {"eligibility": ["age >= 18"]})


@pytest.fixture(scope="module")
def vitals_study(cluster):
    return cluster.create_study({"weights": [0.0]}, terms=VITALS_TERMS)


def read_training_data(patient, study, **readers):
    received = []

    def build_client(data):
        received.append(data)
        return SimpleNamespace(fit=lambda parameters, _: (parameters, 1, {}))

    patient.grant_consent(study)
    run_round(Participant(patient, study, build_client, is_eligible=lambda _: True, **readers))
    return received[-1]


@pytest.mark.parametrize(
    "readers",
    [
        {"read_field": lambda _: TABLE},
        {"read_columns": lambda *_: TABLE},
        {"read_columns": lambda _, columns: {name: TABLE[name] for name in columns}},
    ],
)
def test_client_gets_only_eligible_rows_and_signed_columns(patient, adult_study, readers):
    assert read_training_data(patient, adult_study, **readers) == {"vitals": {"pulse": [71, 72]}}


def test_client_gets_only_signed_columns_without_criteria(patient, vitals_study):
    assert read_training_data(patient, vitals_study, read_field=lambda _: TABLE) == {"vitals": {"pulse": [70, 71, 72]}}


def test_unnamed_values_need_a_request_for_exactly_their_columns(patient, vitals_study, adult_study):
    assert read_training_data(patient, vitals_study, read_columns=lambda *_: [70]) == {"vitals": [70]}
    with pytest.raises(TrainingCodeError, match=r"with the columns \['pulse'\]"):
        read_training_data(patient, vitals_study, read_field=lambda _: FRAME.to_numpy())
    for values in [70], None:
        with pytest.raises(TrainingCodeError, match=r"with the columns \['pulse', 'age'\]"):
            read_training_data(patient, adult_study, read_columns=lambda *_, values=values: values)


def test_statistics_count_only_eligible_rows(cluster, patient):
    study = cluster.create_study({"weights": [0.0]}, terms=VITALS_TERMS | {"eligibility": ["age >= 18"]}, paused=True)
    patient.grant_consent(study)
    options = {"is_eligible": lambda _: True, "read_records": lambda columns: FRAME[columns]}
    participant = Participant(patient, study, pytest.fail, pytest.fail, **options)
    (column,) = run_query(cluster, study, participant, "statistics", "--column=pulse=0:100")["columns"]
    assert column["mean"]["value"] == pytest.approx(71.5)


@pytest.mark.parametrize(
    "table",
    [
        FRAME,
        FRAME.set_index("hiv"),
        FRAME.to_records(index=False),
        FRAME.to_dict("records"),
        dict(FRAME.set_index("hiv").items()),
        {name: np.array(values) for name, values in TABLE.items()},
        pa.table(TABLE),
    ],
)
def test_no_container_keeps_an_unsigned_value(adult_study, table):
    selected = select_signed_data(table, ["pulse"], adult_study.terms, ["vitals"])
    assert pd.DataFrame(selected).map(lambda cell: int(str(cell))).to_dict() == {"pulse": {0: 71, 1: 72}}
    if isinstance(selected, np.ndarray):
        assert selected.tobytes() == np.array([71, 72]).tobytes()


def test_one_record_keeps_only_its_signed_columns(vitals_study):
    assert select_signed_data(FRAME.iloc[0], ["pulse"], vitals_study.terms, ["pulse"]) == {"pulse": 70}


@pytest.mark.parametrize(
    ("table", "expected", "message"),
    [
        ({"pulse": [70]}, MissingColumnError, "age"),
        ([{"age": 20}], MissingColumnError, "pulse"),
        ({"pulse": [70], "age": [20, 30]}, InvalidDataError, "has 1 values"),
    ],
)
def test_table_whose_rows_cannot_be_checked_is_refused(adult_study, table, expected, message):
    with pytest.raises(expected, match=message):
        select_signed_data(table, ["pulse"], adult_study.terms, ["vitals"])


@pytest.mark.parametrize(
    "build_container",
    [
        lambda frame: (frame[:2], frame[2:]),
        lambda frame: list(frame.itertuples(index=False)),
        lambda frame: next(frame.itertuples(index=False)),
        lambda frame: deque(frame.to_dict("records")),
        lambda frame: np.array(frame.to_dict("records")),
        lambda frame: frame.to_dict("index").values(),
        lambda frame: pa.array(frame.to_dict("records")),
        lambda frame: [frame.set_index(frame.columns[-1], drop=False).pulse],
    ],
)
def test_container_of_tables_or_records_is_refused_with_an_unsigned_column(vitals_study, build_container):
    with pytest.raises(TrainingCodeError, match="a column other than"):
        select_signed_data(build_container(FRAME), ["pulse"], vitals_study.terms, ["pulse"])
    signed = build_container(FRAME[["pulse"]])
    assert select_signed_data(signed, ["pulse"], vitals_study.terms, ["pulse"]) is signed


@pytest.mark.parametrize(
    "table",
    [
        {"pulse": FRAME},
        {"pulse": {0: TABLE}},
        [{"pulse": TABLE}],
        ([{"pulse": TABLE}],),
        pd.DataFrame({"pulse": FRAME.to_dict("records")}),
        pa.table({"pulse": FRAME.to_dict("records")}),
        np.zeros(1, [("pulse", [("hiv", int)])]),
    ],
)
def test_unsigned_column_under_a_signed_one_is_refused(vitals_study, table):
    with pytest.raises(TrainingCodeError, match="a column other than"):
        select_signed_data(table, ["pulse"], vitals_study.terms, ["pulse"])


@pytest.mark.parametrize(
    "values",
    [
        csv.DictReader(io.StringIO(FRAME.to_csv())),
        pd.read_csv(io.StringIO(FRAME.to_csv()), chunksize=1),
        (record for record in FRAME.to_dict("records")),
        SimpleNamespace(**TABLE),
        TABLE.items(),
        TABLE.copy,
    ],
)
def test_type_that_cannot_be_inspected_is_refused(vitals_study, adult_study, values):
    message = f"a {type(values).__name__}, whose columns cannot be checked: return"
    for data in values, [values], {"pulse": values}:
        with pytest.raises(TrainingCodeError, match=message):
            select_signed_data(data, ["pulse"], vitals_study.terms, ["pulse"])
    with pytest.raises(TrainingCodeError, match=message):
        select_signed_data({"age": [20] * 3, "pulse": [values] * 3}, ["pulse"], adult_study.terms, ["pulse"])


@pytest.mark.parametrize(
    "values",
    [
        [None, True, 1j, Decimal(1), "a", b"a", date(2027, 1, 8), np.float32(1), pd.NA, pd.NaT],
        (np.zeros((2, 2)), np.array(None), range(3)),
        SimpleNamespace(__dlpack__=pytest.fail),
        FRAME.pulse.to_dict(),
        [{np.datetime64("2027-01-08"): 60}],
        [pd.cut(FRAME.pulse, 2), pd.Series(["a", None]), pd.Series([1, None], dtype="Int64")],
        [pa.array([[1], None]), pa.scalar(1), pa.table({"pulse": [1]})],
    ],
)
def test_scalars_arrays_and_tensors_pass_unchanged(vitals_study, values):
    assert select_signed_data({"pulse": values}, ["pulse"], vitals_study.terms, ["pulse"])["pulse"] is values


def test_signed_column_in_the_index_is_refused(vitals_study):
    with pytest.raises(TrainingCodeError, match="'age' is the index"):
        select_signed_data(FRAME.set_index("age"), ["age", "pulse"], vitals_study.terms, ["vitals"])


def test_series_in_different_orders_are_not_trained_on(patient, adult_study):
    with pytest.raises(InvalidDataError, match="different positions"):
        read_training_data(patient, adult_study, read_field=lambda _: {"age": FRAME.age, "pulse": FRAME.pulse[::-1]})


def test_tables_of_two_fields_must_pair_by_position_or_share_no_label():
    indexes = []
    for table in FRAME, FRAME.copy(), FRAME[:2], FRAME.set_index("age"):
        check_index_alignment(table, ["pulse"], indexes)
    with pytest.raises(InvalidDataError, match="different positions"):
        check_index_alignment(FRAME[1:], ["pulse"], indexes)
