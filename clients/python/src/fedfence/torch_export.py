"""Export of a PyTorch module as a graph that every device can train. See docs/reference/graphs.md."""

import copy
import json
from collections.abc import Callable, Sequence
from itertools import accumulate
from math import prod
from typing import Any

import torch
from torch import fx, nn

from fedfence.errors import InvalidDataError
from fedfence.files import FilePath
from fedfence.model import GRAPH_KEY, save_model
from fedfence.torch_layers import FUNCTION_MODULES, Layer, UnsupportedError, describe_module
from fedfence.torch_trace import ASSIGNMENT_OPERATORS, GRADIENT_MODE_KEY, get_function_name, trace_module

_ROW_COUNT = 3
_INPUT_NAME = "input"
_ARITHMETIC_TYPES = {
    "add": "add",
    "sub": "subtract",
    "mul": "multiply",
    "div": "divide",
    "truediv": "divide",
    "iadd": "add",
    "isub": "subtract",
    "imul": "multiply",
    "itruediv": "divide",
}
_UNARY_TYPES = {"exp", "log", "abs"}
_RESHAPING_FUNCTIONS = {"view", "reshape", "flatten", "unflatten", "squeeze", "unsqueeze"}
_IDENTITY_FUNCTIONS = {"contiguous", "clone", "float", "double", "long", "int"}
_SELECTING_TYPES = {"slice", "gather", "reshape", "transpose", "concatenate"}


def export_module(module: nn.Module, example_inputs: torch.Tensor | Sequence[torch.Tensor], path: FilePath) -> None:
    """Write the layers and the current tensors of `module` as a study's initial model.

    `example_inputs` are the arguments of a call, with the rows on the first axis. Only their shapes matter.
    They take the study's input columns in order. A tensor without `requires_grad` is frozen.
    Raises InvalidDataError with the name of every layer that a graph cannot express.
    """
    examples = [example_inputs] if isinstance(example_inputs, torch.Tensor) else list(example_inputs)
    examples = [example[:1].detach().cpu().expand(_ROW_COUNT, *example.shape[1:]) for example in examples]
    # The wrapper makes a module such as nn.Linear a layer too.
    module = nn.Sequential(module) if fx.Tracer().is_leaf_module(module, "") else module
    _check_initialized(module)
    # The file has float32, whatever the precision of this pass is.
    dtype = next((value.dtype for value in module.state_dict().values() if value.is_floating_point()), torch.float32)
    examples = [example.to(dtype) if example.is_floating_point() else example for example in examples]
    # A pass changes the running statistics.
    module = copy.deepcopy(module).cpu()
    exporter = _Exporter(trace_module(module), [prod(example.shape[1:]) for example in examples])
    with torch.no_grad(), torch.random.fork_rng(devices=[]):
        outputs = []
        for run in (exporter.run, module):
            torch.default_generator.manual_seed(0)
            try:
                outputs.append(run(*(example.clone() for example in examples)))
            except RuntimeError as error:
                raise InvalidDataError(f"forward fails on example_inputs: {error}") from error
    if exporter.problems:
        raise InvalidDataError("cannot export " + "; ".join(exporter.problems))
    if not torch.allclose(*outputs, equal_nan=True):
        raise InvalidDataError("the trace computes another output than the module: remove its hooks")
    graph = {"version": 1, "input_size": exporter.input_starts[-1], "layers": exporter.layers}
    save_model(path, exporter.tensors, metadata={GRAPH_KEY: json.dumps(graph, separators=(",", ":"))})


def _check_initialized(module: nn.Module) -> None:
    for name, layer in module.named_modules():
        if any(map(nn.parameter.is_lazy, [*layer.parameters(recurse=False), *layer.buffers(recurse=False)])):
            raise InvalidDataError(
                f"cannot export layer {name!r} ({type(layer).__name__}): its tensors are not initialized: "
                "call the module once before the export"
            )


