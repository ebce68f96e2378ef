"""The loop around a Session, which all ways of running a participant share."""

import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager, suppress
from copy import deepcopy
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from fedfence.consent import ALL_STUDIES, Mandate
from fedfence.contributor import (
    NO_MANDATE_MESSAGE,
    POLL_SECONDS,
    Contribution,
    Contributor,
    build_read_limits,
    build_timeout_error,
    report_unreadable_mandates,
)
from fedfence.device_status import StatusReporter
from fedfence.errors import (
    AppTooOldError,
    BudgetExhaustedError,
    FedfenceError,
    MissingColumnError,
    NoMandateError,
    NotReadyError,
    RefusalError,
    RejectionError,
    TrainingCodeError,
    UnavailableError,
)
from fedfence.linked_patient import LinkedPatient
from fedfence.patient import Patient
from fedfence.revoker import DeviceKeyReplacedError
from fedfence.schedule import LINKING_PERIOD_SECONDS, LINKING_READ_SECONDS, Schedule
from fedfence.schedule_file import decode_schedule, encode_schedule
from fedfence.session import CheckInResult, Selection, Session
from fedfence.training import Update
from fedfence.transport import start_thread
from fedfence.watchdog import upload_orphaned_zeros

# After this time, a device looks again for its first record, or resends a pending revocation.
_LOCAL_RETRY_SECONDS = 15
_ZEROS_RETRY_SECONDS = 2
_WAITING_REFUSALS = ("no_open_round", "not_due")
_ROUTINE_REFUSALS = ("cohort_full", "round_closed")

_logger = logging.getLogger("fedfence")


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
    """The caller has set its event, or the session has ended."""


@dataclass
class ServedStudies:
    """What a Participant or a ParticipantGroup keeps between its sessions."""

    patient: Patient | LinkedPatient
    # ALL_STUDIES in a group.
    study_id: int
    find_contributor: Callable[[Mandate], Contributor | None]
    # It is used only if the schedule file is unreadable.
    schedule: Schedule | None = None
    # By mandate position.
    contributors: dict[int, Contributor | None] = field(default_factory=dict)
    # By mandate position: the time until which a group does not serve the study.
    resume_times: dict[int, float] = field(default_factory=dict)


@dataclass(frozen=True)
class _Turn:
    mandate: Mandate
    selection: Selection
    check_cancellation: Callable[[], None]


