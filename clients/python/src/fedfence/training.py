"""One call of a Flower client on the data that a round's terms permit."""

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from numpy.typing import ArrayLike

from fedfence.device import Selection
from fedfence.errors import InvalidDataError, NoExamplesError
from fedfence.model import parse_model
from fedfence.tensor_order import find_tensor_order
from fedfence.update import compute_delta, quantize_delta, separate_statistics

Scalar = bool | bytes | float | int | str


class FitClient(Protocol):
    """Any object with the method `fit` of Flower's NumPyClient."""

    def fit(
        self, parameters: list[Any], config: dict[str, Scalar], /
    ) -> tuple[Sequence[ArrayLike] | Mapping[str, ArrayLike], int, Any]:
        """Return the trained parameters, the number of examples, and metrics, which stay on the device."""


@dataclass(frozen=True)
class Update:
    payload: bytes
    scale_exponent: int = 0
    weight: int = 1
    norm_ratio: float = 0.0
    metrics: Any = None


def train_update(
    client: FitClient,
    selection: Selection,
    config: dict[str, Scalar],
    tensor_names: Sequence[str] | None,
    *,
    keeps_file_order: bool,
) -> Update:
    assignment = selection.assignment
    model = parse_model(assignment.model)
    if (parameter_count := sum(tensor.size for tensor in model.tensors.values())) != assignment.parameter_count:
        raise InvalidDataError(f"model has {parameter_count} parameters, expected {assignment.parameter_count}")
    names = tensor_names or (list(model.tensors) if keeps_file_order else find_tensor_order(model, client))
    if sorted(names) != sorted(model.tensors):
        raise InvalidDataError(f"tensor_names is {names}, expected each of {list(model.tensors)} once")
    config = config | {
        "server_round": assignment.round,
        "parent_version": assignment.parent_version,
        "remaining_seconds": selection.compute_training_deadline() - time.monotonic(),
    }
    # The copies allow fit to train in place. A float16 tensor is the rounded download of a float32 one.
    arrays = [model.tensors[name] for name in names]
    arrays = [array.astype("f4" if array.dtype == "<f2" else array.dtype) for array in arrays]
    trained, example_count, metrics = client.fit(arrays, config)
    if example_count <= 0:
        raise NoExamplesError(f"fit reported {example_count} examples")
    if not isinstance(trained, Mapping):
        if len(trained) != len(names):
            raise InvalidDataError(f"fit returned {len(trained)} arrays, expected {len(names)}")
        trained = dict(zip(names, trained, strict=True))
    delta = compute_delta(model.tensors, trained)
    vector, digits, norm = separate_statistics(model, delta, assignment.clip_norm, is_private=assignment.charge > 0)
    payload, scale_exponent = quantize_delta(vector, assignment.clip_norm, assignment.max_scale_exponent)
    weight = max(1, min(int(example_count), assignment.max_weight))
    return Update(payload + digits, scale_exponent, weight, norm / assignment.clip_norm, metrics)
