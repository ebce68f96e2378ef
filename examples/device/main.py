"""Train the line of study.yaml with a Flower-style client. It is the Python counterpart of main.go."""

import argparse
import json
import logging
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import fedfence

EPOCH_COUNT = 20
LEARNING_RATE = 0.1


class LineClient:
    """A subclass of flwr.client.NumPyClient works in the same way."""

    def __init__(self, data: dict[str, Any]) -> None:
        # data has no postal_code, because the study's terms do not ask for it.
        self.examples = list(zip(data["dose"], data["response"], strict=True))

    def fit(
        self, parameters: list[NDArray[np.float32]], config: dict[str, Any]
    ) -> tuple[list[NDArray[np.float32]], int, dict[str, Any]]:
        """Run SGD on response = slope * dose + intercept."""
        (line,) = parameters
        for _ in range(EPOCH_COUNT):
            for dose, response in self.examples:
                inputs = np.array([dose, 1], np.float32)
                line -= LEARNING_RATE * (line @ inputs - response) * inputs
        return [line], len(self.examples), {}


def run_device() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster-file", default="fedfence-cluster/cluster.json")
    parser.add_argument("--identity", default="patient.json", help="identity file from 'fedfence patient enroll'")
    parser.add_argument("--data", type=Path, default=Path(__file__).with_name("data.json"))
    parser.add_argument("--window-seconds", type=float, help="run one session of at most this length, and exit")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")

    data = json.loads(arguments.data.read_bytes())
    try:
        patient = fedfence.Patient(fedfence.Client(arguments.cluster_file), arguments.identity)
        participant = fedfence.Participant(patient, "dose-response", LineClient, read_field=data.__getitem__)
        if arguments.window_seconds is None:
            participant.run_rounds()
        else:
            print("next session:", participant.run_session(timeout_seconds=arguments.window_seconds).isoformat())
    except (fedfence.FedfenceError, OSError) as error:
        raise SystemExit(error) from None


if __name__ == "__main__":
    run_device()
