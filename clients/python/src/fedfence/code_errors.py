"""Checks of the training code's interface. They precede `fit`, in which the model and the records decide what fails."""

import inspect
from collections.abc import Callable
from typing import Any

from fedfence.errors import TrainingCodeError
from fedfence.flower_app import FlowerApp, is_client_app


def unwrap_client(client: Any) -> Any:
    """Return the NumPyClient inside a result of Flower's `to_client()`, a ClientApp's FlowerApp, or else `client`."""
    return FlowerApp(client) if is_client_app(client) else getattr(client, "numpy_client", client)


def has_method(client: Any, name: str) -> bool:
    """The methods of Flower's base classes do not count, because they only report 0 examples."""
    method = getattr(client, name, None)
    return callable(method) and getattr(method, "__qualname__", "") != f"NumPyClient.{name}"


def check_method(client: Any, name: str) -> None:
    expected = f"a method {name}(parameters, config), as in a subclass of Flower's NumPyClient"
    if not has_method(client, name):
        raise TrainingCodeError(f"{type(client).__name__} does not implement {name}: expected {expected}")
    check_signature(getattr(client, name), 2, f"{type(client).__name__}.{name}", expected)


def check_signature(function: Callable[..., Any], argument_count: int, name: str, expected: str) -> None:
    try:
        inspect.signature(function, follow_wrapped=False).bind(*range(argument_count))
    except TypeError as error:
        raise TrainingCodeError(f"{name} has other parameters: expected {expected}") from error
    except ValueError:
        pass  # An extension's function may have no signature.
