"""Write seeded random graphs, with the outputs and gradients that PyTorch computes for them.

Usage: PYTHONPATH=clients/python/src python generate_vectors.py OUTPUT.zip FIRST_SEED COUNT
The committed vectors.zip has the arguments 0 and 40. The reference runs in float64.
"""

import random
import sys
import tempfile
import zipfile
from pathlib import Path

import torch
from torch import nn
from torch.nn import functional

from fedfence.model import parse_model, save_model
from fedfence.torch_export import export_module

ACTIVATIONS = [nn.ReLU, lambda: nn.LeakyReLU(0.2), lambda: nn.ELU(0.7), nn.GELU, nn.SiLU, nn.Sigmoid, nn.Tanh]
ACTIVATIONS += [nn.Softplus, lambda: nn.Hardtanh(-0.5, 0.8)]


class Function(nn.Module):
    """Applies `compute` to the input, and to any modules and tensors."""

    def __init__(self, compute, *parts):
        super().__init__()
        self.compute, self.part_count = compute, len(parts)
        for index, part in enumerate(parts):
            if isinstance(part, nn.Module | nn.Parameter):
                setattr(self, f"part{index}", part)
            else:
                self.register_buffer(f"part{index}", part)

    def forward(self, x):
        return self.compute(x, *(getattr(self, f"part{index}") for index in range(self.part_count)))


def draw_divisor(rng, *numbers):
    return rng.choice([d for d in range(1, min(numbers) + 1) if all(number % d == 0 for number in numbers)])


