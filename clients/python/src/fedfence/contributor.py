"""The turns of one study. It enforces the patient's own signed mandate, whatever a server asks for."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import wait
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from fedfence.code_errors import unwrap_client
from fedfence.columns_file import FieldColumns, merge_columns
from fedfence.compact import allows_compact_payload, compact_payload
from fedfence.consent import MAX_CLOCK_OFFSET_MS, Mandate
from fedfence.device_messages import Assignment, MandateSigner
from fedfence.encoding import get_integer
from fedfence.errors import (
    InvalidDataError,
    MandateExpiredError,
    NoExamplesError,
    NoMandateError,
    NotEligibleError,
    NotPermittedError,
    RejectionError,
    TrainingCodeError,
    UnavailableError,
    UnsupportedQueryError,
)
from fedfence.linked_patient import LinkedPatient
from fedfence.patient import Patient
from fedfence.query import Evaluation, parse_query
from fedfence.session import Selection
from fedfence.spending import find_listed_mandate, list_device_mandates
from fedfence.terms import Terms
from fedfence.training import ClientCall, FitClient, Scalar, Update, encode_answer
from fedfence.transport import start_thread
from fedfence.watchdog import Watchdog

RecordReader = Callable[[list[str]], Mapping[str, Iterable[Any]]]

# The interval at which a waiting device looks for a revocation in its files.
POLL_SECONDS = 0.5
# Bounds how long a read of the mandates delays a check-in.
MANDATE_READ_ATTEMPT_COUNT = 4
# Bounds how long an unreachable ledger delays training.
_OPTIONAL_READ_TIMEOUT_SECONDS = 5
NO_MANDATE_MESSAGE = "patient has no mandate for the study that names this device, or has revoked it"
_OTHER_CRITERIA_MESSAGE = "participant was built for other eligibility criteria: select the records and build it again"


@contextmanager
def report_unreadable_mandates() -> Iterator[None]:
    try:
        yield
    except (OSError, InvalidDataError) as error:
        raise NoMandateError(f"mandate cannot be read: {error}") from error


def build_read_limits(deadline: float, check_cancellation: Callable[[], None]) -> dict[str, Any]:
    """Return the keyword arguments of Client.call_ledger for a read within a session."""
    return {"deadline": deadline, "retry_budget": MANDATE_READ_ATTEMPT_COUNT, "check_cancellation": check_cancellation}


@dataclass(frozen=True)
class Contribution:
    """A signed upload. In a private study, the caller must stop `watchdog` before it sends one."""

    upload: bytes
    update: Update
    training_error: Exception | None = None
    watchdog: Watchdog | None = None


@dataclass
class Contributor:
    """The attributes up to `read_records` are the arguments of a Participant."""

    patient: Patient | LinkedPatient
    study_id: int
    build_client: Callable[[dict[str, Any]], FitClient]
    read_field: Callable[[str], Any]
    read_columns: Callable[[str, tuple[str, ...]], Any] | None
    config: dict[str, Scalar]
    tensor_names: Sequence[str] | None
    is_eligible: Callable[[Terms], bool] | None
    read_records: RecordReader | None
    required_fields: frozenset[str] = frozenset()
    skips_evaluation: bool = False
    # The app has selected its records by these criteria, because no function that supplies data receives any.
    criteria: frozenset[tuple[str, str, str]] | None = None
    # Without read_columns, the app may read every column of this and all earlier mandates.
    _signed_columns: FieldColumns = field(default_factory=dict)
    _trainer_lock: threading.Lock = field(default_factory=threading.Lock)
    # The terms of the mandate at the adopted position, or of its latest assignment.
    _adopted_position: int = 0
    _terms: Terms | None = None
    # Expiry on the monotonic clock, by mandate position. The wall clock may be wrong.
    _expiry_times: dict[int, float] = field(default_factory=dict)

    def get_mandate(self) -> Mandate:
        with report_unreadable_mandates():
            mandate = self.patient.get_mandate(self.study_id)
        if mandate is None or self.patient.device_key.public_key not in mandate.grant.device_keys:
            raise NoMandateError(NO_MANDATE_MESSAGE)
        if time.monotonic() >= self._expiry_times.get(mandate.position, math.inf):
            raise MandateExpiredError("patient's mandate for the study has expired")
        return mandate

    def check_mandate(self, mandate: Mandate) -> None:
        if self.get_mandate().position != mandate.position:
            raise NoMandateError("a new grant has superseded the mandate")

    def adopt_mandate(self, mandate: Mandate) -> None:
        """Evaluate eligibility, once per grant."""
        if mandate.position == self._adopted_position:
            return
        if mandate.terms and not self.read_columns:
            columns = merge_columns(self._signed_columns, mandate.terms.columns)
            self._signed_columns = self.patient.spending_file.record_signed_columns(self.study_id, columns)
        criteria = _get_criteria(mandate)
        if self.criteria is None:
            self.criteria = criteria
        if criteria != self.criteria:
            # The participant may be built for a later grant, of which it learns by checking in. It serves no round.
            if self._adopted_position:
                raise NotEligibleError(_OTHER_CRITERIA_MESSAGE)
        elif mandate.terms and self.is_eligible:
            if not self.patient.spending_file.decide_eligibility(mandate, mandate.terms, self.is_eligible):
                raise NotEligibleError("device has no eligible records for the study")
        elif mandate.terms and mandate.terms.criteria:
            raise NotEligibleError("terms have eligibility criteria, so the participant needs is_eligible")
        self._adopted_position, self._terms = mandate.position, mandate.terms

    def compute_terms_hash(self) -> bytes:
        return self._terms.compute_hash() if self._terms else b""

    def check_refusal_cause(self, mandate: Mandate, needs_mandate_check: bool, **limits: Any) -> None:
        """Raise a NoMandateError if the ledger shows that the mandate has ended, or that its budget is spent."""
        patient, privacy = self.patient, self._terms.privacy if self._terms else None
        may_be_exhausted = privacy and patient.spending_file.may_be_exhausted(mandate, privacy)
        if not may_be_exhausted and not needs_mandate_check:
            return
        known_hashes = [mandate.grant.terms_hash] if mandate.terms else []
        try:
            response = list_device_mandates(patient.client, patient.id, patient.device_key, known_hashes, **limits)
        except (UnavailableError, RejectionError):
            # The caller reports the refusal, and a later one leads to another check.
            return
        if listed := find_listed_mandate(response, self.study_id):
            if privacy and may_be_exhausted:
                patient.spending_file.check_remaining_budget(mandate, privacy, get_integer(listed, "spent"))
        elif get_integer(response.get("cluster", {}), "timeMs") >= mandate.grant.expiry_ms - MAX_CLOCK_OFFSET_MS:
            self._expiry_times = {mandate.position: -math.inf}
        else:
            patient.store.apply_update(lambda state: state.drop_mandate(self.study_id, mandate.position))
            patient.store.save_or_warn()
        self.get_mandate()

    def compute_contribution(
        self, mandate: Mandate, selection: Selection, check_cancellation: Callable[[], None]
    ) -> Contribution:
        assignment = selection.assignment
        expiry_time = selection.convert_ledger_time(mandate.grant.expiry_ms - MAX_CLOCK_OFFSET_MS)
        self._expiry_times = {mandate.position: expiry_time}
        if isinstance(self.patient, LinkedPatient) and not self.read_columns:
            limits = build_read_limits(selection.compute_training_deadline(), check_cancellation)
            self._signed_columns = self.patient.complete_columns(mandate, self._signed_columns, **limits)
        self._check_assignment(mandate, assignment)
        compute_update = self._choose_computation(selection, check_cancellation)
        privacy = self._terms.privacy if self._terms else None
        check_cancellation()
        if not privacy:
            update = compute_update()
            return Contribution(self._sign_update(mandate, assignment, update), update)
        now = time.monotonic()
        read_deadline = now + min(_OPTIONAL_READ_TIMEOUT_SECONDS, (selection.compute_upload_deadline() - now) / 4)
        self.patient.spending_file.charge_budget(
            mandate, privacy, **build_read_limits(read_deadline, check_cancellation)
        )
        zeros = Update(bytes(2 * assignment.count_clipped_values()))
        watchdog = Watchdog(
            self.patient, mandate, selection, self._sign_update(mandate, assignment, zeros), expiry_time
        )
        try:
            result = self._run_in_background(selection, compute_update, check_cancellation)
            check_cancellation()
            if isinstance(result, Update):
                return Contribution(self._sign_update(mandate, assignment, result), result, None, watchdog)
            if not isinstance(result, TrainingCodeError):
                # Otherwise a model that fails only on certain records would reveal them through the manifest.
                return Contribution(watchdog.upload, zeros, result, watchdog)
        except BaseException:
            watchdog.stop_process()
            raise
        watchdog.stop_process()
        # After this deadline, the watchdog may have sent its zeros.
        if time.monotonic() < selection.compute_training_deadline():
            self.patient.spending_file.refund_charge(mandate, privacy)
        raise result

    def _sign_update(self, mandate: Mandate, assignment: Assignment, update: Update) -> bytes:
        payload = update.payload
        if allows_compact_payload(assignment):
            payload = compact_payload(payload, assignment.count_clipped_values(), update.scale_exponent)
        signer = MandateSigner(self.patient.client.cluster_id, self.patient.device_key, self.study_id, mandate.index)
        return signer.encode_upload(assignment, update.weight, payload, update.scale_exponent)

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
        if excess := sorted(self.required_fields - assignment.scope.fields):
            raise NotPermittedError(f"client reads the fields {excess}, which the round does not ask for")
        if _get_criteria(mandate) != self.criteria:
            raise NotPermittedError(_OTHER_CRITERIA_MESSAGE)
        if terms and any(
            columns and set(self._signed_columns.get(name, ())) - set(columns)
            for name, columns in terms.columns.items()
        ):
            raise NotPermittedError("an amendment has removed columns, so the participant needs read_columns")

    def _choose_computation(self, selection: Selection, check_cancellation: Callable[[], None]) -> Callable[[], Update]:
        """Decide without patient data, so that a device that declines reveals nothing and spends no budget."""
        assignment, read_records = selection.assignment, self.read_records
        if not assignment.query_kind:
            return lambda: self._prepare_call(selection, check_cancellation).train_update()
        query = parse_query(assignment.query_kind, assignment.query_definition, assignment.parameter_count)
        if isinstance(query, Evaluation):
            if self.skips_evaluation:
                raise UnsupportedQueryError("round evaluates the model, and the wrapped client has no method evaluate")
            return lambda: self._prepare_call(selection, check_cancellation).evaluate_model(query)
        if read_records is None:
            raise UnsupportedQueryError("round computes statistics, and the participant has no read_records")
        names = [column.name for column in query.columns]
        if unsigned := set(names).difference(*self._terms.columns.values() if self._terms else ()):
            raise NotPermittedError(f"query names the columns {sorted(unsigned)}, which the terms do not list")
        return lambda: encode_answer(query.compute_values(read_records(names)), assignment)

    def _run_in_background(
        self, selection: Selection, compute_update: Callable[[], Update], check_cancellation: Callable[[], None]
    ) -> Update | Exception:
        """Return by the training deadline, even if `fit` does not, unless it holds the GIL."""
        deadline, timeout_error = selection.compute_training_deadline(), build_timeout_error()

        def run_training() -> Update | Exception:
            # The call of an earlier round may still run.
            if not self._trainer_lock.acquire(timeout=max(0, deadline - time.monotonic())):
                return timeout_error
            try:
                return compute_update()
            except SystemExit as error:
                return RuntimeError(f"training code called sys.exit({error.code!r})")
            except Exception as error:
                return error
            finally:
                self._trainer_lock.release()

        future = start_thread(run_training)
        while not wait([future], min(POLL_SECONDS, deadline - time.monotonic())).done:
            if time.monotonic() >= deadline:
                return timeout_error
            check_cancellation()
        return future.result()

    def _prepare_call(self, selection: Selection, check_cancellation: Callable[[], None]) -> ClientCall:
        data, columns = {}, self._terms.columns if self._terms else {}
        for name in sorted(selection.assignment.scope.fields):
            check_cancellation()
            data[name] = self.read_columns(name, columns.get(name, ())) if self.read_columns else self.read_field(name)
        check_cancellation()
        if (client := unwrap_client(self.build_client(data))) is None:
            raise NoExamplesError("build_client returned None")
        check_cancellation()
        # The models of cluster version 1, whose terms list no columns, are all in their clients' order.
        return ClientCall.prepare_call(
            client, selection, self.config, self.tensor_names, keeps_file_order=not any(columns.values())
        )


def _get_criteria(mandate: Mandate) -> frozenset[tuple[str, str, str]]:
    return frozenset(mandate.terms.criteria if mandate.terms else ())


def build_timeout_error() -> TimeoutError:
    return TimeoutError("fit did not return within remaining_seconds")
