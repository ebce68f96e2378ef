"""A consent write tries a second server long before its first attempt counts as slow.

After a late TLS handshake, it uses only the connection that is ready first. After a late answer, it is sent again, on
a connection that the server declines beyond its budget. See journal/decisions/hedged-writes.md.
"""

import math
import threading
import time

from fedfence.connection import ROUND_TRIPS_PER_TIMEOUT, Connection

# The delay for a handshake is the attempt timeout divided by this, 20 ms by default, and twice that for an answer.
_DELAY_DIVISOR = 50


class HandshakeRace:
    """The first attempt of a write, and its hedge. It is safe for concurrent use."""

    def __init__(self, attempt_timeout_seconds: float) -> None:
        self._delay_seconds = attempt_timeout_seconds / _DELAY_DIVISOR
        self._mutex = threading.Lock()
        self.connections: list[Connection] = []
        self._ready: list[Connection] = []

    def add_connection(self, connection: Connection) -> None:
        connection.confirm_handshake = self._confirm_handshake
        connection.is_declinable = bool(self._ready)
        self.connections.append(connection)

    def has_lost(self, connection: Connection) -> bool:
        """Such a connection has sent no request."""
        return bool(self._ready) and connection in self.connections and connection not in self._ready

    def compute_hedge_time(self) -> float:
        """Return when the hedge is due, or when to ask again, on the monotonic clock."""
        if len(self.connections) != 1:
            return math.inf
        # Only the TCP handshake, which the server's kernel answers, tells a long round trip from a slow server.
        if not (first := self.connections[0]).was_dialed:
            return time.monotonic() + self._delay_seconds
        delay_seconds = self._delay_seconds * (2 if self._ready else 1)
        return first.progress_time + delay_seconds + ROUND_TRIPS_PER_TIMEOUT * first.link.round_trip_seconds

    def _confirm_handshake(self, connection: Connection) -> None:
        with self._mutex:
            if not self._ready or connection.is_declinable:
                self._ready.append(connection)
        for other in self.connections:
            if self.has_lost(other) and not other.is_declinable:
                other.abort_request()