def draw_convolution(rng, channels, length):
    size, dilation, padding = rng.randint(1, 6), rng.randint(1, 2), rng.randint(0, 3)
    kernel_size = rng.randint(1, min(5, (length + 2 * padding - 1) // dilation + 1))
    groups = draw_divisor(rng, channels, size)
    return nn.Conv1d(channels, size, kernel_size, rng.randint(1, 3), padding, dilation, groups, rng.random() < 0.7)


def draw_pooling(rng, length):
    size = rng.randint(1, min(4, length))
    return rng.choice([nn.MaxPool1d, nn.AvgPool1d])(size, rng.choice([None, 1, 2]), rng.randint(0, size // 2))


def draw_block(rng, shape):
    """Return a module for rows of the given shape."""
    channels, last, is_affine = shape[0], shape[-1], rng.random() < 0.7
    # A large epsilon bounds the amplification of float32 rounding by a group of nearly equal values.
    epsilon = rng.choice([0.05, 0.2])
    blocks = [
        lambda: nn.Linear(last, rng.randint(2, 12), bias=rng.random() < 0.7),
        lambda: rng.choice(ACTIVATIONS)(),
        lambda: rng.choice(ACTIVATIONS)(),
        lambda: nn.BatchNorm1d(channels, epsilon, rng.choice([0.1, 0.5]), is_affine),
        lambda: nn.LayerNorm(last, epsilon, is_affine, rng.random() < 0.7),
        lambda: nn.GroupNorm(draw_divisor(rng, channels), channels, epsilon, is_affine),
        lambda: nn.Dropout(0.3),
        lambda: Function(lambda x, dense: x + dense(functional.relu(dense(x))), nn.Linear(last, last)),
        lambda: Function(lambda x, dense: x * torch.sigmoid(dense(x)), nn.Linear(last, rng.choice([1, last]))),
        lambda: Function(lambda x, offset: offset - x, nn.Parameter(torch.randn(last))),
        lambda: Function(lambda x, scale: x / (x.abs() + scale), torch.rand(*shape) + 1),
        lambda: Function(lambda x: torch.log(1.5 + torch.exp(x.clamp(max=1))) * 2 - 1 / (2 - torch.tanh(-x))),
        lambda: Function(lambda x: torch.cat([x[..., last // 2 :], x[..., [0, last - 1, 0]]], -1)),
        lambda: Function(lambda x: x - x.mean(1, keepdim=True) / 2 + x.sum(dim=-1, keepdim=True) / last),
    ]
    if len(shape) == 1:
        groups = draw_divisor(rng, last)
        blocks += 6 * [lambda: Function(lambda x: x.view(x.size(0), groups, -1))]
    else:
        blocks += 4 * [lambda: draw_convolution(rng, channels, last)] + 2 * [lambda: draw_pooling(rng, last)]
        blocks += [
            lambda: rng.choice([nn.AdaptiveAvgPool1d, nn.AdaptiveMaxPool1d])(draw_divisor(rng, last)),
            lambda: Function(lambda x, conv: x + conv(x), nn.Conv1d(channels, channels, 3, padding="same")),
            lambda: Function(lambda x: x.transpose(1, 2)),
            lambda: Function(lambda x: torch.cat([x, x[:, -1:]], dim=1)),
            lambda: Function(lambda x: x.max(dim=2).values + x.permute(0, 2, 1).mean(1)),
            nn.Flatten,
        ]
    return rng.choice(blocks)()


def draw_module(rng, inputs, activation, output_size):
    """The first two inputs are indexes for an embedding. The first dense layer gives every later one a gradient."""
    first = Function(
        lambda x, embedding, dense: dense(torch.cat([embedding(x[:, :2].long()).flatten(1), x[:, 2:]], 1)),
        nn.Embedding(4, 3),
        nn.Linear(inputs.shape[1] + 4, rng.choice([6, 12, 20, 36])),
    )
    module = nn.Sequential(first, activation).eval()
    for _ in range(rng.randint(3, 10)):
        module.append(draw_block(rng, list(module(inputs).shape[1:]))).eval()
    module.append(nn.Flatten()).append(nn.Linear(module(inputs).shape[1], output_size))
    for name, tensor in module.state_dict(keep_vars=True).items():
        if tensor.is_floating_point():
            tensor.data += torch.rand(tensor.shape) * (0.5 if "running" in name else 0.2) - 0.1
            tensor.requires_grad = tensor.requires_grad and (name == "0.part1.weight" or rng.random() < 0.8)
    return module


def draw_targets(loss_name, row_count, size):
    if loss_name == "squared_error":
        return torch.randn(row_count, size)
    if loss_name == "cross_entropy":
        return torch.randint(max(size, 2), (row_count, 1)).float()
    counts = torch.randint(size + 1, (row_count,))
    return torch.stack([counts, torch.randint(2, (row_count,)) * (counts < size)], 1).float()


def compute_losses(loss_name, outputs, targets):
    if loss_name == "squared_error":
        return functional.mse_loss(outputs, targets, reduction="none").sum(1) / 2
    if loss_name == "cross_entropy" and outputs.shape[1] > 1:
        return functional.cross_entropy(outputs, targets[:, 0].long(), reduction="none")
    if loss_name == "cross_entropy":
        return functional.binary_cross_entropy_with_logits(outputs, targets, reduction="none")[:, 0]
    intervals = torch.arange(outputs.shape[1])
    events, is_at_risk = (intervals == targets[:, :1]).double(), intervals < targets.sum(1, keepdim=True)
    return (functional.binary_cross_entropy_with_logits(outputs, events, reduction="none") * is_at_risk).sum(1)


def set_training_mode(module):
    """Dropout is off, because the random numbers differ. Frozen batch normalization uses its running statistics."""
    for part in module.modules():
        is_frozen = [not parameter.requires_grad for parameter in part.parameters()]
        part.training = isinstance(part, nn.BatchNorm1d) and not (is_frozen and all(is_frozen))


def write_vector(seed, path):
    rng = random.Random(seed)
    torch.manual_seed(seed)
    row_count, output_size = rng.randint(2, 11), rng.randint(1, 4)
    inputs = torch.cat([torch.randint(4, (row_count, 2)).float(), torch.randn(row_count, rng.randint(1, 5))], 1)
    module = draw_module(rng, inputs, ACTIVATIONS[seed % len(ACTIVATIONS)](), output_size)
    export_module(module, inputs, path)
    model = parse_model(path.read_bytes())

    loss_name = rng.choice(["cross_entropy", "squared_error", "survival"])
    targets, weights = draw_targets(loss_name, row_count, output_size), torch.rand(row_count) + 0.5
    outputs = module.double().eval()(inputs.double())
    set_training_mode(module)
    losses = compute_losses(loss_name, module(inputs.double()), targets.double())
    (losses * weights).mean().backward()
    expected = {"inputs": inputs, "targets": targets, "weights": weights, "outputs": outputs, "loss": losses.mean()}
    for name, tensor in module.state_dict(keep_vars=True).items():
        if "running" in name:
            expected[f"updated.{name}"] = tensor
        elif tensor.grad is not None:
            expected[f"gradient.{name}"] = tensor.grad
    tensors = model.tensors | {f"expected.{name}": tensor for name, tensor in expected.items()}
    save_model(path, tensors, metadata=model.metadata | {"loss": loss_name})


def main():
    output_path, first_seed, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory, zipfile.ZipFile(output_path, "w") as archive:
        for seed in range(first_seed, first_seed + count):
            write_vector(seed, path := Path(directory, "model"))
            archive.writestr(zipfile.ZipInfo(f"{seed}.safetensors"), path.read_bytes(), zipfile.ZIP_DEFLATED)


if __name__ == "__main__":
    main()
