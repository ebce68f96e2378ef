from types import SimpleNamespace

import numpy as np
import pytest

from fedfence.model import Model
from fedfence.training import ClientCall


# The counts are those of TestOnlyAModelWithExcessValuesHasNarrowConstants in Go.
@pytest.mark.parametrize(
    ("data_type", "value_count", "coordinate_count"),
    [(bool, 2**24 - 8, 2**24 - 8), (np.int8, 17_000_001, 4_250_001), (np.int16, 17_000_000, 8_500_000)],
)
def test_weight_follows_the_coordinates_of_a_constant(data_type, value_count, coordinate_count):
    tensors = {"frozen": np.ones(value_count, data_type), "weight": np.zeros(1, np.float32)}
    assignment = SimpleNamespace(
        parameter_count=coordinate_count + 1,
        clip_norm=1,
        has_clipping_indicator=False,
        charge=0,
        max_scale_exponent=0,
        max_weight=1,
    )

    def fit(parameters, _):
        np.testing.assert_array_equal(parameters[0], tensors["frozen"], strict=True)
        return [np.zeros_like(parameters[0]), parameters[1] + 1], 1, {}

    model = Model(tensors, {"fedfence.kinds": '{"frozen": "constant"}'})
    update = ClientCall(SimpleNamespace(fit=fit), assignment, model, list(tensors), {}).train_update()
    values = np.frombuffer(update.payload, "<i2")
    assert not values[:coordinate_count].any()
    assert values[coordinate_count:].tolist() == [32767]
