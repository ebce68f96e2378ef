"""The turns of one study. It enforces the patient's own signed mandate, whatever a server asks for."""

import math
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, wait
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from fedfence.code_errors import has_method, unwrap_client
from fedfence.compact import allows_compact_payload, compact_payload
from fedfence.consent import MAX_CLOCK_OFFSET_MS, Mandate
from fedfence.device_messages import Assignment, MandateSigner
from fedfence.encoding import get_integer
from fedfence.errors import (
    AppTooOldError,
    InvalidDataError,
    MandateExpiredError,
    NoExamplesError,
    NoMandateError,
    NoRecordsError,
    NotEligibleError,
    NotPermittedError,
    NotReadyError,
    RefusalError,
    RejectionError,
    TrainerBlockedError,
    TrainingCodeError,
    UnavailableError,
    UnsupportedQueryError,
)
from fedfence.flower_app import FlowerApp
from fedfence.inference import Records
from fedfence.linked_patient import LinkedPatient
from fedfence.patient import Patient
from fedfence.query import RecordQuery, parse_query
from fedfence.session import Selection
from fedfence.signed_data import add_criteria_columns, check_index_alignment, reduce_table, select_signed_data
from fedfence.spending import find_listed_mandate, get_earlier_grant_limit, list_device_mandates
from fedfence.terms import Terms
from fedfence.training import ClientCall, FitClient, Scalar, Update, answer_query
from fedfence.transport import start_thread
from fedfence.watchdog import Watchdog

RecordReader = Callable[[list[str]], Mapping[str, Iterable[Any]]]

# The interval at which a waiting device looks for a revocation in its files.
POLL_SECONDS = 0.5
# Bounds the attempts of a ledger read within a session.
MANDATE_READ_ATTEMPT_COUNT = 4
NO_MANDATE_MESSAGE = "patient has no mandate for the study that names this device, or has revoked it"
_OTHER_CRITERIA_MESSAGE = "participant was built for other eligibility criteria: select the records and build it again"


@contextmanager
def report_unreadable_mandates() -> Iterator[None]:
    try:
        yield
    except (OSError, InvalidDataError) as error:
        raise NoMandateError(f"mandate cannot be read: {error}") from error


class _ReadError(NotReadyError):
    """A failure of a function that supplies data. It does not receive the model, so the model cannot cause one."""


@contextmanager
def _report_unreadable_records(terms: Terms | None) -> Iterator[None]:
    """Outside a private study, the app gets its own exception."""
    try:
        yield
    except Exception as error:
        if terms and terms.privacy and not isinstance(error, TrainingCodeError):
            raise _ReadError(f"device cannot read its records: {error!r}") from error
        raise


