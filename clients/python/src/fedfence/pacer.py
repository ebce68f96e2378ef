"""When and where a device checks in next."""

import random
import time
from dataclasses import dataclass, field, replace

_DEFAULT_ROUND_MS = 10_000
_SHORT_SPREAD_MS_PER_MANDATE = 20
_LONG_SPREAD_MS_PER_MANDATE = 3
_MAX_DECLINED_ROUND_COUNT = 3


@dataclass(frozen=True)
class Appointment:
    delay_ms: int = 0
    window_ms: int = 0
    round_ms: int = 0
    aggregator: str = ""
    proof: bytes = field(default=b"", repr=False)
    # Positive in a standby appointment: the device's own turn is this much later.
    fallback_ms: int = 0
    standby_token: bytes = field(default=b"", repr=False)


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

    def take_standby_token(self) -> bytes:
        """Return the token only once, because a second use would link two connections."""
        token, self.appointment = self.appointment.standby_token, replace(self.appointment, standby_token=b"")
        return token

    def miss_appointment(self) -> float:
        """Return the new time. A standby appointment repeats in each round before that of its fallback."""
        fallback_ms, round_ms = self.appointment.fallback_ms, self.appointment.round_ms
        if fallback_ms and (standby_time := self.appointment_time) is not None:
            check_in_time = self.postpone_check_in()
            if 1000 * (check_in_time - standby_time) + round_ms / 2 < fallback_ms:
                return check_in_time
        return self._abandon_appointment()

    def _abandon_appointment(self, max_round_count: int = 1) -> float:
        """Return the new time: a standby appointment's fallback, or else one within `max_round_count` rounds."""
        if (fallback_ms := self.appointment.fallback_ms) and (standby_time := self.appointment_time) is not None:
            fallback = replace(self.appointment, delay_ms=fallback_ms, fallback_ms=0, standby_token=b"")
            self.set_appointment(fallback, standby_time)
            if (fallback_time := standby_time + fallback_ms / 1000) > time.monotonic():
                return fallback_time
        round_ms = self.appointment.round_ms or _DEFAULT_ROUND_MS
        self.check_in_time = self.postpone_check_in() + random.randrange(max_round_count) * round_ms / 1000
        return self.check_in_time

    def record_declined_handshake(self) -> None:
        self._abandon_appointment(_MAX_DECLINED_ROUND_COUNT)

    def record_failure(self) -> None:
        """Continue a call's backoff over rounds, below the appointment's own delay."""
        appointment = self.appointment
        delay_round_count = appointment.delay_ms // (appointment.round_ms or _DEFAULT_ROUND_MS)
        self._abandon_appointment(min(4**self.failure_count, max(delay_round_count, 1)))
        self.failure_count += not appointment.fallback_ms

    def get_check_in_time(self, mandate_index: int, round_ms: int) -> float:
        if self.check_in_time is None:
            # Few devices have a low index, so their shorter wait causes no burst, and a small study starts at once.
            self.appointment = Appointment(round_ms=round_ms or _DEFAULT_ROUND_MS)
            spread_ms = max(
                min(self.appointment.round_ms / 4, (mandate_index + 1) * _SHORT_SPREAD_MS_PER_MANDATE),
                min(self.appointment.round_ms, (mandate_index + 1) * _LONG_SPREAD_MS_PER_MANDATE),
            )
            return self.postpone_check_in(random.uniform(1, spread_ms))
        if 0 < self.appointment.window_ms < 1000 * (time.monotonic() - self.check_in_time):
            return self.miss_appointment()
        return self.check_in_time
