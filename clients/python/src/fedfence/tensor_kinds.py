"""What save_model infers about tensors that a safetensors file cannot show."""

from collections.abc import Hashable, Mapping
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedfence.errors import InvalidDataError

# Those of gamma, beta, the mean and the variance.
_INITIAL_NORMALIZATION_VALUES = [{1}, {0}, {0}, {1}]


def find_tied_tensors(tensors: Mapping[str, Any]) -> dict[str, str]:
    """Map each further name of an array or a PyTorch tensor to its first name."""
    first_names: dict[Hashable, str] = {}
    sources = {}
    for name, values in tensors.items():
        key: Hashable
        if hasattr(values, "data_ptr"):
            key = values.data_ptr(), values.dtype, tuple(values.shape), values.stride()
        elif isinstance(values, np.ndarray):
            key = values.ctypes.data, values.dtype, values.shape, values.strides
        else:
            continue
        if 0 not in values.shape and (source := first_names.setdefault(key, name)) != name:
            sources[name] = source
    return sources


def infer_list_kinds(arrays: list[NDArray[Any]]) -> dict[int, str]:
    """Find batch normalization in the order of Keras, by index. The exchange finds PyTorch's by its counter."""
    kinds: dict[int, str] = {}
    for (shape, dtype), group in groupby(range(len(arrays)), lambda index: (arrays[index].shape, arrays[index].dtype)):
        indexes = list(group)
        if len(shape) != 1 or dtype.kind != "f" or len(indexes) < 3:
            continue
        for index in indexes[3:]:
            if [set(array) for array in arrays[index - 3 : index + 1]] == _INITIAL_NORMALIZATION_VALUES:
                kinds |= {index - 1: "statistic", index: "variance"}
        last = indexes[-1]
        has_counter = any(array.dtype.kind in "iu" and not array.shape for array in arrays[last + 1 : last + 2])
        if last not in kinds and not has_counter and arrays[last].size > 1 and (arrays[last] > 0).all():
            raise InvalidDataError(
                f"arrays {last - 1} and {last} may be the mean and the variance of batch normalization: pass "
                f'kinds={{{last - 1}: "statistic", {last}: "variance"}} with those of all other layers, '
                "or kinds={} if they are weights"
            )
    return kinds
