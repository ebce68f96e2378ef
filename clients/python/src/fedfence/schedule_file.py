"""The file PATH.schedule. A device can get its content again at the cost of traffic, so its errors are not fatal."""

import logging
import time
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path
from typing import Any

from fedfence.device_messages import Appointment
from fedfence.encoding import JsonObject, encode_base64
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file
from fedfence.schedule import Schedule, StudySchedule

_LOCK_TIMEOUT_SECONDS = 1.0

_logger = logging.getLogger("fedfence")


def _shift_times(fields: JsonObject, seconds: float) -> JsonObject:
    return {
        key: value + seconds if key.endswith("_time") and value is not None else value for key, value in fields.items()
    }


class ScheduleFile:
    def __init__(self, path: Path, *owner_ids: bytes) -> None:
        """Content that was saved with other `owner_ids` is discarded."""
        self._path = Path(f"{path}.schedule")
        self._header = {"format_version": FORMAT_VERSION, "owner": "/".join(part.hex() for part in owner_ids)}

    def read_entries(self) -> JsonObject:
        with suppress(OSError, InvalidDataError), report_malformed(str(self._path)):
            if (content := read_json_file(self._path))["owner"] == self._header["owner"]:
                return content
        return {}

    def update_entries(self, entries: JsonObject) -> None:
        try:
            with lock_file(self._path, _LOCK_TIMEOUT_SECONDS):
                write_json_file(self._path, self._header | self.read_entries() | entries)
        except OSError as error:
            _logger.warning("schedule was not saved: %s", error)


def encode_schedule(schedule: Schedule) -> JsonObject:
    """Times become seconds after `saved_at`, which is a reading of the wall clock."""
    now = time.monotonic()

    def encode_fields(fields: list[tuple[str, Any]]) -> JsonObject:
        encoded = {key: encode_base64(value) if isinstance(value, bytes) else value for key, value in fields}
        return _shift_times(encoded, -now)

    return asdict(schedule, dict_factory=encode_fields) | {"saved_at": time.time()}


def decode_schedule(saved: JsonObject) -> Schedule | None:
    """Return None if `saved` is empty or malformed."""
    with suppress(InvalidDataError), report_malformed("schedule"):
        elapsed_seconds = time.time() - saved.pop("saved_at")
        save_time = time.monotonic() - max(0, elapsed_seconds)
        studies = {
            int(study_id): StudySchedule(
                **_shift_times(study | {"appointment": Appointment.parse_json(study["appointment"])}, save_time)
            )
            for study_id, study in saved.pop("studies").items()
        }
        schedule = Schedule(studies, **_shift_times(saved, save_time))
        # After a step of the wall clock in either direction, the device comes early, and gets its appointments again.
        # A clock that resets at each boot would otherwise never reach them.
        if elapsed_seconds < 0:
            schedule.make_calls_due(save_time)
        return schedule
    return None
