import json
import zlib
from unittest.mock import Mock

import numpy as np
import pytest
from conftest import TERMS, wait_until
from test_participant import build_participant, run_round

from fedfence import InvalidDataError, load_model
from fedfence.compact import compact_payload, parse_download
from fedfence.update import quantize_delta


def test_compact_payload_keeps_the_values_the_norm_bound_and_the_digits():
    parameter_count, block_count, digits = 2**16 + 5, 513, bytes(range(12))
    plain, exponent = quantize_delta(np.random.default_rng(1).standard_normal(parameter_count), 1, 0)
    payload = compact_payload(plain + digits, parameter_count, exponent)
    assert payload[block_count * 130 :] == digits
    blocks = np.frombuffer(payload, np.int8, block_count * 130).reshape(-1, 130)
    values = (blocks[:, :2].copy().view("<i2") * blocks[:, 2:]).ravel()[:parameter_count].astype(np.int64)
    assert values @ values <= 32767**2
    assert values @ np.frombuffer(plain, "<i2") > 0.999 * 32767**2


def test_update_of_a_rounded_download_is_applied_to_the_exact_version(cluster, patient):
    parent = np.full(2**16 + 5, 1 / 3, np.float32)
    delta = np.linspace(-1e-4, 1e-4, parent.size)
    study, downloads = cluster.create_study({"weight": parent}, schedule={"round_duration": "3s"}), []

    def fit_weights(parameters, _):
        downloads.extend(parameters)
        return [parameters[0] + delta], 1, {}

    patient.grant_consent(study)
    participant = build_participant(patient, study, fit_weights)
    wait_until(lambda: cluster.wait_for_round_end(study, run_round(participant).round)["state"] == "published")
    np.testing.assert_array_equal(downloads[0], parent.astype(np.float16).astype(np.float32), strict=True)
    published = load_model(cluster.download_version(study, 1)["file"])["weight"]
    np.testing.assert_allclose(published, parent + delta, rtol=0, atol=1e-6)


@pytest.mark.parametrize(("value", "size"), [(1, 2**14), (np.nan, 1000)])
def test_private_study_has_a_rounded_model_and_compact_updates_and_zeros(cluster, patient, monkeypatch, value, size):
    terms, parent = TERMS | {"privacy": {"epsilon": 4, "max_contributions": 2}}, np.linspace(-0.0127, 0.0127, size)
    study = cluster.create_study(
        {"weight": parent}, terms=terms, max_weight=1, cohort_size=20_000, schedule={"round_duration": "5s"}
    )
    patient.grant_consent(study)
    monkeypatch.setattr("fedfence.contributor.compact_payload", encoder := Mock(wraps=compact_payload))
    downloads = []

    def fit_weights(parameters, _):
        downloads.extend(parameters)
        return [parameters[0] + value], 1, {}

    run_round(build_participant(patient, study, fit_weights))
    encoder.assert_called()
    assert (downloads[0].dtype, np.unique(downloads[0]).size) == (np.float32, 255)
    np.testing.assert_allclose(downloads[0], parent, rtol=0, atol=5.001e-5)


def test_compressed_tensors_together_stay_within_the_model_size():
    data = zlib.compress(bytes(2**23))
    steps = json.dumps({name: {"step": 1, "shape": [2**23]} for name in "abc"})
    tensors = {
        name: {"dtype": "U8", "shape": [len(data)], "data_offsets": [index * len(data), (index + 1) * len(data)]}
        for index, name in enumerate("abc")
    }
    header = json.dumps(tensors | {"__metadata__": {"fedfence.download_steps": steps}}).encode()
    with pytest.raises(InvalidDataError, match="more than 16777216 values"):
        parse_download(len(header).to_bytes(8, "little") + header + 3 * data)