class _Exporter(fx.Interpreter):
    """Runs each node of a trace, and appends the layers that compute its value."""

    def __init__(self, traced: fx.GraphModule, input_sizes: list[int]) -> None:
        traced.graph.eliminate_dead_code(lambda node: node.is_impure() or _is_in_place(traced, node))
        super().__init__(traced, garbage_collect_values=False)
        self.extra_traceback = False
        self.traced = traced
        self.input_starts = [0, *accumulate(input_sizes)]
        self.layers: list[Layer] = []
        self.tensors: dict[str, torch.Tensor] = {}
        self.problems: list[str] = []
        # The layer that has each node's value, unless that is no tensor or the same for all rows.
        self.names: dict[fx.Node, str] = {}
        self.placeholder_count = 0
        self.tensor_names: dict[int, str] = {}
        # The nodes whose tensors depend on a parameter that is trained.
        self.trained_nodes: set[fx.Node] = set()

    def run_node(self, node: fx.Node) -> Any:
        try:
            if node.op == "call_module":
                self.store_tensors(str(node.target))
        except UnsupportedError as error:
            self.report_problem(node, error)
        self.env[node] = value = super().run_node(node)
        try:
            self.export_node(node, value)
            self.check_gradient_mode(node, value)
        except UnsupportedError as error:
            self.report_problem(node, error)
        return value

    def check_gradient_mode(self, node: fx.Node, value: Any) -> None:
        """A graph passes gradients through every layer, so torch.no_grad must not be what freezes a parameter."""
        parameters = self.fetch_attr(str(node.target)).parameters() if node.op == "call_module" else []
        if node.op == "get_attr":
            if getattr(value, "requires_grad", False):
                self.trained_nodes.add(node)
        elif _contains_tensor(value) and (
            any(parameter.requires_grad for parameter in parameters) or self.trained_nodes & set(node.all_input_nodes)
        ):
            if not node.meta.get(GRADIENT_MODE_KEY, True):
                raise UnsupportedError("it runs under torch.no_grad: freeze parameters with requires_grad_(False)")
            self.trained_nodes.add(node)

    def report_problem(self, node: fx.Node, error: UnsupportedError) -> None:
        if node.op == "call_module":
            subject = f"layer {node.target!r} ({type(self.fetch_attr(str(node.target))).__name__})"
        else:
            subject = f"{node.name!r} ({get_function_name(node)})"
        self.problems.append(f"{subject}: {error}")
        self.names[node] = node.name

    def store_tensors(self, prefix: str) -> None:
        """Copy a module's tensors before its first pass, which changes running statistics."""
        for suffix, tensor in self.fetch_attr(prefix).state_dict(keep_vars=True).items():
            if suffix != "num_batches_tracked":
                self.store_tensor(f"{prefix}.{suffix}", tensor)

    def store_tensor(self, name: str, tensor: torch.Tensor) -> None:
        if (first_name := self.tensor_names.setdefault(id(tensor), name)) != name:
            raise UnsupportedError(f"its tensor is tied to {first_name!r}: call one module twice instead")
        self.tensors.setdefault(name, tensor.detach().clone().float())

    def append_layer(self, node: fx.Node, layer: Layer, *inputs: str) -> str:
        """Return the name of the new layer, which becomes that of the node's value."""
        name = f"{node.name}.{len(self.layers)}" if node in self.names or node.name == _INPUT_NAME else node.name
        self.layers.append({"name": name} | layer | ({"inputs": list(inputs)} if inputs else {}))
        self.names[node] = name
        return name

    def get_input(self, argument: Any) -> str:
        if not isinstance(argument, fx.Node) or argument not in self.names:
            raise UnsupportedError("its input does not depend on the rows")
        return self.names[argument]

    def get_shape(self, node: Any) -> list[int]:
        return list(self.env[node].shape[1:])

    def export_node(self, node: fx.Node, value: Any) -> None:
        if node.op == "output":
            self.export_output(node)
        elif node.op == "placeholder" and self.placeholder_count + 1 < len(self.input_starts):
            self.export_placeholder(node)
        elif not _contains_tensor(value) or not any(source in self.names for source in node.all_input_nodes):
            if _contains_tensor(value) and node.op != "get_attr":
                raise UnsupportedError("it computes a tensor without the inputs: store that as a buffer")
        elif not isinstance(value, torch.Tensor):
            # Only max(dim) has several results, and export_function takes its values.
            if node.op == "call_module" or get_function_name(node) != "max":
                raise UnsupportedError("graphs have no such layer")
            self.names[node] = node.name
        elif not 1 <= value.dim() <= 3 or len(value) != _ROW_COUNT:
            raise UnsupportedError(
                f"its output has the shape {list(value.shape)}, expected {_ROW_COUNT} rows and at most 2 more axes"
            )
        elif _is_in_place(self.traced, node) and self.has_later_reader(node):
            raise UnsupportedError("it overwrites a value that is read later: use the form that is not in place")
        elif node.op == "call_module":
            self.export_layers(node, self.fetch_attr(str(node.target)))
        else:
            self.export_function(node, get_function_name(node).rstrip("_"))

    def has_later_reader(self, node: fx.Node) -> bool:
        """Return whether a later node reads the memory of the node's value through an earlier one, such as a view."""
        return any(
            source is not node and _shares_memory(value, self.env[node]) and any(user > node for user in source.users)
            for source, value in self.env.items()
        )

    def export_output(self, node: fx.Node) -> None:
        if not isinstance(node.args[0], fx.Node) or not isinstance(self.env[node], torch.Tensor):
            raise UnsupportedError("forward must return one tensor")
        if not self.layers or self.layers[-1]["name"] != self.get_input(node.args[0]):
            self.append_layer(node, {"type": "flatten"}, self.get_input(node.args[0]))

    def export_placeholder(self, node: fx.Node) -> None:
        start, end = self.input_starts[self.placeholder_count : self.placeholder_count + 2]
        self.placeholder_count += 1
        self.names[node] = _INPUT_NAME
        if node.users and len(self.input_starts) > 2:
            self.append_layer(node, {"type": "slice", "start": start, "end": end}, _INPUT_NAME)
        if node.users and len(self.get_shape(node)) > 1:
            self.append_reshape(node, self.names[node])

    def append_reshape(self, node: fx.Node, source: str) -> None:
        if len(shape := self.get_shape(node) or [1]) > 2:
            raise UnsupportedError(f"a row has the shape {shape}, expected at most 2 axes")
        self.append_layer(node, {"type": "reshape", "shape": shape}, source)

    def export_layers(self, node: fx.Node, module: nn.Module) -> None:
        source = node.all_input_nodes[0]
        layer = describe_module(module, self.get_shape(source))
        if layer is None:
            self.names[node] = self.get_input(source)
        elif layer["type"] == "reshape":
            self.append_reshape(node, self.get_input(source))
        else:
            self.append_layer(
                node, layer | ({"module": node.target} if module.state_dict() else {}), self.get_input(source)
            )
            if layer["type"] == "embedding" and not self.get_shape(source):
                self.append_reshape(node, self.names[node])

    def export_function(self, node: fx.Node, name: str) -> None:
        arguments, keywords = self.fetch_args_kwargs_from_env(node)
        source = node.all_input_nodes[0]
        exporters: dict[str, Callable[..., None]] = {
            "cat": self.export_concatenation,
            "concat": self.export_concatenation,
            "getitem": self.export_index,
            "getattr": self.export_index,
            "transpose": self.export_transposition,
            "permute": self.export_transposition,
            "mean": self.export_reduction,
            "sum": self.export_reduction,
            "amax": self.export_reduction,
        }
        try:
            if name in FUNCTION_MODULES:
                self.export_layers(node, FUNCTION_MODULES[name](*arguments[1:], **keywords))
            elif name in exporters:
                exporters[name](node, *arguments[1:], **keywords)
            elif name in _ARITHMETIC_TYPES and not keywords:
                self.export_arithmetic(node, _ARITHMETIC_TYPES[name], *node.args)
            elif name in _UNARY_TYPES:
                self.append_layer(node, {"type": name}, self.get_input(source))
            elif name == "neg":
                self.append_layer(node, {"type": "affine", "factor": -1}, self.get_input(source))
            elif name in {"clamp", "clip"}:
                bounds = dict(zip(("min", "max"), arguments[1:], strict=False)) | keywords
                self.append_layer(node, {"type": "clamp"} | _check_numbers(bounds), self.get_input(source))
            elif name in _RESHAPING_FUNCTIONS:
                self.append_reshape(node, self.get_input(source))
            elif name in _IDENTITY_FUNCTIONS:
                self.export_identity(node, source, name)
            else:
                raise UnsupportedError("graphs have no such operation")
        except TypeError as error:
            raise UnsupportedError(f"graphs do not support these arguments: {error}") from error

    def export_identity(self, node: fx.Node, source: fx.Node, name: str) -> None:
        if name in {"long", "int"} and any(
            user.op != "call_module" or not isinstance(self.fetch_attr(str(user.target)), nn.Embedding)
            for user in node.users
        ):
            raise UnsupportedError("only the input of an embedding can be an integer")
        self.names[node] = self.get_input(source)
        if name in {"long", "int"} and not self.keeps_integers(self.names[node]):
            raise UnsupportedError("graphs do not truncate a computed value: supply the index as a column")

    def keeps_integers(self, name: str) -> bool:
        """Return whether a layer only selects inputs, and shifts or clamps them by integers."""
        layer = next((layer for layer in self.layers if layer["name"] == name), None)
        if layer is None:
            return True
        is_shift = layer["type"] == "affine" and abs(layer["factor"]) == 1
        is_integral = all(float(layer.get(key, 0)).is_integer() for key in ("offset", "min", "max"))
        is_exact = layer["type"] in _SELECTING_TYPES or ((is_shift or layer["type"] == "clamp") and is_integral)
        return is_exact and all(map(self.keeps_integers, layer["inputs"]))

    def convert_axis(self, source: fx.Node, dim: Any) -> int:
        dim = dim[0] if isinstance(dim, tuple | list) and len(dim) == 1 else dim
        if not isinstance(dim, int) or dim % self.env[source].dim() == 0:
            raise UnsupportedError(f"dim is {dim}, expected one axis besides that of the rows")
        return int(dim % self.env[source].dim() - 1)

    def export_concatenation(self, node: fx.Node, dim: int = 0) -> None:
        parts: Any = node.args[0]
        self.append_layer(
            node, {"type": "concatenate", "axis": self.convert_axis(node, dim)}, *map(self.get_input, parts)
        )

    def export_transposition(self, node: fx.Node, *dims: Any) -> None:
        axes = [dim % 3 for dim in (dims[0] if len(dims) == 1 else dims)]
        if len(self.get_shape(node)) != 2 or axes not in ([1, 2], [2, 1], [0, 2, 1]):
            raise UnsupportedError("only the last two of three axes can be exchanged")
        self.append_layer(node, {"type": "transpose"}, self.get_input(node.args[0]))

    def export_reduction(self, node: fx.Node, dim: Any, keepdim: bool = False) -> None:
        source = node.all_input_nodes[0]
        self.append_reduction(node, source, get_function_name(node), dim)

    def append_reduction(self, node: fx.Node, source: fx.Node, function_name: str, dim: Any) -> None:
        name, shape, axis = self.get_input(source), self.get_shape(source), self.convert_axis(source, dim)
        if len(shape) == 1:
            name = self.append_layer(node, {"type": "reshape", "shape": [1, *shape]}, name)
        elif axis == 0:
            name = self.append_layer(node, {"type": "transpose"}, name)
        name = self.append_layer(node, {"type": "max_pool" if "max" in function_name else "average_pool"}, name)
        if function_name == "sum":
            name = self.append_layer(node, {"type": "affine", "factor": shape[axis]}, name)
        self.append_reshape(node, name)

    def export_index(self, node: fx.Node, index: Any) -> None:
        source = node.all_input_nodes[0]
        if not isinstance(self.env[source], torch.Tensor):
            if get_function_name(source) == "max" and index in (0, "values"):
                dim = source.kwargs["dim"] if "dim" in source.kwargs else source.args[1]
                self.append_reduction(node, source.all_input_nodes[0], "max", dim)
            elif get_function_name(source) == "max":
                raise UnsupportedError("graphs have only the values of a maximum")
            self.names.setdefault(node, node.name)
            return
        indexes, shape = list(index) if isinstance(index, tuple) else [index], self.get_shape(source)
        selectors = [list(item) if isinstance(item, tuple) else item for item in indexes if item is not None]
        if any(isinstance(selector, torch.Tensor | str | bool) for selector in selectors):
            raise UnsupportedError("an index must be an integer, a slice or a list")
        if ... in selectors:
            position = selectors.index(...)
            selectors[position : position + 1] = [slice(None)] * (len(shape) + 2 - len(selectors))
        if selectors[:1] != [slice(None)] or sum(isinstance(selector, list) for selector in selectors) > 1:
            raise UnsupportedError("an index must keep all rows, and have at most one list")
        name = self.get_input(source)
        for axis, selector in enumerate(selectors[1:]):
            selected = torch.arange(shape[axis])[selector].flatten().tolist()
            if selected and selected == list(range(selected[0], selected[-1] + 1)):
                layer: Layer = {"type": "slice", "start": selected[0], "end": selected[-1] + 1}
            else:
                layer = {"type": "gather", "indexes": selected}
            if selector != slice(None):
                name = self.append_layer(node, layer | {"axis": axis}, name)
        self.append_reshape(node, name)

    def export_arithmetic(self, node: fx.Node, layer_type: str, first: Any, second: Any) -> None:
        if any(self.is_row_count(operand) for operand in (first, second)):
            raise UnsupportedError("its result depends on the number of rows")
        left, right = (self.env[operand] if isinstance(operand, fx.Node) else operand for operand in (first, second))
        if not isinstance(right, torch.Tensor):
            terms = {"add": (1, right), "subtract": (1, -right), "multiply": (right, 0)}
            factor, offset = terms.get(layer_type) or (1 / right, 0)
            self.append_layer(node, {"type": "affine", "factor": factor, "offset": offset}, self.get_input(first))
        elif not isinstance(left, torch.Tensor):
            if layer_type == "divide":
                ones = self.append_layer(node, {"type": "affine", "factor": 0, "offset": left}, self.get_input(second))
                self.append_layer(node, {"type": "divide"}, ones, self.get_input(second))
            else:
                factor, offset = {"add": (1, left), "subtract": (-1, left), "multiply": (left, 0)}[layer_type]
                self.append_layer(node, {"type": "affine", "factor": factor, "offset": offset}, self.get_input(second))
        else:
            self.append_layer(
                node, {"type": layer_type}, self.export_operand(node, first), self.export_operand(node, second)
            )

    def is_row_count(self, operand: Any) -> bool:
        """Return whether a number is computed from the size of a first axis."""
        if not isinstance(operand, fx.Node) or isinstance(self.env[operand], torch.Tensor):
            return False
        name, sources = get_function_name(operand), operand.all_input_nodes
        if name in {"size", "getitem"} and isinstance(self.env[operand], int):
            source = self.env[sources[0]]
            index = operand.kwargs.get("dim", operand.args[-1])
            return index in (0, -(source.dim() if isinstance(source, torch.Tensor) else len(source)))
        return name == "numel" or any(map(self.is_row_count, sources))

    def export_operand(self, node: fx.Node, operand: fx.Node) -> str:
        value, rank = self.env[operand], self.env[node].dim()
        if operand.op != "get_attr":
            if value.dim() != rank:
                raise UnsupportedError("its operands have different numbers of axes")
            return self.get_input(operand)
        shape = [1] * (rank - value.dim()) + list(value.shape)
        if shape[0] != 1 or not 1 <= value.dim() <= 3:
            raise UnsupportedError(
                f"tensor {operand.target!r} has the shape {list(value.shape)}, expected that of one row"
            )
        self.store_tensor(str(operand.target), value)
        layer: Layer = {"type": "parameter", "module": operand.target, "shape": list(value.shape)}
        name = self.append_layer(node, layer | ({} if value.requires_grad else {"frozen": ["weight"]}))
        return self.append_layer(node, {"type": "reshape", "shape": shape[1:] or [1]}, name)


def _contains_tensor(value: Any) -> bool:
    return isinstance(value, torch.Tensor) or (isinstance(value, tuple | list) and any(map(_contains_tensor, value)))


def _check_numbers(values: dict[str, Any]) -> Layer:
    if any(isinstance(value, torch.Tensor) for value in values.values()):
        raise UnsupportedError("its bounds must be numbers")
    return {key: value for key, value in values.items() if value is not None and abs(value) != float("inf")}


def _shares_memory(first: Any, second: torch.Tensor) -> bool:
    return isinstance(first, torch.Tensor) and first.untyped_storage().data_ptr() == second.untyped_storage().data_ptr()


def _is_in_place(traced: fx.GraphModule, node: fx.Node) -> bool:
    if node.op == "call_module":
        return bool(getattr(traced.get_submodule(str(node.target)), "inplace", False))
    name = get_function_name(node)
    is_assignment = node.target in ASSIGNMENT_OPERATORS
    return node.op.startswith("call") and (is_assignment or name.endswith("_") or bool(node.kwargs.get("inplace")))
