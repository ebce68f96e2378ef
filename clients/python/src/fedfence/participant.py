"""Training in a study's rounds, under the patient's own signed mandate."""

import logging
import math
import random
import threading
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
from numpy.typing import ArrayLike

from fedfence.client import Client, Study
from fedfence.consent import MAX_CLOCK_OFFSET_MS, Mandate
from fedfence.device import Device, Selection
from fedfence.device_messages import MandateSigner
from fedfence.errors import (
    FedfenceError,
    InvalidDataError,
    MandateExpiredError,
    NoMandateError,
    NotPermittedError,
    RefusalError,
)
from fedfence.keys import PrivateKey
from fedfence.model import compute_delta, parse_model, quantize_delta
from fedfence.transport import sleep_until

Scalar = bool | bytes | float | int | str

# The delay after a failed check-in for which no server named a retry time.
_CHECK_IN_DELAY_SECONDS = (2.5, 7.5)
_MIN_JITTER_SECONDS = 0.1

_logger = logging.getLogger("fedfence")


class FitClient(Protocol):
    """Any object with the method `fit` of Flower's NumPyClient."""

    def fit(self, parameters: list[Any], config: dict[str, Scalar], /) -> tuple[Sequence[ArrayLike], int, Any]:
        """Return the trained parameters, the number of examples, and metrics, which stay on the device."""


class MandateSource(Protocol):
    """A Patient or a LinkedPatient."""

    client: Client
    device_key: PrivateKey

    def find_study_id(self, study: Study | str | int) -> int: ...

    def get_mandate(self, study_id: int) -> Mandate | None: ...


@dataclass(frozen=True)
class Outcome:
    """An update that an aggregator accepted. The audit shows whether a version includes it."""

    round: int
    parent_version: int
    weight: int
    norm_ratio: float
    """L2 norm of the update, divided by the study's clip_norm. An update above 1 was scaled down by this factor."""
    metrics: Any


class _StopError(Exception):
    """The caller of run_rounds has set its event."""


