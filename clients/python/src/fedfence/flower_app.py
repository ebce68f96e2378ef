"""Flower's Message API, behind the methods of a NumPyClient."""

import importlib
from collections.abc import Mapping
from typing import Any

from fedfence.errors import InvalidDataError, TrainingCodeError

_EXAMPLE_COUNT_KEY = "num-examples"


def is_client_app(client: Any) -> bool:
    return any(base.__name__ == "ClientApp" for base in type(client).__mro__)


class FlowerApp:
    """A Flower ClientApp with the Context of one device. Its `state` lasts as long as this object.

    The app gets the records "arrays" and "config", as from Flower's strategies.
    """

    def __init__(
        self, app: Any, *, node_config: Mapping[str, Any] | None = None, run_config: Mapping[str, Any] | None = None
    ) -> None:
        # Flower has no public way to list them, and a call of an absent one would cost a private study's budget.
        function_names = getattr(app, "_registered_funcs", {})
        if "train.default" not in function_names:
            raise TrainingCodeError(
                f"{type(app).__name__} has no function under @app.train(): for a client_fn, pass its NumPyClient"
            )
        self._app, self._flower = app, importlib.import_module("flwr.app")
        self._context = self._flower.Context(
            run_id=0,
            node_id=0,
            node_config=dict(node_config or {}),
            state=self._flower.RecordDict(),
            run_config=dict(run_config or {}),
        )
        if "evaluate.default" in function_names:
            self.evaluate = self._evaluate_model

    def fit(self, tensors: Any, config: dict[str, Any], /) -> tuple[Any, int, dict[str, Any]]:
        """Unlike that of a NumPyClient, it takes the tensors by name."""
        content, example_count, metrics = self._send_message("train", tensors, config)
        if len(records := list(content.array_records.values())) != 1:
            raise InvalidDataError(f"reply to train has {len(records)} ArrayRecords, expected 1")
        trained = {name: array.numpy() for name, array in records[0].items()}
        # An ArrayRecord from a list has the indexes as its names.
        is_list = trained.keys() != tensors.keys() and list(trained) == [str(index) for index in range(len(trained))]
        return list(trained.values()) if is_list else trained, example_count, metrics

    def _evaluate_model(self, tensors: Any, config: dict[str, Any], /) -> tuple[float, int, dict[str, Any]]:
        _, example_count, metrics = self._send_message("evaluate", tensors, config)
        return metrics.get("loss", metrics.get("eval_loss", float("nan"))), example_count, metrics

    def _send_message(
        self, message_type: str, tensors: Mapping[str, Any], config: dict[str, Any]
    ) -> tuple[Any, int, dict[str, Any]]:
        flower = self._flower
        records = {
            "arrays": flower.ArrayRecord({name: flower.Array(tensor) for name, tensor in tensors.items()}),
            "config": flower.ConfigRecord(config | {"server-round": config["server_round"]}),
        }
        message = flower.Message(flower.RecordDict(records), dst_node_id=0, message_type=message_type)
        reply = self._app(message, self._context)
        if reply.has_error():
            raise InvalidDataError(f"reply to {message_type} is an error: {reply.error.reason}")
        metrics = {name: value for record in reply.content.metric_records.values() for name, value in record.items()}
        if _EXAMPLE_COUNT_KEY not in metrics:
            raise InvalidDataError(f"reply to {message_type} has no MetricRecord with {_EXAMPLE_COUNT_KEY!r}")
        return reply.content, metrics.pop(_EXAMPLE_COUNT_KEY), metrics
