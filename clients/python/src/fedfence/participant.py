"""Training in a study's rounds, under the patient's own signed mandate."""

import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import Future, wait
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any, Protocol

from fedfence.client import Client, Study
from fedfence.compact import allows_compact_payload, compact_payload
from fedfence.consent import MAX_CLOCK_OFFSET_MS, Mandate
from fedfence.device import Device, Selection
from fedfence.device_messages import Assignment, MandateSigner
from fedfence.errors import (
    BudgetExhaustedError,
    FedfenceError,
    InvalidDataError,
    MandateExpiredError,
    NoMandateError,
    NotEligibleError,
    NotPermittedError,
    RefusalError,
    UnavailableError,
    UnsupportedQueryError,
)
from fedfence.keys import PrivateKey
from fedfence.query import Evaluation, parse_query
from fedfence.spending import SpendingFile
from fedfence.terms import Terms
from fedfence.training import ClientCall, FitClient, Scalar, Update, encode_answer
from fedfence.transport import sleep_until

RecordReader = Callable[[list[str]], Mapping[str, Iterable[Any]]]

_ROUTINE_REFUSALS = ("cohort_full", "not_due", "round_closed")

_logger = logging.getLogger("fedfence")


class MandateSource(Protocol):
    """A Patient or a LinkedPatient."""

    client: Client
    device_key: PrivateKey
    spending_file: SpendingFile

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
    training_error: Exception | None = None
    """Set if training failed in a private study. The update is then zeros."""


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
        read_field: Callable[[str], Any] | None = None,
        *,
        read_columns: Callable[[str, tuple[str, ...]], Any] | None = None,
        config: Mapping[str, Scalar] | None = None,
        tensor_names: Sequence[str] | None = None,
        is_eligible: Callable[[Terms], bool] | None = None,
        read_records: RecordReader | None = None,
    ) -> None:
        """In each round, `build_client` receives the results of `read_field` for exactly the round's data fields.

        `fit` receives `config`, with the keys "server_round", "parent_version" and "remaining_seconds" added.
        `read_columns` replaces `read_field`, and also receives the field's columns. `tensor_names` is the order of the
        arrays of `fit`. `is_eligible` reports, once per grant, whether the device has records that meet the terms.
        `read_records` answers rounds of statistics: it maps each of the given columns to its eligible records' values.
        """
        if (read_field is None) == (read_columns is None):
            raise InvalidDataError("expected exactly one of read_field and read_columns")
        self._patient = patient
        self._study_id = patient.find_study_id(study)
        self._build_client = build_client
        self._read_field = read_field or (lambda _: None)
        self._read_columns = read_columns
        self._tensor_names = tensor_names
        self._is_eligible = is_eligible
        self._read_records = read_records
        self._trainer_lock = threading.Lock()
        self._required_fields: frozenset[str] = frozenset()
        self._skips_evaluation = False
        self._config = dict(config or {})
        self._device = Device(patient.client.aggregators, patient.client.discover_aggregators)
        # The terms of the mandate at the adopted position, or of its latest assignment.
        self._adopted_position = 0
        self._terms: Terms | None = None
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
        tensor_names: Sequence[str] | None = None,
        is_eligible: Callable[[Terms], bool] | None = None,
        read_records: RecordReader | None = None,
    ) -> "Participant":
        """Train with a client that already holds its data. `fields` names every data field that it reads.

        `fit` is called only in rounds that ask for all of `fields`.
        """
        if isinstance(fields, str) or not fields:
            raise InvalidDataError(f"fields is {fields!r}, expected the names of the data fields that the client reads")

        participant = cls(
            patient,
            study,
            lambda _: client,
            lambda _: None,
            config=config,
            tensor_names=tensor_names,
            is_eligible=is_eligible,
            read_records=read_records,
        )
        participant._required_fields = frozenset(fields)
        participant._skips_evaluation = not hasattr(client, "evaluate")
        return participant

    def run_round(self, *, timeout_seconds: float = math.inf) -> Outcome:
        """Wait up to `timeout_seconds` for a round in which this device has not taken part, then train and upload."""
        return self._run_round(time.monotonic() + timeout_seconds, threading.Event())

    def run_rounds(self, *, stop_event: threading.Event | None = None) -> None:
        """Take part in round after round, and log each to the logger "fedfence".

        It returns once `stop_event` is set, and raises a NoMandateError when the mandate ends. Any other
        FedfenceError only skips a round. An exception of `fit`, `build_client` or `read_field` propagates,
        except in a private study, which gets an update of zeros.
        """
        stop_event = stop_event or threading.Event()
        with suppress(_StopError):
            while True:
                try:
                    outcome = self._run_round(math.inf, stop_event)
                    _logger.info(
                        "round %d: update accepted, at %.3g times clip_norm", outcome.round, outcome.norm_ratio
                    )
                except (BudgetExhaustedError, NotEligibleError):
                    raise
                except NoMandateError:
                    # This raises unless a new grant has replaced the mandate.
                    self._get_mandate()
                except FedfenceError as error:
                    is_routine = isinstance(error, RefusalError) and error.code in _ROUTINE_REFUSALS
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

        self._adopt_mandate(mandate)
        signer = MandateSigner(self._patient.client.cluster_id, self._patient.device_key, self._study_id, mandate.index)
        selection = self._request_selection(mandate, signer, deadline, check_cancellation)
        with closing(selection.connection):
            assignment, training_error = selection.assignment, None
            expiry_time = selection.convert_ledger_time(mandate.grant.expiry_ms - MAX_CLOCK_OFFSET_MS)
            self._expiry_times = {mandate.position: expiry_time}
            self._check_assignment(mandate, assignment)
            compute_update = self._choose_computation(selection, check_cancellation)
            check_cancellation()
            if self._terms and self._terms.privacy:
                self._patient.spending_file.charge_budget(mandate, self._terms.privacy)
            try:
                update = self._run_in_background(selection, compute_update) if assignment.charge else compute_update()
            except Exception as error:
                if not assignment.charge or isinstance(error, _StopError | NoMandateError):
                    raise
                # Otherwise a model that fails only on certain records would reveal them through the manifest.
                _logger.warning("training failed, so the update is zeros", exc_info=True)
                update, training_error = Update(bytes(2 * assignment.count_clipped_values())), error
            payload = update.payload
            if allows_compact_payload(assignment):
                payload = compact_payload(
                    payload, assignment.count_clipped_values(), update.scale_exponent, is_private=assignment.charge > 0
                )
            body = signer.encode_upload(assignment, update.weight, payload, update.scale_exponent)
            self._device.upload_update(selection, body, check_cancellation)
            return Outcome(
                assignment.round,
                assignment.parent_version,
                update.weight,
                update.norm_ratio,
                update.metrics,
                training_error,
            )

    def _adopt_mandate(self, mandate: Mandate) -> None:
        """Evaluate eligibility, once per grant."""
        if mandate.position == self._adopted_position:
            return
        if mandate.terms and self._is_eligible:
            if not self._patient.spending_file.decide_eligibility(mandate, mandate.terms, self._is_eligible):
                raise NotEligibleError("device has no eligible records for the study")
        elif mandate.terms and mandate.terms.criteria:
            raise NotEligibleError("terms have eligibility criteria, so the participant needs is_eligible")
        self._adopted_position, self._terms = mandate.position, mandate.terms

    def _request_selection(
        self, mandate: Mandate, signer: MandateSigner, deadline: float, check_cancellation: Callable[[], None]
    ) -> Selection:
        """Check in at the appointment, and again while the study has no open round."""
        terms_hash = self._terms.compute_hash() if self._terms else b""
        while time.monotonic() < deadline:
            if (
                check_in_time := self._device.pacer.get_check_in_time(mandate.index, mandate.round_ms)
            ) > time.monotonic():
                sleep_until(min(check_in_time, deadline), check_cancellation)
                continue
            try:
                return self._device.request_assignment(signer, terms_hash, deadline, check_cancellation)
            except RefusalError as refusal:
                if refusal.code == "not_covered" and self._terms and self._terms.privacy:
                    self._patient.spending_file.check_remaining_budget(mandate, self._terms.privacy)
                if refusal.code not in ("no_open_round", "not_due"):
                    raise
        raise UnavailableError("the device's next appointment is after the timeout")

    def _check_assignment(self, mandate: Mandate, assignment: Assignment) -> None:
        """Adopt the round's terms, if they are the signed ones or narrower."""
        terms = Terms.parse_document(assignment.terms_document) if assignment.terms_document else self._terms
        if not (
            mandate.grant.scope.permits_use(assignment.scope)
            and assignment.terms_hash in (b"", terms.compute_hash() if terms else bytes(32))
            and assignment.charge == (terms.privacy.charge if terms and terms.privacy else 0)
            and (terms is None or terms.scope.permits_use(assignment.scope))
            and (terms is None or mandate.terms is None or mandate.terms.permits_terms(terms))
        ):
            raise NotPermittedError("round has terms that the patient's mandate does not permit")
        self._terms = terms
        if excess := sorted(self._required_fields - assignment.scope.fields):
            raise NotPermittedError(f"client reads the fields {excess}, which the round does not ask for")
        if (
            terms
            and mandate.terms
            and not self._read_columns
            and not terms.columns.items() <= mandate.terms.columns.items()
        ):
            raise NotPermittedError("an amendment has removed columns, so the participant needs read_columns")

    def _choose_computation(self, selection: Selection, check_cancellation: Callable[[], None]) -> Callable[[], Update]:
        """Decide without patient data, so that a device that declines reveals nothing and spends no budget."""
        assignment, read_records = selection.assignment, self._read_records
        if not assignment.query_kind:
            return lambda: self._prepare_call(selection, check_cancellation).train_update()
        query = parse_query(assignment.query_kind, assignment.query_definition, assignment.parameter_count)
        if isinstance(query, Evaluation):
            if self._skips_evaluation:
                raise UnsupportedQueryError("round evaluates the model, and the wrapped client has no method evaluate")
            return lambda: self._prepare_call(selection, check_cancellation).evaluate_model(query)
        if read_records is None:
            raise UnsupportedQueryError("round computes statistics, and the participant has no read_records")
        names = [column.name for column in query.columns]
        if unsigned := set(names).difference(*self._terms.columns.values() if self._terms else ()):
            raise NotPermittedError(f"query names the columns {sorted(unsigned)}, which the terms do not list")
        return lambda: encode_answer(query.compute_values(read_records(names)), assignment)

    def _run_in_background(self, selection: Selection, compute_update: Callable[[], Update]) -> Update:
        """Return by the training deadline, even if `fit` does not."""
        future: Future[Update] = Future()

        def run_training() -> None:
            try:
                future.set_result(compute_update())
            except Exception as error:
                future.set_exception(error)
            finally:
                self._trainer_lock.release()

        deadline = selection.compute_training_deadline()
        if self._trainer_lock.acquire(timeout=max(0, deadline - time.monotonic())):
            threading.Thread(target=run_training, daemon=True).start()
        if not wait([future], deadline - time.monotonic()).done:
            raise TimeoutError("fit did not return within remaining_seconds")
        return future.result()

    def _prepare_call(self, selection: Selection, check_cancellation: Callable[[], None]) -> ClientCall:
        data, columns = {}, self._terms.columns if self._terms else {}
        for name in sorted(selection.assignment.scope.fields):
            check_cancellation()
            data[name] = (
                self._read_columns(name, columns.get(name, ())) if self._read_columns else self._read_field(name)
            )
        check_cancellation()
        client = self._build_client(data)
        check_cancellation()
        # The models of cluster version 1, whose terms list no columns, are all in their clients' order.
        return ClientCall.prepare_call(
            client, selection, self._config, self._tensor_names, keeps_file_order=not any(columns.values())
        )