class Participant:
    """Takes part in one study. It enforces the patient's mandate, whatever a server asks for.

    Use one Participant per study, from one thread. Participants may share their patient.
    """

    def __init__(
        self,
        patient: MandateSource,
        study: Study | str | int,
        build_client: Callable[[dict[str, Any]], FitClient],
        read_field: Callable[[str], Any],
        *,
        config: Mapping[str, Scalar] | None = None,
    ) -> None:
        """In each round, `build_client` receives the results of `read_field` for exactly the round's data fields.

        `fit` receives `config`, with the keys "server_round", "parent_version" and "remaining_seconds" added.
        """
        self._patient = patient
        self._study_id = patient.find_study_id(study)
        self._build_client = build_client
        self._read_field = read_field
        self._config = dict(config or {})
        self._device = Device(patient.client.aggregators)
        self._next_check_in_time = 0.0
        # Expiry on the monotonic clock, by mandate position. The wall clock may be wrong.
        self._expiry_times: dict[int, float] = {}

    @classmethod
    def wrap_client(
        cls,
        patient: MandateSource,
        study: Study | str | int,
        client: FitClient,
        *,
        fields: Collection[str],
        config: Mapping[str, Scalar] | None = None,
    ) -> "Participant":
        """Train with a client that already holds its data. `fields` names every data field that it reads.

        `fit` is called only in rounds that ask for all of `fields`.
        """
        if isinstance(fields, str) or not fields:
            raise InvalidDataError(f"fields is {fields!r}, expected the names of the data fields that the client reads")

        def get_client(data: dict[str, Any]) -> FitClient:
            if excess := sorted(set(fields) - data.keys()):
                raise NotPermittedError(f"client reads the fields {excess}, which the round does not ask for")
            return client

        return cls(patient, study, get_client, lambda _: None, config=config)

    def run_round(self, *, timeout_seconds: float = math.inf) -> Outcome:
        """Wait up to `timeout_seconds` for a round in which this device has not taken part, then train and upload."""
        return self._run_round(time.monotonic() + timeout_seconds, threading.Event())

    def run_rounds(self, *, stop_event: threading.Event | None = None) -> None:
        """Take part in round after round, and log each to the logger "fedfence".

        It returns once `stop_event` is set, and raises a NoMandateError when the mandate ends. Any other
        FedfenceError only skips a round. An exception of `fit`, `build_client` or `read_field` propagates.
        """
        stop_event = stop_event or threading.Event()
        with suppress(_StopError):
            while True:
                try:
                    outcome = self._run_round(math.inf, stop_event)
                    _logger.info(
                        "round %d: update accepted, at %.3g times clip_norm", outcome.round, outcome.norm_ratio
                    )
                except NoMandateError:
                    # This raises unless a new grant has replaced the mandate.
                    self._get_mandate()
                except FedfenceError as error:
                    is_routine = isinstance(error, RefusalError) and error.code in ("cohort_full", "round_closed")
                    _logger.log(logging.INFO if is_routine else logging.WARNING, "no update: %s", error)

    def _get_mandate(self) -> Mandate:
        try:
            mandate = self._patient.get_mandate(self._study_id)
        except (OSError, InvalidDataError) as error:
            raise NoMandateError(f"mandate cannot be read: {error}") from error
        if mandate is None or self._patient.device_key.public_key not in mandate.grant.device_keys:
            raise NoMandateError("patient has no mandate for the study that names this device, or has revoked it")
        if time.monotonic() >= self._expiry_times.get(mandate.position, math.inf):
            raise MandateExpiredError("patient's mandate for the study has expired")
        return mandate

    def _run_round(self, deadline: float, stop_event: threading.Event) -> Outcome:
        mandate = self._get_mandate()

        def check_cancellation() -> None:
            if stop_event.is_set():
                raise _StopError
            if self._get_mandate().position != mandate.position:
                raise NoMandateError("a new grant has superseded the mandate")

        sleep_until(min(self._next_check_in_time, deadline), check_cancellation)
        signer = MandateSigner(self._patient.client.cluster_id, self._patient.device_key, self._study_id, mandate.index)
        try:
            selection = self._device.request_assignment(signer, deadline, check_cancellation)
        except RefusalError as refusal:
            delay_seconds = refusal.retry_after_ms / 1000 or random.uniform(*_CHECK_IN_DELAY_SECONDS)
            self._next_check_in_time = time.monotonic() + delay_seconds
            raise
        with closing(selection.connection):
            close_time = selection.convert_ledger_time(selection.assignment.close_time_ms)
            # The jitter spreads a cohort's next check-ins over the start of the next round.
            jitter_seconds = random.uniform(0, max((close_time - selection.receive_time) / 4, _MIN_JITTER_SECONDS))
            self._next_check_in_time = close_time + _MIN_JITTER_SECONDS + jitter_seconds
            expiry_time = selection.convert_ledger_time(mandate.grant.expiry_ms - MAX_CLOCK_OFFSET_MS)
            self._expiry_times = {mandate.position: expiry_time}
            if not mandate.grant.scope.permits_use(selection.assignment.scope):
                raise NotPermittedError("round asks for a purpose, field or compensation outside the patient's mandate")
            return self._train_and_upload(signer, selection, check_cancellation)

    def _train_and_upload(
        self, signer: MandateSigner, selection: Selection, check_cancellation: Callable[[], None]
    ) -> Outcome:
        assignment = selection.assignment
        parent = parse_model(assignment.model)
        if (parameter_count := sum(tensor.size for tensor in parent.values())) != assignment.parameter_count:
            raise InvalidDataError(f"model has {parameter_count} parameters, expected {assignment.parameter_count}")
        data = {}
        for name in sorted(assignment.scope.fields):
            check_cancellation()
            data[name] = self._read_field(name)
        check_cancellation()
        client = self._build_client(data)
        check_cancellation()
        config = self._config | {
            "server_round": assignment.round,
            "parent_version": assignment.parent_version,
            "remaining_seconds": selection.convert_ledger_time(assignment.close_time_ms) - time.monotonic(),
        }
        # The copies allow fit to train in place.
        trained, example_count, metrics = client.fit([tensor.copy() for tensor in parent.values()], config)
        delta = compute_delta(parent, trained)
        payload = quantize_delta(delta, assignment.clip_norm)
        weight = max(1, min(int(example_count), assignment.max_weight))
        self._device.upload_update(selection, signer.encode_upload(assignment, weight, payload), check_cancellation)
        norm_ratio = float(np.linalg.norm(delta)) / assignment.clip_norm
        return Outcome(assignment.round, assignment.parent_version, weight, norm_ratio, metrics)
