"""Export a module of the speed comparison, and print PyTorch's nanoseconds per step of SGD on one core.

Usage: PYTHONPATH=clients/python/src python time_steps.py NAME BATCH_SIZE OUTPUT.safetensors
"""

import sys
import timeit

import torch
from torch import nn

from fedfence.torch_export import export_module


class Residual(nn.Sequential):
    def forward(self, x):
        return torch.relu(x + super().forward(x))


def build_convolution(input_count, output_count, size, stride=1):
    return [nn.Conv1d(input_count, output_count, size, stride, size // 2), nn.BatchNorm1d(output_count)]


def build_residual_network():
    blocks = [Residual(*build_convolution(64, 64, 5), nn.ReLU(), *build_convolution(64, 64, 5)) for _ in range(3)]
    stem = [*build_convolution(12, 64, 15, 2), nn.ReLU(), nn.MaxPool1d(2)]
    return [*stem, *blocks, nn.AdaptiveAvgPool1d(1), nn.Flatten(), nn.Linear(64, 5)]


def build_small_cnn():
    first, second = nn.Conv1d(1, 8, 7, 2, 3), nn.Conv1d(8, 16, 5, padding=2)
    return [first, nn.ReLU(), nn.MaxPool1d(2), second, nn.ReLU(), nn.MaxPool1d(2), nn.Flatten(), nn.Linear(128, 5)]


def build_large_mlp(*between):
    return [nn.Linear(1024, 1024), *between, nn.Linear(1024, 1024), *between, nn.Linear(1024, 5)]


# Each has the shape of a row, and the layers.
MODULES = {
    "logistic": ([67], lambda: [nn.Linear(67, 5)]),
    "small_mlp": ([67], lambda: [nn.Linear(67, 128), nn.ReLU(), nn.Linear(128, 5)]),
    "small_cnn": ([1, 64], build_small_cnn),
    "large_mlp": ([1024], lambda: build_large_mlp(nn.ReLU())),
    "gelu_mlp": ([1024], lambda: build_large_mlp(nn.LayerNorm(1024), nn.GELU(), nn.Dropout(0.1))),
    "residual_cnn": ([12, 1000], build_residual_network),
}


def main():
    (shape, build_layers), batch_size = MODULES[sys.argv[1]], int(sys.argv[2])
    torch.set_num_threads(1)
    torch.manual_seed(0)
    module, inputs, targets = (
        nn.Sequential(*build_layers()),
        torch.randn(batch_size, *shape),
        torch.randint(2, [batch_size]),
    )
    export_module(module, inputs, sys.argv[3])
    optimizer = torch.optim.SGD(module.parameters(), lr=1e-6)

    def run_step():
        optimizer.zero_grad()
        nn.functional.cross_entropy(module(inputs), targets).backward()
        optimizer.step()

    print(round(1e9 * min(timeit.repeat(run_step, number=1, repeat=20))))


if __name__ == "__main__":
    main()
