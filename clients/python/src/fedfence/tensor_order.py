"""The order in which a Flower client expects a model's tensors.

Most safetensors writers sort tensors by dtype and name, so the file does not hold the order of a state_dict.
"""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np

from fedfence.errors import TrainingCodeError
from fedfence.model import ORDER_KEY, Model

_SUFFIX_RANKS = {"weight": -5, "bias": -4, "running_mean": -3, "running_var": -2, "num_batches_tracked": -1}
# An index of a Sequential, a ModuleList or save_model's list. Other numbers may descend, as in up2 and up1.
_INDEX_PATTERN = re.compile(r"(?:^parameter_|(?<![^.]))\d+(?![^.])")


def find_tensor_order(model: Model, client: Any) -> list[str]:
    """Use the order of save_model, else that of the client's PyTorch module, else the shapes of get_parameters."""
    if ORDER_KEY not in model.metadata:
        for module in [client, *getattr(client, "__dict__", {}).values()]:
            if hasattr(module, "named_parameters") and module.state_dict().keys() == model.tensors.keys():
                return list(module.state_dict())
        # Flower's base class returns an empty list.
        if hasattr(client, "get_parameters") and (parameters := client.get_parameters({})):
            return _match_shapes(model, [tuple(np.shape(array)) for array in parameters])
        _check_file_order(model)
    return list(model.tensors)


def _list_numbers(name: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"\d+", name)]


def _check_file_order(model: Model) -> None:
    """Refuse tensors of one shape that a writer may have sorted, because `fit` could swap them without an error."""
    names_by_layout: dict[Any, list[str]] = {}
    for name, tensor in model.tensors.items():
        names_by_layout.setdefault((tensor.shape, tensor.dtype), []).append(name)
    for names in names_by_layout.values():
        is_indexed = len({_INDEX_PATTERN.sub("0", name) for name in names}) == 1
        is_ascending = is_indexed and names == sorted(names, key=_list_numbers)
        if names == sorted(names) and not is_ascending and model.tensors[names[0]].size:
            raise TrainingCodeError(
                f"the tensors {names} have one shape, and the client has no get_parameters that shows their order: "
                "pass tensor_names to the Participant"
            )


def _match_shapes(model: Model, shapes: Sequence[tuple[int, ...]]) -> list[str]:
    """Layers of equal shapes are ordered by the indexes in their names. Any other choice is ambiguous."""
    layers: dict[str, list[str]] = {}
    for name in sorted(model.tensors, key=lambda name: _SUFFIX_RANKS.get(name.rpartition(".")[2], 0)):
        prefix, _, suffix = name.rpartition(".")
        layers.setdefault(prefix if suffix in _SUFFIX_RANKS else name, []).append(name)
    order: list[str] = []
    while layers:
        candidates = [
            layer
            for layer, names in layers.items()
            if [model.tensors[name].shape for name in names] == shapes[len(order) : len(order) + len(names)]
        ]
        if len({_INDEX_PATTERN.sub("0", layer) for layer in candidates}) != 1:
            raise TrainingCodeError(
                f"array {len(order)} of get_parameters matches the layers {candidates} of the model, expected one: "
                "pass tensor_names=list(model.state_dict()) to the Participant"
            )
        order += layers.pop(min(candidates, key=_list_numbers))
    return order
