"""One call of a Flower client on the data that a round's terms permit."""

import json
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
from numpy.typing import ArrayLike

from fedfence.code_errors import check_method, has_method
from fedfence.compact import parse_download
from fedfence.device_messages import Assignment
from fedfence.errors import InvalidDataError, NoExamplesError, TrainingCodeError, UnsupportedQueryError
from fedfence.flower_app import FlowerApp
from fedfence.inference import Records, Subgroups
from fedfence.model import TIES_KEY, Model, convert_tensor
from fedfence.query import Query, RecordQuery
from fedfence.standardization import parse_standardization
from fedfence.tensor_order import find_tensor_order
from fedfence.terms import Terms
from fedfence.update import build_narrow_placeholders, compute_delta, encode_delta, encode_digits, quantize_delta

Scalar = bool | bytes | float | int | str


class FitClient(Protocol):
    """Any object with the method `fit` of Flower's NumPyClient. For evaluation it needs `evaluate` too."""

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


def _parse_ties(model: Model) -> dict[str, str]:
    return dict(json.loads(model.metadata.get(TIES_KEY, "{}")))


def answer_query(
    query: Query,
    assignment: Assignment,
    records: Records,
    terms: Terms | None,
    prepare_call: Callable[[], "ClientCall"] | None,
    *,
    generator: np.random.Generator | None = None,
) -> Update:
    """Return the upload of a device's vector. `records` has the columns that the query names.

    Only a RecordQuery needs no `prepare_call`.
    """
    declarations, means = terms.declarations if terms else None, None
    if isinstance(query, RecordQuery):
        values = query.compute_values(records, declarations)
    else:
        assert prepare_call
        record_count, means = prepare_call().evaluate_model()
        if isinstance(query, Subgroups):
            values = query.compute_values(record_count, means, records, declarations)
        else:
            values = query.compute_values(record_count, means)
    payload = quantize_delta(values, 1, 0, generator)[0] if assignment.charge else encode_digits(values)
    return Update(payload, metrics=means)


@dataclass(frozen=True)
class ClientCall:
    """The arguments of `fit` or `evaluate` in one round."""

    client: FitClient
    assignment: Assignment
    model: Model
    tensor_names: Sequence[str]
    config: dict[str, Scalar]

    @classmethod
    def prepare_call(
        cls,
        client: FitClient,
        assignment: Assignment,
        config: dict[str, Scalar],
        tensor_names: Sequence[str] | None,
        *,
        keeps_file_order: bool,
        deadline: float,
    ) -> "ClientCall":
        model = parse_download(assignment.model)
        # A download may round the two differently.
        model.tensors.update({name: model.tensors[source] for name, source in _parse_ties(model).items()})
        names = tensor_names or (list(model.tensors) if keeps_file_order else find_tensor_order(model, client))
        if sorted(names) != sorted(model.tensors):
            raise TrainingCodeError(f"tensor_names is {names}, expected each of {list(model.tensors)} once")
        config = config | {
            "server_round": assignment.round,
            "parent_version": assignment.parent_version,
            "remaining_seconds": deadline - time.monotonic(),
            **parse_standardization(model.metadata),
        }
        if assignment.learning_rate:
            config["learning_rate"] = assignment.learning_rate
        return cls(client, assignment, model, names, config)

    def train_update(self, generator: np.random.Generator | None = None) -> Update:
        assignment, names = self.assignment, self.tensor_names
        placeholders = build_narrow_placeholders(self.model)
        parent = Model(self.model.tensors | placeholders, self.model.metadata)
        if (count := sum(tensor.size for tensor in parent.tensors.values())) != assignment.parameter_count:
            raise InvalidDataError(f"model has {count} parameters, expected {assignment.parameter_count}")
        trained, example_count, metrics = self._call_method("fit")
        if example_count <= 0:
            raise NoExamplesError(f"fit reported {example_count} examples")
        if not isinstance(trained, Mapping):
            if len(trained) != len(names):
                raise InvalidDataError(f"fit returned {len(trained)} arrays, expected {len(names)}")
            trained = dict(zip(names, trained, strict=True))
        delta = compute_delta(parent.tensors, {**trained, **placeholders})
        for name, source in _parse_ties(parent).items():
            if not np.array_equal(convert_tensor(name, trained[name]), convert_tensor(source, trained[source])):
                raise InvalidDataError(f"fit returned different {name!r} and {source!r}, which were saved as one array")
        payload, scale_exponent, norm_ratio = encode_delta(parent, delta, assignment, generator)
        weight = max(1, min(int(example_count), assignment.max_weight))
        return Update(payload, scale_exponent, weight, norm_ratio, metrics)

    def evaluate_model(self) -> tuple[int, dict[str, Any]]:
        if not has_method(self.client, "evaluate"):
            raise UnsupportedQueryError("round evaluates the model, and the client has no method evaluate")
        loss, example_count, metrics = self._call_method("evaluate")
        return int(example_count), {**metrics, "loss": loss}

    def _call_method(self, name: str) -> Sequence[Any]:
        check_method(self.client, name)
        arrays: Any = self._copy_arrays()
        if isinstance(self.client, FlowerApp):
            arrays = dict(zip(self.tensor_names, arrays, strict=True))
        result = getattr(self.client, name)(arrays, dict(self.config))
        if not isinstance(result, Sequence) or len(result) != 3:
            raise InvalidDataError(f"{name} must return 3 values: its result, the number of examples, and metrics")
        return result

    def _copy_arrays(self) -> list[Any]:
        # The copies allow fit to train in place. A float16 tensor is the rounded download of a float32 one.
        arrays = [self.model.tensors[name] for name in self.tensor_names]
        return [array.astype("f4" if array.dtype == "<f2" else array.dtype) for array in arrays]
