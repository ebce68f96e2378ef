"""The layer of a graph that corresponds to each module of PyTorch."""

from collections.abc import Callable
from typing import Any

from torch import nn

Layer = dict[str, Any]


class UnsupportedError(Exception):
    """A graph cannot express a module or a function."""


def _build_dropout(p: float = 0.5, training: bool = True, inplace: bool = False) -> nn.Module:
    return nn.Dropout(p) if training else nn.Identity()


def _build_max_pool(*arguments: Any, **keywords: Any) -> nn.Module:
    """The functions take ceil_mode at the position where the module takes return_indices."""
    names = ("kernel_size", "stride", "padding", "dilation", "ceil_mode", "return_indices")
    return nn.MaxPool1d(**dict(zip(names, arguments, strict=False)), **keywords)


# Each takes the arguments of the function with that name, after its input.
FUNCTION_MODULES: dict[str, Callable[..., nn.Module]] = {
    "relu": nn.ReLU,
    "relu6": nn.ReLU6,
    "leaky_relu": nn.LeakyReLU,
    "elu": nn.ELU,
    "gelu": nn.GELU,
    "silu": nn.SiLU,
    "sigmoid": nn.Sigmoid,
    "tanh": nn.Tanh,
    "hardtanh": nn.Hardtanh,
    "softplus": nn.Softplus,
    "dropout": _build_dropout,
    "max_pool1d": _build_max_pool,
    "avg_pool1d": nn.AvgPool1d,
    "adaptive_max_pool1d": nn.AdaptiveMaxPool1d,
    "adaptive_avg_pool1d": nn.AdaptiveAvgPool1d,
}

_TYPES_WITHOUT_OPTIONS = {
    nn.ReLU: "relu",
    nn.GELU: "gelu",
    nn.SiLU: "silu",
    nn.Sigmoid: "sigmoid",
    nn.Tanh: "tanh",
    nn.Softplus: "softplus",
    nn.Flatten: "reshape",
    nn.Unflatten: "reshape",
}
# A graph supports only these values of a module's attributes.
_REQUIRED_VALUES: dict[type[nn.Module], dict[str, Any]] = {
    nn.Conv1d: {"padding_mode": "zeros"},
    nn.Embedding: {"padding_idx": None, "max_norm": None, "scale_grad_by_freq": False},
    nn.BatchNorm1d: {"track_running_stats": True},
    nn.InstanceNorm1d: {"track_running_stats": False},
    nn.MaxPool1d: {"dilation": 1, "ceil_mode": False},
    nn.AvgPool1d: {"ceil_mode": False, "count_include_pad": True},
    nn.GELU: {"approximate": "none"},
    nn.Softplus: {"beta": 1, "threshold": 20},
}
_CHANNEL_MODULES = (
    nn.Conv1d,
    nn.InstanceNorm1d,
    nn.MaxPool1d,
    nn.AvgPool1d,
    nn.AdaptiveMaxPool1d,
    nn.AdaptiveAvgPool1d,
)


def describe_module(module: nn.Module, input_shape: list[int]) -> Layer | None:
    """Return the layer without its name and inputs, or None for the identity. `input_shape` is that of a row."""
    for name, expected in _REQUIRED_VALUES.get(type(module), {}).items():
        if (actual := _get_scalar(getattr(module, name))) != expected:
            raise UnsupportedError(f"{name} is {actual!r}, expected {expected!r}")
    if isinstance(module, _CHANNEL_MODULES) and len(input_shape) != 2:
        raise UnsupportedError(f"a row of its input has the shape {input_shape}, expected [channels, length]")
    if module._forward_hooks or module._forward_pre_hooks or nn.utils.parametrize.is_parametrized(module):
        raise UnsupportedError("it has a hook or a parametrization, such as weight_norm")
    # The train method of a parent may keep a layer in the evaluation mode.
    if type(module) is nn.Identity or (type(module) is nn.Dropout and not module.training):
        return None
    if type(module) in _TYPES_WITHOUT_OPTIONS:
        return {"type": _TYPES_WITHOUT_OPTIONS[type(module)]}
    layer = _describe_options(module, input_shape)
    parameters = dict(module.named_parameters())
    frozen = [name for name, parameter in parameters.items() if not parameter.requires_grad]
    if layer["type"] == "batch_norm" and (not module.training or 0 < len(frozen) == len(parameters)):
        frozen += ["running_mean", "running_var"]
    absent = {f"no_{name}": True for name in ("weight", "bias") if getattr(module, name, True) is None}
    return layer | absent | ({"frozen": frozen} if frozen else {})


