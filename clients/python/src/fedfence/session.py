"""Which requests a device sends in one period of activity, for all of its studies. It does not check consent."""

import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace

from fedfence.client import Client
from fedfence.connection import Connection, HandshakeDeclinedError
from fedfence.consent import Mandate
from fedfence.device import CHECK_IN_RETRY_BUDGET, UPLOAD_RETRY_BUDGET, Device
from fedfence.device_messages import MAX_STUDY_COUNT, Appointment, Assignment, StudyCheckIn, StudyOutcome
from fedfence.errors import FedfenceError, RefusalError, UnavailableError
from fedfence.keys import PrivateKey
from fedfence.schedule import Schedule, StudySchedule
from fedfence.transport import CongestionError, RetryBudget

# It is below the aggregators' idle timeout.
_MAX_CONNECTED_WAIT_SECONDS = 150


@dataclass(frozen=True)
class Selection:
    """A device's membership in one cohort. Times are on the monotonic clock."""

    assignment: Assignment
    server_name: str
    response_time: float
    download_seconds: float
    window_end_time: float

    def convert_ledger_time(self, time_ms: int) -> float:
        return self.response_time + (time_ms - self.assignment.time_ms) / 1000

    def compute_upload_deadline(self) -> float:
        return min(self.convert_ledger_time(self.assignment.close_time_ms), self.window_end_time)

    def compute_training_deadline(self) -> float:
        """A private study must get an upload, so time is reserved for one."""
        deadline = self.compute_upload_deadline()
        reserved_seconds = (deadline - self.response_time) / 10 + self.download_seconds
        return deadline - reserved_seconds if self.assignment.charge else deadline


@dataclass(frozen=True)
class CheckInResult:
    mandate: Mandate
    answer: Selection | FedfenceError
    # Set for the few refusals after which the device checks whether its budget is spent.
    needs_budget_check: bool = False
    # Set for those after which it asks the ledger whether its mandate has ended.
    needs_mandate_check: bool = False


