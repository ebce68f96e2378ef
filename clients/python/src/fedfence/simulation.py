"""A study with your own training code, without a cluster.

This process trains, clips and quantizes as a Participant does. `fedfence study simulate` selects the devices,
and adds the noise and the server optimizer. The two exchange lines of JSON.
"""

import base64
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fedfence.code_errors import unwrap_client
from fedfence.compact import allows_compact_payload, compact_payload
from fedfence.device_messages import ENCODING_COMPACT_UPDATES, Assignment
from fedfence.errors import FedfenceError, InvalidDataError, NoExamplesError, TrainingCodeError, UnsupportedQueryError
from fedfence.executable import find_executable, parse_command_error
from fedfence.files import FilePath
from fedfence.model import Tensors, load_model, parse_model
from fedfence.query import Query, parse_query
from fedfence.scope import Scope
from fedfence.terms import Terms
from fedfence.training import ClientCall, FitClient, Scalar, Update, answer_query

# Training reads none of the fields that tie an assignment to a cluster and a mandate.
_UNUSED_ASSIGNMENT_FIELDS: dict[str, Any] = {
    **dict.fromkeys(["ticket", "parent_model_hash", "terms_hash"], b""),
    **dict.fromkeys(["time_ms", "close_time_ms", "terms_version"], 0),
}


@dataclass(frozen=True)
class SimulationResult:
    model: Tensors
    """The last version, as `load_model` returns it."""
    report: dict[str, Any]
    """The trial, as `study simulate --json` prints it. Each trained round has the `scores` of `score_model`."""


def simulate_study(
    study_file: FilePath,
    clients: Sequence[FitClient],
    *,
    score_model: Callable[[Tensors], Any] | None = None,
    queries: Sequence[str] = (),
    settings: Mapping[str, Any] | None = None,
    seed: int = 1,
    dropout: float = 0,
    revocations: float = 0,
    version_count: int = 0,
    config: Mapping[str, Scalar] | None = None,
    tensor_names: Sequence[str] | None = None,
    executable: FilePath = "fedfence",
) -> SimulationResult:
    """Train the study with one Flower client for each patient.

    `settings` replace keys of the study file, as in {"terms.privacy.epsilon": 2}. An exception of `fit` ends the
    simulation. An invalid result, such as a NaN, counts in the round's `failed`, and is handled as on a device.
    `queries` are values of --query, such as "evaluate --only loss". The report has their `results`. For a query that
    reads columns, each client needs a method `read_records`, like that argument of a Participant.
    """
    executable = find_executable(executable)
    if len(clients) == 0:
        raise InvalidDataError("clients is empty, expected one client for each patient")
    devices, scores_by_round, report = _Devices(clients, seed, dict(config or {}), tensor_names), {}, {}
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as error_file:
        model_path = Path(directory, "model.safetensors")
        options = {"devices": len(clients), "seed": seed, "dropout": dropout, "revocations": revocations}
        options |= {"versions": version_count}
        command = [executable, "study", "simulate", "--external-devices", f"--output={model_path}"]
        command += [f"--{name}={value}" for name, value in options.items()]
        command += [
            f"--sweep={key}={json.dumps(value, default=_convert_array)}" for key, value in (settings or {}).items()
        ]
        command += [f"--query={text}" for text in ([queries] if isinstance(queries, str) else queries)]
        command += ["--", os.fspath(study_file)]
        # After an exception the pipes close, which ends the command. After its own error, it reads no further upload.
        with (
            suppress(BrokenPipeError),
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=error_file) as process,
        ):
            assert process.stdin
            assert process.stdout
            for message in map(json.loads, process.stdout):
                if "assignment" in message:
                    process.stdin.writelines(devices.compute_uploads(message))
                    process.stdin.flush()
                elif "scored_round" not in message:
                    report = message
                elif score_model:
                    tensors = parse_model(base64.b64decode(message["model"])).tensors
                    scores_by_round[message["scored_round"]] = score_model({k: v.copy() for k, v in tensors.items()})
        if process.wait() != 0:
            error_file.seek(0)
            raise FedfenceError(parse_command_error(error_file.read(), process.returncode))
        for record in report["rounds"]:
            if record["number"] in scores_by_round:
                report["scores"] = record["scores"] = scores_by_round[record["number"]]
        return SimulationResult(load_model(model_path), report)


def _convert_array(value: Any) -> Any:
    if not isinstance(value, np.generic | np.ndarray):
        raise InvalidDataError(f"settings has a {type(value).__name__}, expected numbers, text, lists or dictionaries")
    return value.tolist()


@dataclass(frozen=True)
class _Round:
    assignment: Assignment
    duration_seconds: float
    terms: Terms
    query: Query | None


@dataclass(frozen=True)
class _Devices:
    clients: Sequence[FitClient]
    seed: int
    config: dict[str, Scalar]
    tensor_names: Sequence[str] | None

    def compute_uploads(self, message: dict[str, Any]) -> Iterator[bytes]:
        assignment = Assignment(
            **message["assignment"],
            **_UNUSED_ASSIGNMENT_FIELDS,
            scope=Scope(**message["scope"]),
            model=base64.b64decode(message["model"]),
            terms_document=base64.b64decode(message["terms_document"]),
            query_definition=message["query_definition"].encode(),
            encodings=ENCODING_COMPACT_UPDATES,
        )
        terms, query = Terms.parse_document(assignment.terms_document), None
        if assignment.query_kind:
            query = parse_query(assignment.query_kind, assignment.query_definition, assignment.parameter_count)
        current = _Round(assignment, message["duration_ms"] / 1000, terms, query)
        is_compact = allows_compact_payload(assignment)
        for index in message["device_indexes"]:
            generator = np.random.default_rng([self.seed, assignment.round, index])
            update, failure = self._compute_update(index, current, generator)
            payload = update.payload
            if is_compact and payload:
                payload = compact_payload(payload, assignment.count_clipped_values(), update.scale_exponent, generator)
            upload = {"scale_exponent": update.scale_exponent, "weight": update.weight, "failure": failure}
            yield json.dumps(upload | {"payload": base64.b64encode(payload).decode()}).encode() + b"\n"

    def _compute_update(self, index: int, current: _Round, generator: np.random.Generator) -> tuple[Update, str]:
        assignment, query = current.assignment, current.query
        client, deadline = unwrap_client(self.clients[index]), time.monotonic() + current.duration_seconds
        names, read_records = query.list_column_names() if query else [], getattr(client, "read_records", None)
        if names and read_records is None:
            raise UnsupportedQueryError(
                f"client {index} has no method read_records, which {assignment.query_kind} needs: "
                "add it, or remove the query (for the first round, set model.standardize to false)"
            )

        def prepare_call() -> ClientCall:
            return ClientCall.prepare_call(
                client, assignment, self.config, self.tensor_names, keeps_file_order=False, deadline=deadline
            )

        try:
            if query is None:
                return prepare_call().train_update(generator), ""
            records = read_records(names) if names and read_records else {}
            return answer_query(query, assignment, records, current.terms, prepare_call, generator=generator), ""
        except TrainingCodeError:
            raise
        except (InvalidDataError, NoExamplesError) as error:
            zeros = bytes(2 * assignment.count_clipped_values() if assignment.charge else 0)
            return Update(zeros), "" if isinstance(error, NoExamplesError) else str(error)