class SessionLoop:
    """One run of a participant. The calling thread sends all requests to aggregators, on one connection."""

    def __init__(
        self, served: ServedStudies, deadline: float = math.inf, stop_event: threading.Event | None = None
    ) -> None:
        self._served, self._patient = served, served.patient
        self._is_group = served.study_id == ALL_STUDIES
        self._deadline = deadline
        self._stop_event = stop_event or threading.Event()
        self._is_closed = self._is_single_round = False
        self._outcome: Outcome | None = None
        self._turns: dict[Future[Contribution], _Turn] = {}
        # It serializes _resend_revocations, which alone writes the next two attributes.
        self._revocation_mutex = threading.Lock()
        self._revocation: Future[Any] | None = None
        self._revocation_time = -math.inf
        # When to send the zeros of a crashed turn again. It is infinite if there are none.
        self._zeros_retry_time = math.inf
        self._background_read: Future[None] | None = None
        # The mandate_read_time at which _background_read started.
        self._started_read_time = -math.inf
        # By mandate position: when to read the records again after a NotReadyError.
        self._readiness_times: dict[int, float] = {}
        for contributor in filter(None, served.contributors.values()):
            contributor.is_ready = False

        # The monotonic clock stops while a device sleeps, so the saved times are better than those in memory.
        saved, self._key = self._patient.schedule_file.read_entries(), f"schedule/{served.study_id}"
        schedule = decode_schedule(saved.get(self._key, {}))
        self._statuses = StatusReporter(self._patient, f"statuses/{served.study_id}", saved)
        self._saved_schedule = deepcopy(schedule)
        self._schedule = served.schedule = schedule or served.schedule or self._create_schedule()
        if isinstance(self._patient, LinkedPatient) and not self._patient.mandates_file.has_state():
            self._schedule.mandate_read_time = time.monotonic()
        self._session = Session(self._patient.client, self._patient.device_key, self._schedule, deadline)
        with suppress(AttributeError, KeyError, TypeError, ValueError):
            self._session.device.token = bytes.fromhex(saved["token"])
            # Reads of the mandates tell a linked device of other aggregators, so a new process need not ask.
            delays_discovery = isinstance(self._patient, LinkedPatient) and bool(saved["token"])
            self._patient.client.directory.restore_servers(saved["servers"], delays_discovery=delays_discovery)

    def run_session(self) -> float:
        """Return the earliest useful time of the next session."""
        self._run_until(self._deadline, ends_when_idle=True)
        if self._patient.has_pending_revocations():
            return time.monotonic()
        check_in_times = [study.check_in_time for study in self._schedule.studies.values()]
        retry_times = [self._zeros_retry_time, *self._readiness_times.values()]
        return min([self._schedule.mandate_read_time, *check_in_times, *retry_times])

    def run_rounds(self) -> None:
        self._request_mandates()
        self._run_until(math.inf)

    def run_round(self, deadline: float) -> Outcome:
        self._is_single_round = True
        if self._awaits_grants() or self._schedule.exhausted_positions:
            self._request_mandates()
        self._run_until(deadline)
        if self._outcome is None:
            raise UnavailableError("the device's next appointment is after the timeout")
        return self._outcome

    def _awaits_grants(self) -> bool:
        # _adopt_mandates reports the error, after the session has begun to send pending revocations.
        with suppress(NoMandateError), report_unreadable_mandates():
            return self._is_group or self._patient.get_mandate(self._served.study_id) is None
        return False

    def _create_schedule(self) -> Schedule:
        schedule, read_time = Schedule(), time.monotonic()
        if isinstance(self._patient, LinkedPatient) and self._awaits_grants():
            schedule.linking_end_time = read_time + LINKING_PERIOD_SECONDS
            read_time = max(self._patient.sync_time, read_time - LINKING_READ_SECONDS)
        schedule.record_mandate_read(read_time)
        return schedule

    def _request_mandates(self) -> None:
        """The start of a long-running participant counts as a request of the app."""
        patient, now = self._patient, time.monotonic()
        if isinstance(patient, LinkedPatient) and now > patient.sync_time + LINKING_READ_SECONDS:
            self._schedule.mandate_read_time = now

    def _run_until(self, end_time: float, *, ends_when_idle: bool = False) -> None:
        try:
            with self._resend_revocations_in_background():
                with suppress(_StopError):
                    self._send_orphaned_zeros()
                    while self._outcome is None and self._run_step(end_time, ends_when_idle):
                        self._check_stop()
                # The read ends at `end_time` or after the stop event. After an error, it is due in the next session.
                if self._background_read and not self._background_read.exception():
                    self._read_due_mandates(end_time)
            self._check_replaced_key()
        except Exception as error:
            # The program may exit after an error, and each later session may end with the same.
            self._wait_for_revocation(end_time)
            if isinstance(error, NoMandateError) and (end_time < math.inf or not ends_when_idle):
                self._retry_final_revocations(end_time)
            self._check_replaced_key()
            raise
        finally:
            self._is_closed = True
            for future, turn in self._turns.items():
                self._session.end_turn(turn.mandate.grant.study_id, turn.selection, has_upload=False)
                future.add_done_callback(_discard_contribution)
            self._session.device.close_connection()
            if not self._stop_event.is_set():
                self._statuses.start_due_report(end_time)
                self._statuses.wait_for_report()
            self._save_schedule()

    def _send_orphaned_zeros(self) -> None:
        # The stop event may interrupt the upload.
        self._zeros_retry_time = time.monotonic()
        has_unsent = upload_orphaned_zeros(self._patient, self._session.device, self._check_stop)
        self._zeros_retry_time = time.monotonic() + _ZEROS_RETRY_SECONDS if has_unsent else math.inf

    def _check_replaced_key(self) -> None:
        """The app must tell the patient, and no later session has this error."""
        revocation = self._revocation
        error = revocation.exception() if revocation and revocation.done() else None
        if isinstance(error, DeviceKeyReplacedError):
            raise error

    def _wait_for_revocation(self, end_time: float) -> None:
        while self._revocation and time.monotonic() < end_time and not self._stop_event.is_set():
            if wait([self._revocation], min(POLL_SECONDS, end_time - time.monotonic())).done:
                break

    def _retry_final_revocations(self, end_time: float) -> None:
        """The device may have been unlinked during _wait_for_revocation."""
        with suppress(NoMandateError), report_unreadable_mandates():
            while time.monotonic() < end_time and self._awaits_final_revocations():
                self._resend_revocations()
                if self._stop_event.wait(min(POLL_SECONDS, end_time - time.monotonic())):
                    break
        # The thread stores the ledger's answer last. Without that, a later session could end a new mandate.
        self._wait_for_revocation(end_time)

    def _run_step(self, end_time: float, ends_when_idle: bool) -> bool:
        """Do the most urgent work, or wait. Return whether the session continues."""
        session = self._session
        self._check_replaced_key()
        self._resend_revocations()
        self._save_schedule()
        if session.results:
            result = session.results.popleft()
            self._handle_errors(result.mandate, partial(self._start_turn, result))
            return True
        if future := next((future for future in self._turns if future.done()), None):
            turn = self._turns.pop(future)
            self._handle_errors(turn.mandate, partial(self._finish_turn, turn, future.result))
            return True
        self._read_due_mandates(end_time)
        try:
            self._adopt_mandates()
        except NoMandateError:
            if not self._background_read:
                raise
            # The read may bring a new mandate, or explain why there is none.
            wait([self._background_read])
            return True
        self._statuses.start_due_report(end_time)
        check_in_time, now = session.get_next_time(), time.monotonic()
        if now >= end_time:
            return False
        if check_in_time <= now:
            session.send_check_in(end_time, self._check_stop)
            return True
        # The retries must not delay a turn's upload. A session without a timeout leaves them to the next one.
        defers_zeros = self._turns or (ends_when_idle and end_time == math.inf)
        zeros_time = math.inf if defers_zeros else self._zeros_retry_time
        if zeros_time <= now:
            self._send_orphaned_zeros()
            return True
        session.close_unneeded_connection()
        read_time = math.inf if self._background_read else self._schedule.mandate_read_time
        next_time = min(check_in_time, read_time, zeros_time, end_time)
        tasks: list[Future[Any]] = [*self._turns, *filter(None, [self._revocation, self._background_read])]
        if tasks:
            wait(tasks, min(POLL_SECONDS, next_time - now), FIRST_COMPLETED)
        elif ends_when_idle and end_time in (next_time, math.inf):
            return False
        else:
            self._stop_event.wait(min(POLL_SECONDS, next_time - now))
        return True

    def _check_stop(self) -> None:
        if self._is_closed or self._stop_event.is_set():
            raise _StopError

    def _save_schedule(self) -> None:
        if self._schedule != self._saved_schedule:
            self._saved_schedule = deepcopy(self._schedule)
            token, servers = self._session.device.token.hex(), self._patient.client.directory.encode_servers()
            self._patient.schedule_file.update_entries(
                {"token": token, "servers": servers, self._key: encode_schedule(self._schedule)}
            )

    def _resend_revocations(self) -> None:
        with self._revocation_mutex:
            now = time.monotonic()
            if self._revocation and self._revocation.done():
                if isinstance(error := self._revocation.exception(), DeviceKeyReplacedError):
                    # _check_replaced_key raises it on the session's thread.
                    return
                if error:
                    _logger.warning("revocation has no receipt: %s", error)
                is_refused = error and not isinstance(error, UnavailableError)
                self._revocation = None
                self._revocation_time = now + (_LOCAL_RETRY_SECONDS if is_refused else POLL_SECONDS)
            elif not self._revocation and now >= self._revocation_time and self._patient.needs_resend():
                self._revocation = start_thread(self._patient.resend_revocations)

    @contextmanager
    def _resend_revocations_in_background(self) -> Iterator[None]:
        """Check-ins, uploads and the app's code block the loop's thread, and must not delay a pending revocation."""
        has_ended = threading.Event()

        def poll_revocations() -> None:
            while not has_ended.wait(POLL_SECONDS):
                self._resend_revocations()

        self._resend_revocations()
        poller = start_thread(poll_revocations)
        try:
            yield
        finally:
            has_ended.set()
            wait([poller])

    def _read_due_mandates(self, deadline: float) -> None:
        """Check-ins continue under the stored mandates meanwhile, because an aggregator refuses one that has ended."""
        read_time = self._schedule.mandate_read_time
        if read := self._background_read:
            if read.done():
                self._background_read = None
                self._finish_read(read.result, deadline)
                if read_time != self._started_read_time:
                    # Its list may precede the grant for which another read was requested.
                    self._schedule.mandate_read_time = read_time
        elif read_time <= time.monotonic() < deadline:
            self._background_read = start_thread(partial(self._sync_mandates, deadline))
            self._started_read_time = read_time

    def _sync_mandates(self, deadline: float) -> None:
        if isinstance(self._patient, LinkedPatient):
            self._patient.sync_mandates(**build_read_limits(deadline, self._check_stop))

    def _finish_read(self, get_result: Callable[[], None], deadline: float) -> None:
        try:
            get_result()
        except NoMandateError:
            # _adopt_mandates reports an unlinked patient, after any pending revocation.
            pass
        except (UnavailableError, RejectionError) as error:
            # NoMandateError would report the end of a mandate that the device has never read.
            has_no_file = isinstance(self._patient, LinkedPatient) and not self._patient.mandates_file.path.exists()
            requests = self._patient.store.load_state(skips_errors=True).list_revocations(self._served.study_id)
            is_revoked = any(not request.needs_lookup() for request in requests)
            if has_no_file and not self._is_group and not is_revoked and self._awaits_grants():
                self._wait_for_revocation(deadline)
                raise
            _logger.warning("mandates were not read: %s", error)
            self._schedule.record_read_failure(time.monotonic())
            return
        if not self._awaits_grants():
            self._schedule.linking_end_time = time.monotonic()
        self._schedule.record_mandate_read(time.monotonic())

    def _adopt_mandates(self) -> None:
        """Tell the session which studies to serve. A single participant gets the reason for which it must stop."""
        served, memberships = self._served, {}

        def adopt_mandate(mandate: Mandate) -> None:
            if mandate.position not in served.contributors:
                served.contributors[mandate.position] = served.find_contributor(mandate)
            if contributor := served.contributors[mandate.position]:
                if mandate.position in self._schedule.exhausted_positions:
                    raise BudgetExhaustedError("patient's privacy budget for the study is spent")
                contributor.get_mandate()
                # A turn under a superseded mandate must end before the contributor changes its terms.
                if mandate.grant.study_id not in self._session.selected_ids:
                    contributor.adopt_mandate(mandate)
                if self._check_readiness(contributor, mandate):
                    memberships[mandate.grant.study_id] = mandate, contributor.compute_terms_hash()
                    self._statuses.record_status(mandate)
            elif self._is_group:
                self._statuses.record_status(mandate, AppTooOldError("group has no participant for the study"))

        with report_unreadable_mandates():
            mandates = self._patient.list_mandates()
            if not mandates and self._awaits_final_revocations():
                self._session.adopt_memberships({})
                return
        positions = {mandate.position for mandate in mandates}
        self._readiness_times = {key: value for key, value in self._readiness_times.items() if key in positions}
        for mandate in mandates:
            self._schedule.grant_position = max(self._schedule.grant_position, mandate.position)
            names_device = self._patient.device_key.public_key in mandate.grant.device_keys
            if names_device and time.monotonic() >= served.resume_times.get(mandate.position, -math.inf):
                try:
                    adopt_mandate(mandate)
                except Exception as error:
                    self._statuses.record_status(mandate, error)
                    if not self._is_group:
                        raise
                    if mandate.position not in served.resume_times:
                        _logger.warning("study %d is not served: %r", mandate.grant.study_id, error)
                    served.resume_times[mandate.position] = time.monotonic() + _LOCAL_RETRY_SECONDS
        if not memberships and not self._readiness_times and not self._is_group:
            raise NoMandateError(NO_MANDATE_MESSAGE)
        self._session.adopt_memberships(memberships)

    def _check_readiness(self, contributor: Contributor, mandate: Mandate) -> bool:
        if time.monotonic() < self._readiness_times.get(mandate.position, -math.inf):
            return False
        is_retry = self._readiness_times.pop(mandate.position, None) is not None
        try:
            contributor.check_readiness(mandate)
        except NotReadyError as error:
            self._statuses.record_status(mandate, error)
            if self._is_single_round:
                raise
            if not is_retry:
                _logger.warning("study %d is not served for now: %s", mandate.grant.study_id, error)
            delay_seconds = min(_LOCAL_RETRY_SECONDS, mandate.round_ms / 1000 or math.inf)
            self._readiness_times[mandate.position] = time.monotonic() + delay_seconds
        return contributor.is_ready

    def _awaits_final_revocations(self) -> bool:
        """Raise the error of an unlinked patient, but only once no revocation is pending: no later session sends it."""
        error = self._patient.find_pairing_error() if isinstance(self._patient, LinkedPatient) else None
        if error and not self._patient.has_pending_revocations():
            raise error
        return error is not None

    def _handle_errors(self, mandate: Mandate, run_action: Callable[[], None]) -> None:
        study_id = mandate.grant.study_id
        try:
            run_action()
        except _StopError:
            raise
        except BudgetExhaustedError:
            # _adopt_mandates reports it.
            self._schedule.exhausted_positions.append(mandate.position)
        except Exception as error:
            code = error.code if isinstance(error, RefusalError) else ""
            is_training_error = isinstance(error, TrainingCodeError) or not isinstance(error, FedfenceError)
            if code in _WAITING_REFUSALS:
                return
            if isinstance(error, NotReadyError) and (contributor := self._served.contributors[mandate.position]):
                contributor.is_ready = False
            # A private study turns every failure that a model can cause into zeros, so none arrives here.
            if isinstance(error, NotReadyError | TrainingCodeError | MissingColumnError):
                self._statuses.record_status(mandate, error, is_turn=True)
            if self._is_single_round or (is_training_error and not self._is_group):
                raise
            if isinstance(error, TrainingCodeError):
                self._served.resume_times[mandate.position] = math.inf
            level = logging.INFO if code in _ROUTINE_REFUSALS else logging.WARNING
            _logger.log(level, "study %d: no update: %s", study_id, error, exc_info=is_training_error)

    def _start_turn(self, result: CheckInResult) -> None:
        mandate, contributor = result.mandate, self._served.contributors[result.mandate.position]
        assert contributor
        if isinstance(result.answer, FedfenceError):
            if result.needs_budget_check:
                limits = build_read_limits(self._deadline, self._check_stop)
                contributor.check_refusal_cause(mandate, result.needs_mandate_check, **limits)
            raise result.answer

        def check_cancellation() -> None:
            self._check_stop()
            contributor.check_mandate(mandate)

        turn = _Turn(mandate, result.answer, check_cancellation)
        compute_contribution = partial(contributor.compute_contribution, mandate, result.answer, check_cancellation)
        if self._is_group:
            self._turns[start_thread(compute_contribution)] = turn
        else:
            self._finish_turn(turn, compute_contribution)

    def _finish_turn(self, turn: _Turn, get_contribution: Callable[[], Contribution]) -> None:
        study_id, selection, contribution = turn.mandate.grant.study_id, turn.selection, None
        try:
            contribution = get_contribution()
        finally:
            self._session.end_turn(study_id, selection, has_upload=contribution is not None)
        is_accepted = False
        if watchdog := contribution.watchdog:
            is_accepted = watchdog.stop_process()
            if time.monotonic() >= selection.compute_training_deadline():
                # The watchdog may have sent its zeros, with which any other update would conflict.
                error = contribution.training_error or build_timeout_error()
                contribution = Contribution(watchdog.upload, Update(b""), error)
        if contribution.training_error:
            _logger.warning("training failed, so the update is zeros", exc_info=contribution.training_error)
        if not is_accepted:
            if self._is_group:
                self._adopt_mandates()
            self._session.send_upload(
                study_id,
                selection,
                contribution.upload,
                turn.check_cancellation,
                carries_check_in=not self._is_single_round,
                may_be_sent=watchdog is not None and contribution.upload == watchdog.upload,
            )
        self._statuses.record_status(turn.mandate, is_turn=True)
        update, assignment = contribution.update, selection.assignment
        _logger.info(
            "study %d, round %d: update accepted, at %.3g times clip_norm",
            study_id,
            assignment.round,
            update.norm_ratio,
        )
        if self._is_single_round:
            self._outcome = Outcome(
                assignment.round,
                assignment.parent_version,
                update.weight,
                update.norm_ratio,
                update.metrics,
                contribution.training_error,
            )


def _discard_contribution(future: Future[Contribution]) -> None:
    if not future.exception() and (watchdog := future.result().watchdog):
        watchdog.stop_process()
