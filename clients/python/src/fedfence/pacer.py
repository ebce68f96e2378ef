"""When and where a device checks in next."""

import random
import time
from dataclasses import dataclass, field, replace

_DEFAULT_ROUND_MS = 10_000
_START_SPREAD_MS_PER_MANDATE = 20


@dataclass(frozen=True)
class Appointment:
    delay_ms: int = 0
    window_ms: int = 0
    round_ms: int = 0
    aggregator: str = ""
    proof: bytes = field(default=b"", repr=False)


@dataclass
class Pacer:
    """The schedule of one device in one study. Times are on the monotonic clock."""

    appointment: Appointment = field(default_factory=Appointment)
    # None until the device starts.
    check_in_time: float | None = None
    appointment_time: float | None = None
    # Check-ins since the appointment that no server answered.
    failure_count: int = 0

    def set_appointment(self, appointment: Appointment, reply_time: float) -> None:
        self.appointment, self.failure_count = appointment, 0
        self.check_in_time = self.appointment_time = reply_time + appointment.delay_ms / 1000

    def postpone_check_in(self, delay_ms: float = 0) -> float:
        """Return the new time, by default a random one within a round. The proof is kept."""
        self.appointment = replace(self.appointment, window_ms=0, aggregator="")
        now = time.monotonic()
        if not delay_ms and self.appointment_time is not None and self.appointment.round_ms:
            # An appointment's offset is random too, but in the part of a round that selects.
            delay_ms = 1000 * (self.appointment_time - now) % self.appointment.round_ms
        self.check_in_time = now + (delay_ms or random.uniform(0, self.appointment.round_ms)) / 1000
        return self.check_in_time

    def record_failure(self) -> None:
        """Continue a call's backoff over rounds, below the appointment's own delay."""
        check_in_time, round_ms = self.postpone_check_in(), self.appointment.round_ms or _DEFAULT_ROUND_MS
        bound = min(4**self.failure_count, max(self.appointment.delay_ms // round_ms, 1))
        self.check_in_time = check_in_time + random.randrange(bound) * round_ms / 1000
        self.failure_count += 1

    def get_check_in_time(self, mandate_index: int, round_ms: int) -> float:
        if self.check_in_time is None:
            # Few devices have a low index, so their shorter wait causes no burst, and a small study starts at once.
            self.appointment = Appointment(round_ms=round_ms or _DEFAULT_ROUND_MS)
            spread_ms = min(self.appointment.round_ms, (mandate_index + 1) * _START_SPREAD_MS_PER_MANDATE)
            return self.postpone_check_in(random.uniform(1, spread_ms))
        if 0 < self.appointment.window_ms < 1000 * (time.monotonic() - self.check_in_time):
            return self.postpone_check_in()
        return self.check_in_time
