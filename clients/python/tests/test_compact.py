from unittest.mock import Mock

import numpy as np
import pytest
from conftest import TERMS, wait_until
from test_participant import build_participant, run_round

from fedfence import load_model
from fedfence.compact import compact_payload
from fedfence.update import quantize_delta


@pytest.mark.parametrize(("is_private", "block_count", "max_error"), [(False, 513, 0.02), (True, 257, 0.25)])
def test_compact_payload_keeps_the_values_the_norm_bound_and_the_digits(is_private, block_count, max_error):
    parameter_count, digits = 2**16 + 5, bytes(range(12))
    plain, exponent = quantize_delta(np.random.default_rng(1).standard_normal(parameter_count), 1, 0)
    payload = compact_payload(plain + digits, parameter_count, exponent, is_private=is_private)
    assert payload[block_count * 130 :] == digits
    blocks = np.frombuffer(payload, np.int8, block_count * 130).reshape(-1, 130)
    factors = np.hstack([blocks[:, 2:] << 4 >> 4, blocks[:, 2:] >> 4]) if is_private else blocks[:, 2:]
    values = (blocks[:, :2].copy().view("<i2") * factors).ravel()[:parameter_count].astype(np.int64)
    assert 0.98 * 32767**2 < values @ values <= 32767**2
    assert np.linalg.norm(values - np.frombuffer(plain, "<i2")) < max_error * 32767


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


@pytest.mark.parametrize("value", [1, np.nan])
def test_private_study_accepts_a_compact_update_and_compact_zeros(cluster, patient, monkeypatch, value):
    terms = TERMS | {"privacy": {"epsilon": 4, "max_contributions": 2}}
    study = cluster.create_study(
        {"weight": np.zeros(2**16)}, terms=terms, max_weight=1, cohort_size=20_000, schedule={"round_duration": "5s"}
    )
    patient.grant_consent(study)
    monkeypatch.setattr("fedfence.participant.compact_payload", encoder := Mock(wraps=compact_payload))
    run_round(build_participant(patient, study, lambda parameters, _: ([parameters[0] + value], 1, {})))
    encoder.assert_called()
