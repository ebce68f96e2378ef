import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from conftest import TERMS, wait_until

import fedfence
from fedfence.inference import Ranking, Subgroups
from fedfence.query import parse_query

VECTORS = (Path(__file__).parents[3] / "model/query/testdata/vectors.jsonl").read_text().splitlines()
RECORDS = {
    "event": [1, 0, 0, 1, None, 1, 0],
    "time": np.array([1.5, 0.25, 2.5, 9, 1, -1, 2]),
    "age": ["70", "41.5", "300", "55", "60", "62", "NA"],
    "site": ["b", "a", "c", "a", "a", "b", ""],
    "sex": ["M"] * 7,
}
MEANS = {"loss": 0.7, "labels": [1, 0, 1], "probabilities": [0.8, 0.5, 0.1]}


@pytest.mark.parametrize("line", VECTORS, ids=range(len(VECTORS)))
def test_vector_equals_that_of_the_go_library(line):
    vector = json.loads(line)
    query = parse_query(vector["kind"], json.dumps(vector["definition"]), len(vector["values"]))
    arguments = {Subgroups: (3, MEANS, RECORDS), Ranking: (3, MEANS)}.get(type(query), (RECORDS,))
    assert query.compute_values(*arguments).tolist() == pytest.approx(vector["values"], rel=1e-8, abs=1e-12)
    empty = {name: [] for name in RECORDS}
    arguments = {Subgroups: (0, {}, empty), Ranking: (0, {})}.get(type(query), (empty,))
    assert query.compute_values(*arguments).tolist() == [0] * len(vector["values"])
    with pytest.raises(fedfence.UnsupportedQueryError):
        parse_query(vector["kind"], json.dumps(vector["definition"] | {"later_key": 1}), len(vector["values"]))


def test_researcher_gets_coefficients_and_subgroups_from_a_python_device(cluster, patient):
    study = cluster.create_study({"weights": [0.0]}, terms=TERMS | {"fields": ["x", "y"]}, paused=True)
    patient.grant_consent(study)
    records = {"x": [1, 2, 3, 4], "y": [1, 3, 2, 6]}
    client = SimpleNamespace(evaluate=lambda *_: (0.25, 4, {}))
    participant = fedfence.Participant(patient, study, lambda _: client, lambda _: None, read_records=lambda _: records)
    connection = {"cluster": cluster.cluster_file.parent, "executable": cluster.binary}

    def try_query(name, **options):
        with ThreadPoolExecutor() as executor:
            result = executor.submit(fedfence.run_query, study.id, name, **connection, **options)
            while not result.done():
                with suppress(fedfence.UnavailableError, fedfence.RefusalError):
                    participant.run_round(timeout_seconds=1)
        return None if "was aborted" in str(result.exception()) else result.result()

    assert try_query("coefficients", outcome="y=0:10", column=["x=0:5"], dry_run=True)["margins"][2]["margin"] > 0
    assert fedfence.list_results(study.id, **connection) == []
    with pytest.raises(fedfence.FedfenceError, match=r'^query names the column "z", which the terms do not list'):
        try_query("evaluate", by="z=a,b")
    slope = wait_until(lambda: try_query("coefficients", outcome="y=0:10", column="x=0:5"))["fit"]["coefficients"][1]
    assert (slope["value"], slope["standard_error"]) == pytest.approx((1.4, (4.2 / 2 / 5) ** 0.5))
    groups = wait_until(lambda: try_query("evaluate", by="x<5"))["groups"]
    assert [(group["name"], group["record_count"]["value"]) for group in groups] == [("x < 5", 4), ("x >= 5", 0)]
    assert [result["kind"] for result in fedfence.list_results(study.id, **connection)] == [
        "coefficients/2",
        "evaluation/4",
    ]
