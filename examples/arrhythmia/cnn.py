"""Export the layers of cnn.yaml from PyTorch.

Run `python examples/arrhythmia/cnn.py`, and replace `layers` in cnn.yaml by `file: cnn.safetensors`.
"""

from pathlib import Path

import torch
from fedfence.torch_export import export_module
from torch import nn


class BeatClassifier(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first = nn.Conv1d(1, 16, kernel_size=7, stride=2, padding=3)
        self.second = nn.Conv1d(16, 16, kernel_size=5, padding=2)
        self.pool = nn.MaxPool1d(2)
        self.output = nn.Linear(3 + 16 * 8, 5)

    def forward(self, intervals: torch.Tensor, samples: torch.Tensor) -> torch.Tensor:
        waveform = self.pool(self.first(samples).relu())
        waveform = self.pool(self.second(waveform).relu())
        return self.output(torch.cat([intervals, waveform.flatten(1)], dim=1))


if __name__ == "__main__":
    torch.manual_seed(0)
    export_module(
        BeatClassifier(), [torch.zeros(1, 3), torch.zeros(1, 1, 64)], Path(__file__).with_suffix(".safetensors")
    )