def _get_scalar(value: Any) -> Any:
    return value[0] if isinstance(value, tuple | list) and len(value) == 1 else value


def _describe_options(module: nn.Module, input_shape: list[int]) -> Layer:
    match module:
        case nn.Linear():
            return {"type": "dense", "size": module.out_features}
        case nn.Conv1d():
            options = {"size": module.out_channels, "dilation": module.dilation[0], "groups": module.groups}
            return {"type": "convolution"} | _describe_window(module) | options
        case nn.Embedding():
            return {"type": "embedding", "count": module.num_embeddings, "size": module.embedding_dim}
        case nn.BatchNorm1d() | nn.LayerNorm() | nn.GroupNorm() | nn.InstanceNorm1d():
            return _describe_normalization(module, input_shape)
        case nn.MaxPool1d() | nn.AvgPool1d():
            return {"type": "max_pool" if isinstance(module, nn.MaxPool1d) else "average_pool"} | _describe_window(
                module
            )
        case nn.AdaptiveMaxPool1d() | nn.AdaptiveAvgPool1d():
            size, remainder = divmod(input_shape[1], _get_scalar(module.output_size))
            if remainder:
                raise UnsupportedError(f"output_size is {module.output_size}, expected a divisor of {input_shape[1]}")
            return {
                "type": "max_pool" if isinstance(module, nn.AdaptiveMaxPool1d) else "average_pool",
                "kernel_size": size,
            }
        case nn.Dropout():
            return {"type": "dropout", "rate": module.p}
        case nn.LeakyReLU():
            return {"type": "leaky_relu", "factor": module.negative_slope}
        case nn.ELU():
            return {"type": "elu", "factor": module.alpha}
        case nn.Hardtanh():
            return {"type": "clamp", "min": module.min_val, "max": module.max_val}
        case nn.Softmax() | nn.LogSoftmax():
            raise UnsupportedError("the loss includes it: return the logits")
    raise UnsupportedError("graphs have no such layer")


def _describe_window(module: nn.Conv1d | nn.MaxPool1d | nn.AvgPool1d) -> Layer:
    size, padding = _get_scalar(module.kernel_size), _get_scalar(module.padding)
    if isinstance(padding, str):
        padding, remainder = divmod(_get_scalar(module.dilation) * (size - 1) if padding == "same" else 0, 2)
        if remainder:
            raise UnsupportedError(f"padding 'same' is asymmetric for the kernel_size {size}: use an odd one")
    return {"kernel_size": size, "stride": _get_scalar(module.stride) or size, "padding": padding}


def _describe_normalization(
    module: nn.BatchNorm1d | nn.LayerNorm | nn.GroupNorm | nn.InstanceNorm1d, input_shape: list[int]
) -> Layer:
    if not module.eps > 0:
        raise UnsupportedError(f"eps is {module.eps}, expected a positive number")
    if isinstance(module, nn.BatchNorm1d):
        if not module.momentum:
            raise UnsupportedError(f"momentum is {module.momentum}, expected a positive number")
        return {"type": "batch_norm", "epsilon": module.eps, "momentum": module.momentum}
    if isinstance(module, nn.LayerNorm):
        if len(module.normalized_shape) != 1:
            raise UnsupportedError(f"normalized_shape is {module.normalized_shape}, expected only the last axis")
        return {"type": "layer_norm", "epsilon": module.eps}
    group_count = module.num_groups if isinstance(module, nn.GroupNorm) else input_shape[0]
    return {"type": "group_norm", "epsilon": module.eps, "groups": group_count}
