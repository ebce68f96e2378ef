"""Tells the ledger, after each change, whether the device can serve a mandate."""

import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import asdict, dataclass, replace

from fedfence.consent import Mandate
from fedfence.encoding import JsonObject
from fedfence.errors import (
    AppTooOldError,
    FedfenceError,
    MissingColumnError,
    NoMandateError,
    NoRecordsError,
    NotEligibleError,
    TrainerBlockedError,
    TrainingCodeError,
)
from fedfence.linked_patient import LinkedPatient
from fedfence.patient import Patient
from fedfence.schedule import MANDATE_READ_SECONDS
from fedfence.spending import build_device_request
from fedfence.transport import start_thread

# The delay after a report doubles from this to MANDATE_READ_SECONDS.
_MIN_DELAY_SECONDS = 2.0
_TIMEOUT_SECONDS, _ATTEMPT_COUNT = 3.0, 2
_MAX_STATUS_COUNT = 32


@dataclass(frozen=True)
class _Status:
    # This scopes the position, because a restore from an incomplete log reuses positions.
    grant_cluster: str
    position: int
    state: str
    column: str = ""
    # The checks before a check-in do not find this problem, so only an upload ends it.
    is_from_turn: bool = False
    # The cluster that has stored the status. A restore replays only records, so its successor has none.
    reported_cluster: str = ""


class StatusReporter:
    """The state of one SessionLoop, which it keeps in the schedule file under `key`."""

    def __init__(self, patient: Patient | LinkedPatient, key: str, saved: JsonObject) -> None:
        self._patient, self._key = patient, key
        self._statuses: dict[str, _Status] = {}
        self._next_time = self._delay_seconds = 0.0
        self._report: Future[None] | None = None
        self._lock = threading.Lock()
        with suppress(AttributeError, KeyError, TypeError, ValueError):
            self._next_time, self._delay_seconds = float(saved[key]["next"]), float(saved[key]["delay"])
            self._statuses = {study: _Status(**status) for study, status in saved[key]["statuses"].items()}

    def record_status(self, mandate: Mandate, error: BaseException | None = None, *, is_turn: bool = False) -> None:
        """`error` must not depend on a model, which could otherwise select who reports."""
        has_ended = isinstance(error, NoMandateError) and not isinstance(error, NotEligibleError)
        if has_ended or isinstance(error, TrainerBlockedError):
            return
        grant_cluster, (state, column) = mandate.grant.header.cluster_id.hex(), self._classify_error(mandate, error)
        status = _Status(grant_cluster, mandate.position, state, column, is_turn and error is not None)
        with self._lock:
            previous = self._statuses.get(str(mandate.grant.study_id), _Status("", 0, ""))
            if previous.grant_cluster != grant_cluster or previous.position < status.position:
                self._next_time = self._delay_seconds = 0.0
            elif previous.position > status.position or (previous.is_from_turn and not is_turn and not error):
                return
            elif (previous.state, previous.column) == (status.state, status.column):
                status = replace(status, reported_cluster=previous.reported_cluster)
            if status != previous:
                self._statuses[str(mandate.grant.study_id)] = status
                self._save_state()

    def _classify_error(self, mandate: Mandate, error: BaseException | None) -> tuple[str, str]:
        if error is None:
            return "READY", ""
        for cause in (error, error.__cause__):
            if isinstance(cause, AppTooOldError | TrainingCodeError):
                return "APP_TOO_OLD", ""
            if isinstance(cause, MissingColumnError):
                return "DATA_MISSING", cause.column
            # That is how a dict or a DataFrame reports a missing column.
            signed = mandate.terms.columns.values() if mandate.terms else []
            if isinstance(cause, KeyError) and cause.args and any(cause.args[0] in names for names in signed):
                return "DATA_MISSING", cause.args[0]
        if not isinstance(error, NotEligibleError):
            return "DATA_UNAVAILABLE", ""
        return ("DATA_MISSING" if isinstance(error, NoRecordsError) else "NOT_ELIGIBLE"), ""

    def start_due_report(self, deadline: float) -> None:
        cluster = self._patient.client.cluster_id.hex()
        with self._lock:
            changed = {study: status for study, status in self._statuses.items() if status.reported_cluster != cluster}
            # A remainder above the delay follows a step back of the wall clock.
            remaining_seconds = self._next_time - time.time()
            if (
                not changed
                or 0 < remaining_seconds <= self._delay_seconds
                or (self._report and not self._report.done())
            ):
                return
            previous_seconds = 0 if remaining_seconds < -MANDATE_READ_SECONDS else self._delay_seconds
            self._delay_seconds = min(max(_MIN_DELAY_SECONDS, 2 * previous_seconds), MANDATE_READ_SECONDS)
            self._next_time = time.time() + self._delay_seconds
        deadline = min(deadline, time.monotonic() + _TIMEOUT_SECONDS)
        self._report = start_thread(lambda: self._send_statuses(cluster, list(changed.items()), deadline))

    def wait_for_report(self) -> None:
        if self._report:
            wait([self._report], _TIMEOUT_SECONDS)

    def _send_statuses(self, cluster: str, changed: list[tuple[str, _Status]], deadline: float) -> None:
        """Training does not depend on a report, so a failure is left to a later one."""
        patient, reported = self._patient, []
        with suppress(FedfenceError):
            for start in range(0, len(changed), _MAX_STATUS_COUNT):
                chunk = changed[start : start + _MAX_STATUS_COUNT]
                request = build_device_request(patient.client, patient.id, patient.device_key)
                request["statuses"] = [
                    {"grantPosition": status.position, "state": f"DEVICE_STATE_{status.state}", "column": status.column}
                    for _, status in chunk
                ]
                response = patient.client.call_ledger(
                    "DeviceService/ReportDeviceStatus", request, deadline=deadline, retry_budget=_ATTEMPT_COUNT
                )
                if not response.get("isDeferred"):
                    reported += chunk
        with self._lock:
            for study, status in reported:
                if self._statuses[study] == status:
                    self._statuses[study] = replace(status, reported_cluster=cluster)
            self._save_state()

    def _save_state(self) -> None:
        statuses = {study: asdict(status) for study, status in self._statuses.items()}
        self._patient.schedule_file.update_entries(
            {self._key: {"next": self._next_time, "delay": self._delay_seconds, "statuses": statuses}}
        )