def _is_empty(values: Any) -> bool:
    try:
        return all(map(_is_empty, values.values())) if isinstance(values, Mapping) else len(values) == 0
    except TypeError:
        return False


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
    is_eligible: Callable[[Terms], bool | None] | None
    read_records: RecordReader | None
    # The app may have selected its records by these criteria, because no function that supplies data receives any.
    criteria: frozenset[tuple[str, str, str]] | None = None
    # Set from a successful check_readiness until the end of the session, or a NotReadyError.
    is_ready: bool = False
    # The result of _check_removed_columns for one version of the terms.
    _checked_terms_version: int = 0
    _has_removed_columns: bool = False
    # In a private study: the latest call of the training code, and one that has also outlasted a later turn.
    _latest_call: Future[Update | Exception] | None = None
    _blocking_call: Future[Update | Exception] | None = None
    _blocked_round: int | None = None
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
        if mandate.terms and mandate.terms.sample_definition is not None:
            raise AppTooOldError(
                "terms define their columns under samples, whose codes and windows the Python library cannot enforce: "
                "use the Go or phone library, or 'fedfence device run'"
            )
        self.is_ready, self._checked_terms_version = False, 0
        criteria = _get_criteria(mandate)
        if self.criteria is None:
            self.criteria = criteria
        if criteria != self.criteria:
            # The participant may be built for a later grant, of which it learns by checking in. It serves no round.
            if self._adopted_position:
                raise AppTooOldError(_OTHER_CRITERIA_MESSAGE)
        elif mandate.terms and self.is_eligible:
            evaluate_eligibility = partial(self._evaluate_eligibility, mandate)
            decision = self.patient.spending_file.decide_eligibility(mandate, mandate.terms, evaluate_eligibility)
            if not decision:
                raise (NoRecordsError if decision is None else NotEligibleError)(
                    "device has no eligible records for the study"
                )
        elif mandate.terms and mandate.terms.criteria:
            raise AppTooOldError("terms have eligibility criteria, so the participant needs is_eligible")
        self._adopted_position, self._terms = mandate.position, mandate.terms

    def _evaluate_eligibility(self, mandate: Mandate, terms: Terms) -> bool | None:
        """Return None if the device has no record yet."""
        result = self.is_eligible(terms) if self.is_eligible else None
        if not result and terms.criteria and self._may_read_outside_round(mandate):
            return None if all(_is_empty(self._read_field(name, terms)) for name in sorted(terms.columns)) else result
        return result

    def check_readiness(self, mandate: Mandate) -> None:
        """Read the records of a private study before a session's first check-in, and after a NotReadyError."""
        self._check_blocking_call()
        if not self.is_ready and self._terms and self._terms.privacy and self._may_read_outside_round(mandate):
            self._read_signed_fields(self._terms.columns)
        self.is_ready = True

    def _check_blocking_call(self) -> None:
        """Each further turn would spend budget on zeros. One is served, so that slow training causes no absence."""
        if self._blocking_call and not self._blocking_call.done():
            self.is_ready = False
            raise TrainerBlockedError("training code of an earlier round has not returned: restart the program")

    def _may_read_outside_round(self, mandate: Mandate) -> bool:
        """`read_field` receives no columns, so after an earlier grant it waits for _check_removed_columns."""
        is_unchecked = not self._checked_terms_version and get_earlier_grant_limit(self.patient.client, mandate)
        return bool(self.read_columns) or not (is_unchecked or self._has_removed_columns)

    def _read_field(self, name: str, terms: Terms | None) -> Any:
        columns = terms.columns.get(name, ()) if terms else ()
        return (
            self.read_columns(name, add_criteria_columns(columns, terms))
            if self.read_columns
            else self.read_field(name)
        )

    def _read_signed_fields(
        self, names: Iterable[str], check_cancellation: Callable[[], None] = lambda: None
    ) -> dict[str, Any]:
        """Return the only data that training code gets. Terms of cluster version 1 list no columns, and permit all."""
        data, terms = {}, self._terms
        indexes: list[Any] = []
        for name in sorted(names):
            check_cancellation()
            with _report_unreadable_records(terms):
                data[name] = self._read_field(name, terms)
                if terms and (columns := terms.columns.get(name)):
                    check_index_alignment(data[name], add_criteria_columns(columns, terms), indexes)
                    data[name] = select_signed_data(
                        data[name], columns, terms, columns if self.read_columns else [name]
                    )
        return data

    def _read_signed_records(self, names: list[str]) -> Records:
        if not names or not self.read_records:
            return {}
        with _report_unreadable_records(terms := self._terms):
            records = self.read_records(list(add_criteria_columns(names, terms)))
            check_index_alignment(records, add_criteria_columns(names, terms), [])
            return reduce_table(records, names, terms, names) if terms and terms.criteria else records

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
        self._check_assignment(mandate, assignment)
        if self._terms:
            self._terms.check_model_graph(assignment.model)
        self._check_removed_columns(selection, check_cancellation)
        read_inputs = self._choose_computation(selection, check_cancellation)
        privacy = self._terms.privacy if self._terms else None
        check_cancellation()
        if not privacy:
            # The thread is that of a private study, so that a trial without privacy reveals code that cannot run on it.
            update = start_thread(read_inputs()).result()
            return Contribution(self._sign_update(mandate, assignment, update), update)
        self._check_blocking_call()
        if assignment.round == self._blocked_round:
            # A device loses its appointment while it is not ready.
            raise RefusalError("not_due", "the device has answered this round with zeros")
        self.patient.spending_file.charge_budget(mandate, privacy, check_cancellation=check_cancellation)
        try:
            compute_update = read_inputs()
            if time.monotonic() >= selection.compute_training_deadline():
                raise UnavailableError("records were read after the round's training deadline")
        except Exception:
            self.patient.spending_file.refund_charge(mandate, privacy)
            raise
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
        if _get_criteria(mandate) != self.criteria:
            raise NotPermittedError(_OTHER_CRITERIA_MESSAGE)

    def _check_removed_columns(self, selection: Selection, check_cancellation: Callable[[], None]) -> None:
        """An app that does not receive its columns may read any that the study has ever listed."""
        terms, version = self._terms, selection.assignment.terms_version
        if self.read_columns or not terms:
            return
        if version != self._checked_terms_version:
            limits = build_read_limits(selection.compute_training_deadline(), check_cancellation)
            earlier_terms = self._fetch_earlier_terms(version, **limits)
            self._has_removed_columns = any(_lacks_columns(terms, earlier.columns) for earlier in earlier_terms)
            self._checked_terms_version = version
        if self._has_removed_columns:
            raise NotPermittedError("an amendment has removed columns, so the participant needs read_columns")

    def _fetch_earlier_terms(self, end_version: int, **limits: Any) -> Iterator[Terms]:
        request = {"studyId": self.study_id, "firstVersion": 1}
        while request["firstVersion"] < end_version:
            if not (
                versions := self.patient.client.call_ledger("StudyService/ListTerms", request, **limits).get("terms")
            ):
                raise UnavailableError(f"ledger lists no terms of version {request['firstVersion']}")
            for version in versions:
                if get_integer(version, "version") < end_version and (terms := Terms.parse_json(version)):
                    yield terms
            request["firstVersion"] = get_integer(versions[-1], "version") + 1

    def _choose_computation(
        self, selection: Selection, check_cancellation: Callable[[], None]
    ) -> Callable[[], Callable[[], Update]]:
        """Return a function that reads the round's data without its model, and returns the computation of the update.

        It decides without patient data, so that a device that declines reveals nothing and spends no budget.
        """
        assignment, terms = selection.assignment, self._terms

        def read_fields() -> Callable[[], ClientCall]:
            data = self._read_signed_fields(assignment.scope.fields, check_cancellation)
            return partial(self._prepare_call, selection, data, check_cancellation)

        def read_training_inputs() -> Callable[[], Update]:
            prepare_call = read_fields()
            return lambda: prepare_call().train_update()

        if not assignment.query_kind:
            return read_training_inputs
        query = parse_query(assignment.query_kind, assignment.query_definition, assignment.parameter_count)
        names, needs_client = query.list_column_names(), not isinstance(query, RecordQuery)
        if needs_client and _lacks_evaluation(self.build_client):
            raise UnsupportedQueryError("round evaluates the model, and the client's class has no method evaluate")
        if names and self.read_records is None:
            raise UnsupportedQueryError("round's query reads columns, and the participant has no read_records")
        if unsigned := set(names).difference(*terms.columns.values() if terms else ()):
            raise NotPermittedError(f"query names the columns {sorted(unsigned)}, which the terms do not list")

        def read_query_inputs() -> Callable[[], Update]:
            records = self._read_signed_records(names)
            prepare_call = read_fields() if needs_client else None
            return partial(answer_query, query, assignment, records, terms, prepare_call)

        return read_query_inputs

    def _run_in_background(
        self, selection: Selection, compute_update: Callable[[], Update], check_cancellation: Callable[[], None]
    ) -> Update | Exception:
        """Return by the training deadline, even if `fit` does not, unless it holds the GIL."""
        deadline = selection.compute_training_deadline()

        def run_training() -> Update | Exception:
            try:
                return compute_update()
            except SystemExit as error:
                return RuntimeError(f"training code called sys.exit({error.code!r})")
            except Exception as error:
                return error
            except BaseException as error:
                # Such as a panic of a Rust extension. Signals interrupt only the main thread, so the code raised it.
                return RuntimeError(f"training code raised {error!r}")

        def wait_for_call(call: Future[Update | Exception]) -> bool:
            while not wait([call], min(POLL_SECONDS, deadline - time.monotonic())).done:
                if time.monotonic() >= deadline:
                    return False
                check_cancellation()
            return True

        if self._latest_call and not wait_for_call(self._latest_call):
            self._blocking_call, self._blocked_round = self._latest_call, selection.assignment.round
            return build_timeout_error()
        self._latest_call = call = start_thread(run_training)
        return call.result() if wait_for_call(call) else build_timeout_error()

    def _prepare_call(
        self, selection: Selection, data: dict[str, Any], check_cancellation: Callable[[], None]
    ) -> ClientCall:
        check_cancellation()
        if (client := unwrap_client(self.build_client(data))) is None:
            raise NoExamplesError("build_client returned None")
        check_cancellation()
        # The models of cluster version 1, whose terms list no columns, are all in their clients' order.
        return ClientCall.prepare_call(
            client,
            selection.assignment,
            self.config,
            self.tensor_names,
            keeps_file_order=not (self._terms and any(self._terms.columns.values())),
            deadline=selection.compute_training_deadline(),
        )


def _lacks_evaluation(build_client: Any) -> bool:
    """Only a client's class shows that before any data is read. A FlowerApp gets its methods from its app."""
    return (
        isinstance(build_client, type)
        and has_method(build_client, "fit")
        and not (has_method(build_client, "evaluate") or issubclass(build_client, FlowerApp))
    )


def _lacks_columns(terms: Terms, columns_by_field: Mapping[str, Collection[str]]) -> bool:
    """Terms of cluster version 1 list no columns, and permit all."""
    return any(listed and set(columns_by_field.get(name, ())) - set(listed) for name, listed in terms.columns.items())


def _get_criteria(mandate: Mandate) -> frozenset[tuple[str, str, str]]:
    return frozenset(mandate.terms.criteria if mandate.terms else ())


def build_timeout_error() -> TimeoutError:
    return TimeoutError("fit did not return within remaining_seconds")
