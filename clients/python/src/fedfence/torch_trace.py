"""Tracing with torch.fx, including what a plain trace omits: augmented assignments, and both kinds of mode."""

import operator
from itertools import zip_longest
from typing import Any

import torch
from torch import fx, nn

from fedfence.errors import InvalidDataError

ASSIGNMENT_OPERATORS = (operator.iadd, operator.isub, operator.imul, operator.itruediv)
# In a node's meta, it is False for an operation under torch.no_grad.
GRADIENT_MODE_KEY = "is_grad_enabled"


class _Proxy(fx.Proxy):
    """fx.Proxy records `x += y` as `x = x + y`, which leaves the aliases of x unchanged."""

    def __iadd__(self, other: Any) -> fx.Proxy:
        return self.tracer.create_proxy("call_function", operator.iadd, (self, other), {})

    def __isub__(self, other: Any) -> fx.Proxy:
        return self.tracer.create_proxy("call_function", operator.isub, (self, other), {})

    def __imul__(self, other: Any) -> fx.Proxy:
        return self.tracer.create_proxy("call_function", operator.imul, (self, other), {})

    def __itruediv__(self, other: Any) -> fx.Proxy:
        return self.tracer.create_proxy("call_function", operator.itruediv, (self, other), {})


class _Tracer(fx.Tracer):
    def proxy(self, node: fx.Node) -> fx.Proxy:
        node.meta[GRADIENT_MODE_KEY] = torch.is_grad_enabled()
        return _Proxy(node, self)


def trace_module(module: nn.Module) -> fx.GraphModule:
    """Return the trace of `module` in the training mode, and leave it in that mode."""
    try:
        with torch.enable_grad():
            evaluated, traced = (fx.GraphModule(module, _Tracer().trace(module.train(mode))) for mode in (False, True))
    except (fx.proxy.TraceError, TypeError, RuntimeError) as error:
        raise InvalidDataError(f"forward of {type(module).__name__} cannot be traced with torch.fx: {error}") from error
    for in_training, in_evaluation in zip_longest(_list_calls(traced), _list_calls(evaluated)):
        if in_training != in_evaluation:
            raise InvalidDataError(
                f"forward of {type(module).__name__} depends on self.training, which only dropout may: "
                f"it runs {in_training} in training, and {in_evaluation} in evaluation"
            )
    return traced


def get_function_name(node: fx.Node) -> str:
    return str(getattr(node.target, "__name__", node.target))


def _list_calls(traced: fx.GraphModule) -> list[str]:
    """Describe each operation but dropout, with its arguments."""
    calls: list[str] = []
    labels: dict[fx.Node, str] = {}
    for node in traced.graph.nodes:
        name, is_module = get_function_name(node), node.op == "call_module"
        if isinstance(traced.get_submodule(name), nn.Dropout) if is_module else name == "dropout":
            labels[node] = labels[node.all_input_nodes[0]]
        elif node.op == "get_attr":
            # Each trace numbers its constant tensors anew.
            labels[node] = "constant" if name.startswith("_tensor_constant") else name
        else:
            labels[node] = f"#{len(calls)}"
            calls.append(f"{name}{fx.node.map_arg([*node.args, *node.kwargs.values()], labels.get)}")
    return calls
