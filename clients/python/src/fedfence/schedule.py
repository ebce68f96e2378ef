"""When a device next checks in and reads its mandates. Times are on the monotonic clock."""

import random
import secrets
import time
from dataclasses import dataclass, field, replace

from fedfence.device_messages import STANDBY_TOKEN_SIZE, Appointment

MANDATE_READ_SECONDS = 6 * 3600
# For LINKING_PERIOD_SECONDS after it is linked, a device reads its mandates every LINKING_READ_SECONDS.
LINKING_PERIOD_SECONDS, LINKING_READ_SECONDS = 15 * 60, 30

_DEFAULT_ROUND_MS = 10_000
_SHORT_SPREAD_SECONDS_PER_MANDATE, _LONG_SPREAD_SECONDS_PER_MANDATE = 0.02, 0.003
_MAX_DECLINED_ROUND_COUNT, _MAX_BACKOFF_FACTOR = 3, 32


@dataclass
class StudySchedule:
    """A device's next check-in under the mandate at `position`."""

    position: int
    appointment: Appointment
    check_in_time: float
    appointment_time: float | None = None
    # From the assignment to the upload, in the latest turn.
    work_seconds: float = 0.0
    # Check-ins since the appointment that no aggregator could serve.
    failure_count: int = 0
    # The refusals with not_covered since the latest selection.
    uncovered_count: int = 0
    # Refusals with no_open_round since the latest selection.
    no_round_count: int = 0
    # Set from a declined turn until the next appointment. The link is then full, so one decline ends a check-in.
    was_declined: bool = False
    # NUMBER/CLOSE_TIME_MS of the latest round that selected the device. A restore reuses numbers.
    selected_round: str = ""

    @property
    def is_standby(self) -> bool:
        return self.appointment.fallback_ms > 0

    @property
    def round_seconds(self) -> float:
        return (self.appointment.round_ms or _DEFAULT_ROUND_MS) / 1000

    def get_turn_time(self) -> float:
        """Return the time of the check-in that follows all standby appointments."""
        if not self.is_standby or self.appointment_time is None:
            return self.check_in_time
        standby_count = max(1, len(self.appointment.standby_token) // STANDBY_TOKEN_SIZE)
        return self.appointment_time + standby_count * self.appointment.fallback_ms / 1000

    def choose_handshake_token(self) -> bytes:
        """Random bytes replace a missing or used token, so that any handshake but the first can be declined."""
        token = self.appointment.get_standby_token()
        if not token and (self.appointment.round_ms or self.failure_count):
            return secrets.token_bytes(STANDBY_TOKEN_SIZE)
        return token

    def set_appointment(self, appointment: Appointment, reply_time: float) -> None:
        self.appointment, self.failure_count, self.was_declined = appointment, 0, False
        self.check_in_time = self.appointment_time = reply_time + appointment.delay_ms / 1000

    def draw_start_delay(self, mandate_index: int) -> float:
        """Few devices have a low index, so their shorter wait causes no burst, and a small study starts at once."""
        return random.random() * max(
            min(self.round_seconds / 4, (mandate_index + 1) * _SHORT_SPREAD_SECONDS_PER_MANDATE),
            min(self.round_seconds, (mandate_index + 1) * _LONG_SPREAD_SECONDS_PER_MANDATE),
        )

    def is_missed(self, now: float) -> bool:
        return now - self.check_in_time > (self.appointment.window_ms / 1000 or self.round_seconds)

    def miss_appointment(self, now: float) -> None:
        """A standby appointment repeats in each round before that of its fallback."""
        if self.appointment_time is None:
            self.postpone_check_in(now + random.uniform(0, self.round_seconds / 4))
            return
        self._postpone_to_next_round(now)
        if self.check_in_time - self.appointment_time + self.round_seconds / 2 >= self.appointment.fallback_ms / 1000:
            self.abandon_appointment(now)

    def abandon_appointment(self, now: float) -> None:
        """Replace a standby appointment by its next fallback, and move any other to the next round."""
        while self.is_standby and self.appointment_time is not None:
            self.set_appointment(self.appointment.get_fallback(), self.appointment_time)
            if now < self.check_in_time:
                return
        self._postpone_to_next_round(now)

    def postpone_check_in(self, check_in_time: float) -> None:
        """Keep the proof, from which the server learns the latest round that selected the device."""
        self.appointment, self.check_in_time = replace(self.appointment, window_ms=0, aggregator=""), check_in_time

    def _postpone_to_next_round(self, now: float) -> None:
        elapsed_seconds = random.uniform(0, self.round_seconds)
        if self.appointment_time is not None and now >= self.appointment_time:
            # An appointment's offset is random too, but in the part of a round that selects.
            elapsed_seconds = (now - self.appointment_time) % self.round_seconds
        self.postpone_check_in(now + self.round_seconds - elapsed_seconds)

    def record_refusal(self, code: str) -> tuple[bool, bool]:
        """Return whether to check the budget, and whether to check the mandate.

        A study whose budgets are all spent opens no round. A new mandate is refused until the next round, and a pause
        refuses every device. So the mandate is checked after 4, 16, 64 and so on refusals, and in a pause from 16.
        """

        def is_power_of_four(count: int) -> bool:
            return count.bit_count() == 1 and count.bit_length() % 2 == 1

        if code == "no_open_round":
            self.no_round_count = count = self.no_round_count + 1
            return count.bit_count() == 1, count >= 16 and is_power_of_four(count)
        if code == "not_covered":
            self.uncovered_count = count = self.uncovered_count + 1
            return is_power_of_four(count), count >= 4 and is_power_of_four(count)
        return False, False

    def record_failure(self, now: float, mandate_index: int, *, was_declined: bool, is_congested: bool) -> None:
        """Continue a call's backoff over rounds. In a small study, it stays below the appointment's own delay."""
        max_round_count = 1
        if self.is_standby:
            self.abandon_appointment(now)
        elif was_declined:
            self.miss_appointment(now)
            max_round_count, self.was_declined = _MAX_DECLINED_ROUND_COUNT, True
        else:
            self.abandon_appointment(now)
            self.failure_count = max(self.failure_count, int(is_congested))
            spread_seconds = (mandate_index + 1) * _LONG_SPREAD_SECONDS_PER_MANDATE
            delay_round_count = max(1, int(max(self.appointment.delay_ms / 1000, spread_seconds) / self.round_seconds))
            max_round_count = min(4**self.failure_count, _MAX_BACKOFF_FACTOR, delay_round_count)
            self.failure_count += 1
        self.check_in_time += random.randrange(max_round_count) * self.round_seconds


@dataclass
class Schedule:
    studies: dict[int, StudySchedule] = field(default_factory=dict)
    mandate_read_time: float = field(default_factory=time.monotonic)
    read_failure_count: int = 0
    linking_end_time: float = field(default_factory=time.monotonic)
    # The highest position of a grant that the device holds, or for which it has scheduled a read.
    grant_position: int = 0
    # Those of the mandates whose budget the device has found spent since the last read.
    exhausted_positions: list[int] = field(default_factory=list)

    def suspend_check_ins(self, now: float, round_seconds: float) -> None:
        """Move the check-ins of the next half round, so that attempts in a congestion do not grow with the studies."""
        for study in self.studies.values():
            if study.check_in_time < (end_time := now + min(round_seconds, study.round_seconds) / 2):
                study.abandon_appointment(end_time)

    def make_calls_due(self, now: float) -> None:
        self.mandate_read_time = min(self.mandate_read_time, now)
        for study in self.studies.values():
            study.check_in_time = min(study.check_in_time, now)

    def record_mandate_read(self, read_time: float) -> None:
        self.read_failure_count = 0
        if read_time < self.linking_end_time:
            self.mandate_read_time = read_time + LINKING_READ_SECONDS
        else:
            self.mandate_read_time = read_time + MANDATE_READ_SECONDS
            # An amendment may have lowered a study's charge.
            self.exhausted_positions = []

    def record_read_failure(self, now: float) -> None:
        factor = 1 if now < self.linking_end_time else min(2**self.read_failure_count, _MAX_BACKOFF_FACTOR)
        self.mandate_read_time = now + random.uniform(0.1, factor * LINKING_READ_SECONDS)
        self.read_failure_count += 1