class Session:
    """It is for one thread. `deadline` ends the execution window, and is infinite for a device that is always on."""

    def __init__(self, client: Client, key: PrivateKey, schedule: Schedule, deadline: float = math.inf) -> None:
        self.device = Device(client, key, deadline)
        self.results: deque[CheckInResult] = deque()
        # A study is left out of check-ins from its selection until end_turn.
        self.selected_ids: set[int] = set()
        self._client = client
        self._schedule = schedule
        self._deadline = deadline
        self._window_seconds = deadline - time.monotonic()
        self._memberships: dict[int, tuple[Mandate, bytes]] = {}
        for study in schedule.studies.values():
            # Otherwise one slow turn would keep a device with short windows out of the study forever.
            if study.work_seconds >= self._window_seconds:
                study.work_seconds *= 7 / 8

    def adopt_memberships(self, memberships: dict[int, tuple[Mandate, bytes]]) -> None:
        """Take the mandate, and the hash of the terms that the device holds, of each study to serve."""
        previous_studies, self._schedule.studies, self._memberships = self._schedule.studies, {}, memberships
        for study_id, (mandate, _) in memberships.items():
            study = previous_studies.get(study_id) or StudySchedule(0, Appointment(), 0)
            if study.position != mandate.position:
                appointment = Appointment(round_ms=mandate.round_ms, proof=study.appointment.proof)
                study = StudySchedule(
                    mandate.position,
                    appointment,
                    time.monotonic(),
                    work_seconds=study.work_seconds,
                    selected_round=study.selected_round,
                )
                # A device with less than a round left comes at once, and any other within a third of its window.
                if (round_count := (self._deadline - study.check_in_time) / study.round_seconds) > 1:
                    study.check_in_time += study.draw_start_delay(mandate.index) * min(1, round_count / 3)
            self._schedule.studies[study_id] = study

    def get_next_time(self) -> float:
        """Move missed appointments, and return the time of the next check-in that fits in the window, or infinity."""
        now, times = time.monotonic(), [math.inf]
        for study_id, study in self._schedule.studies.items():
            if study_id not in self.selected_ids:
                if self._deadline == math.inf and study.is_missed(now):
                    study.miss_appointment(now)
                if self._has_time_for_turn(study, max(now, study.check_in_time)):
                    times.append(study.check_in_time)
        return min(times)

    def send_check_in(self, deadline: float, check_cancellation: Callable[[], None]) -> None:
        """Send one request for all studies if any is due, and add to `results`."""
        entries = self._list_entries()
        due = {entry.study_id: self._schedule.studies[entry.study_id] for entry in entries if entry.is_due}
        if not due:
            return
        # This study decides how to connect.
        leader = min(due.values(), key=lambda study: (study.is_standby, study.check_in_time))
        # Retries offer the token too, so that an aggregator can decline them. A later use would link two sessions.
        standby_token = leader.choose_handshake_token()
        is_token_random = not leader.appointment.standby_token
        if not leader.is_standby:
            leader.appointment = replace(leader.appointment, standby_token=b"")

        def send_request(connection: Connection) -> None:
            connection.standby_token, connection.is_token_random = standby_token, is_token_random
            self._exchange_messages(connection, entries)
            # An open connection has not used it, and an aggregator must not decline the upload's reconnection.
            connection.standby_token = b""

        retry_budget = replace(
            CHECK_IN_RETRY_BUDGET,
            reply_deadline=time.monotonic() + leader.round_seconds / 4,
            confirms_decline=not leader.was_declined,
        )
        if leader.is_standby:
            # The device's turn is later anyway, so a retry would only add to an overload.
            retry_budget = RetryBudget(failure_count=1)
        try:
            self.device.retry_request(
                send_request, deadline, retry_budget, leader.appointment.aggregator, check_cancellation
            )
        except HandshakeDeclinedError:
            declined = RefusalError("not_due", "the aggregator declined the appointment's handshake")
            # That says nothing about a standby whose token the aggregator did not get.
            self._record_failure(
                [key for key, study in due.items() if study is leader or not study.is_standby], declined
            )
        except RefusalError as refusal:
            for study_id in due:
                self._record_answer(study_id, Appointment(), refusal, time.monotonic())
        except UnavailableError as error:
            # At the end of the window, the studies stay due for the next session.
            if time.monotonic() < self._deadline:
                self._record_failure(list(due), error)
                if isinstance(error, CongestionError):
                    self._schedule.suspend_check_ins(time.monotonic(), leader.round_seconds)
                self._client.discover_aggregators(self._deadline)

    def send_upload(
        self,
        study_id: int,
        selection: Selection,
        upload: bytes,
        check_cancellation: Callable[[], None],
        *,
        carries_check_in: bool,
        may_be_sent: bool,
    ) -> None:
        """Retry until the round closes. With `carries_check_in`, the first attempt also serves the other studies.

        `may_be_sent` is set if another process may have sent `upload`.
        """
        deadline = selection.compute_upload_deadline()
        check_cancellation()
        if (overrun_seconds := time.monotonic() - deadline) >= 0:
            raise UnavailableError(f"training ended {overrun_seconds:.1f} s after the round's upload deadline")
        entries = [entry for entry in self._list_entries() if entry.is_due or entry.study_id != study_id]
        check_ins = iter([entries] if carries_check_in else [])
        is_last = not self._needs_connection()
        copy_count = int(may_be_sent)

        def send_request(connection: Connection) -> None:
            nonlocal copy_count
            earlier_count = connection.request_count
            try:
                if check_in := next(check_ins, None):
                    self._exchange_messages(connection, check_in, upload, is_last=is_last)
                else:
                    self._set_reuse_headers(len(self.selected_ids), is_last)
                    self.device.send_upload(connection, upload)
            finally:
                copy_count += connection.request_count - earlier_count

        retry_budget = replace(UPLOAD_RETRY_BUDGET, reply_deadline=deadline)
        try:
            self.device.retry_request(send_request, deadline, retry_budget, selection.server_name, check_cancellation)
        except RefusalError as refusal:
            # The aggregator may have no record of an accepted copy.
            if refusal.code == "round_closed" and copy_count > 1:
                raise UnavailableError(f"{refusal}, but the version may include an earlier copy") from refusal
            raise

    def end_turn(self, study_id: int, selection: Selection, *, has_upload: bool) -> None:
        self.selected_ids.discard(study_id)
        now = time.monotonic()
        # The training time depends on the records, so it must not affect attendance in a private study.
        if not selection.assignment.charge and (study := self._schedule.studies.get(study_id)):
            if now >= self._deadline:
                # The window was too short, so another of its length would also end without a trained update.
                study.work_seconds = max(study.work_seconds, 2 * (self._deadline - selection.response_time))
            elif has_upload:
                study.work_seconds = now - selection.response_time

    def close_unneeded_connection(self) -> None:
        if not self._needs_connection():
            self.device.close_connection()

    def _has_time_for_turn(self, study: StudySchedule, start_time: float) -> bool:
        """Allow for twice the latest turn's time, but for no more than half the window unless that turn took longer."""
        allowance = min(self._window_seconds / 2, 2 * study.work_seconds or study.round_seconds / 8)
        return self._deadline - start_time > max(study.work_seconds, allowance)

    def _list_planned_studies(self) -> list[StudySchedule]:
        return [
            study for study in self._schedule.studies.values() if self._has_time_for_turn(study, study.check_in_time)
        ]

    def _needs_connection(self) -> bool:
        return bool(self.selected_ids) or any(
            study.get_turn_time() - time.monotonic() <= min(study.round_seconds, _MAX_CONNECTED_WAIT_SECONDS)
            for study in self._list_planned_studies()
        )

    def _set_reuse_headers(self, selection_count: int, is_last: bool) -> None:
        """Assume that the training for each selection ends at a uniform time within half a round."""
        studies = self._list_planned_studies()
        delays = [delay for study in studies if (delay := study.get_turn_time() - time.monotonic()) > 0]
        delays += [study.round_seconds / 2 / (selection_count + 1) for study in studies if selection_count]
        idle_header = {"Fedfence-Idle": str(int(1000 * min(delays)))} if delays else {}
        self.device.reuse_headers = {"Connection": "close"} if is_last else idle_header

    def _list_entries(self) -> list[StudyCheckIn]:
        """Name the studies in which the device can start a turn now."""
        now, entries = time.monotonic(), []
        for study_id, study in sorted(self._schedule.studies.items(), key=lambda item: item[1].check_in_time):
            if study_id not in self.selected_ids and self._has_time_for_turn(study, now):
                (mandate, terms_hash), proof = self._memberships[study_id], study.appointment.proof
                is_due, work_ms = now >= study.check_in_time, math.ceil(1000 * study.work_seconds)
                entries.append(StudyCheckIn(study_id, mandate.index, is_due, work_ms, terms_hash, proof))
        return sorted(entries[:MAX_STUDY_COUNT])

    def _exchange_messages(
        self, connection: Connection, entries: list[StudyCheckIn], upload: bytes = b"", *, is_last: bool = False
    ) -> None:
        self._set_reuse_headers(len(self.selected_ids) + (not upload), is_last)
        reply = self.device.send_check_in(connection, entries, upload)
        reply_time, now = connection.response_time, time.monotonic()
        if reply.grant_position > self._schedule.grant_position:
            self._schedule.grant_position, self._schedule.mandate_read_time = reply.grant_position, now
        missing = StudyOutcome(Appointment(), RefusalError("unavailable", "reply has no outcome for a due study"))
        for entry in entries:
            if entry.study_id in reply.outcomes or (entry.is_due and not upload):
                appointment, answer = reply.outcomes.get(entry.study_id, missing)
                if isinstance(answer, Assignment):
                    selection = Selection(answer, connection.server.name, reply_time, now - reply_time, self._deadline)
                    self._record_answer(entry.study_id, appointment, selection, reply_time)
                else:
                    self._record_answer(entry.study_id, appointment, answer, reply_time)

    def _record_answer(
        self, study_id: int, appointment: Appointment, answer: Selection | RefusalError, reply_time: float
    ) -> None:
        study = self._schedule.studies[study_id]
        if appointment.round_ms:
            study.set_appointment(appointment, reply_time)
        elif isinstance(answer, RefusalError) and answer.retry_after_ms:
            study.postpone_check_in(reply_time + answer.retry_after_ms / 1000)
        else:
            study.abandon_appointment(reply_time)
        if isinstance(answer, Selection):
            study.uncovered_count = study.no_round_count = 0
            round_id = f"{answer.assignment.round}/{answer.assignment.close_time_ms}"
            if round_id == study.selected_round:
                # The check-in was early, as after a step of the wall clock.
                answer = RefusalError("not_due", "the device has had its turn in this round")
            else:
                study.selected_round = round_id
                self.selected_ids.add(study_id)
        checks = study.record_refusal(answer.code) if isinstance(answer, RefusalError) else (False, False)
        self.results.append(CheckInResult(self._memberships[study_id][0], answer, *checks))

    def _record_failure(self, study_ids: list[int], error: RefusalError | UnavailableError) -> None:
        for study_id in study_ids:
            self._schedule.studies[study_id].record_failure(
                time.monotonic(),
                self._memberships[study_id][0].index,
                was_declined=isinstance(error, RefusalError),
                is_congested=isinstance(error, CongestionError),
            )
            self.results.append(CheckInResult(self._memberships[study_id][0], error))
