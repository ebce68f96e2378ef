"""A call's rank at a busy replica, and the delay that it imposes. See journal/decisions/bounded-retries.md."""

import random
import socket
import ssl
import time
from contextlib import suppress

from fedfence.consent import REVOCATION_TAGS
from fedfence.encoding import JsonObject, decode_base64, encode_prefixed

# With these ALPN names a busy replica starts a revocation's handshake before others, and a read's after them.
REVOCATION_ALPN = "fedfence-revocation"
READ_ALPN = "fedfence-read"
# No consent write depends on these.
_DEFERRABLE_READS = {
    "PatientService/GetAudit",
    "ReceiptService/GetReceipt",
    "ReceiptService/GetCheckpoint",
    "DeviceService/ListDeviceMandates",
    "DeviceService/ReportDeviceStatus",
}
# An overload notice is unauthenticated, and describes one replica. It delays a call by at most its age plus these.
_FIRST_NOTICE_SECONDS = 5.0
_LATER_NOTICE_SECONDS = 60.0
# A dial that takes this long has usually lost its first connection request.
_LATE_DIAL_SECONDS = 0.9
# It gives delays of 1 to 2 s.
_FIRST_CONGESTION_SECONDS = 4.0
# A queue notice is a TLS warning whose description is a number of seconds.
_WARNING_ALERT_PREFIX = bytes([21, 3, 3, 0, 2, 1])
_MAX_HOLD_SECONDS = 8
_RETRANSMISSION_TIMEOUT_MS = 6000
_DELAY_SIZE = 4


def get_purpose_alpn(procedure: str, request: JsonObject) -> str:
    """Return REVOCATION_ALPN, READ_ALPN or an empty string."""
    # The ledger rejects a malformed write.
    with suppress(KeyError, TypeError, ValueError):
        if decode_base64(request["write"]["payload"]).startswith(tuple(map(encode_prefixed, REVOCATION_TAGS))):
            return REVOCATION_ALPN
    return READ_ALPN if procedure in _DEFERRABLE_READS else ""


def limit_retransmissions(tcp_socket: socket.socket) -> None:
    """Make Linux end a connection whose output stays unacknowledged, so that a backlog cannot fill a link with it."""
    with suppress(AttributeError, OSError):
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _RETRANSMISSION_TIMEOUT_MS)


def read_hold_delay(tls_socket: ssl.SSLSocket) -> float:
    """Start the handshake, wait for the server's first bytes, and return the seconds of a queue notice, or 0."""
    timeout_seconds = tls_socket.gettimeout()
    try:
        tls_socket.setblocking(False)
        tls_socket.do_handshake()
    except ssl.SSLWantReadError:
        tls_socket.settimeout(timeout_seconds)
        first_bytes = socket.socket.recv(tls_socket, len(_WARNING_ALERT_PREFIX) + 2, socket.MSG_PEEK)
        if first_bytes[:-1] == _WARNING_ALERT_PREFIX:
            return min(first_bytes[-1], _MAX_HOLD_SECONDS)
    except ssl.SSLWantWriteError:
        pass
    finally:
        tls_socket.settimeout(timeout_seconds)
    return 0.0


def read_retry_delay(tls_socket: socket.socket | None, error: OSError) -> float:
    """Return the seconds that follow the alert of an overload notice, or 0 after any other `error` of a handshake."""
    if not tls_socket or not isinstance(error, ssl.SSLError) or "ALERT_ACCESS_DENIED" not in str(error):
        return 0.0
    try:
        delay_bytes = socket.socket.recv(tls_socket, _DELAY_SIZE)
    except OSError:
        return 0.0
    return int.from_bytes(delay_bytes, "big") / 1000 if len(delay_bytes) == _DELAY_SIZE else 0.0


class OverloadBackoff:
    """The earliest times of one call's next attempt, on the monotonic clock."""

    def __init__(self) -> None:
        self._start_time = self._retry_time = self._overlap_time = time.monotonic()
        self._has_notice = False
        # It grows with each notice, late dial or unacknowledged output. A prompt dial resets it to 0.
        self._congestion_age_seconds = 0.0

    def record_dial_answer(self, delay_seconds: float) -> None:
        """`delay_seconds` is the time in which a dial was accepted or refused. Any thread may call this."""
        if delay_seconds >= _LATE_DIAL_SECONDS:
            self._record_congestion()
        else:
            self._congestion_age_seconds = 0.0

    def _record_congestion(self) -> None:
        """At most double the measure, because an outage may explain the rest of the call's age."""
        max_seconds = max(_FIRST_CONGESTION_SECONDS, 2 * self._congestion_age_seconds)
        self._congestion_age_seconds = min(time.monotonic() - self._start_time, max_seconds)

    def record_failure(
        self,
        notice_seconds: float,
        *,
        hold_seconds: float = 0,
        is_dial_timeout: bool = False,
        lost_output: bool = False,
    ) -> None:
        """`notice_seconds` and `hold_seconds` are the delays of an overload notice and of a queue notice, or 0."""
        now, delay_seconds = time.monotonic(), notice_seconds
        age_seconds = now - self._start_time
        if notice_seconds or hold_seconds or lost_output:
            self._record_congestion()
        if notice_seconds:
            max_seconds = age_seconds + (_LATER_NOTICE_SECONDS if self._has_notice else _FIRST_NOTICE_SECONDS)
            self._has_notice = True
            if notice_seconds > max_seconds:
                delay_seconds = max_seconds * random.uniform(0.75, 1)
        elif hold_seconds:
            # The other replicas have a backlog, and a crash would otherwise send them this one's whole queue at once.
            delay_seconds = random.uniform(0, hold_seconds / 2)
        elif lost_output or is_dial_timeout:
            # A link that loses most packets delivers no notice. Silence may be an outage, so it lengthens no delay.
            delay_seconds = self._congestion_age_seconds * random.uniform(0.25, 0.5)
        if delay_seconds and now + delay_seconds > self._retry_time:
            # The replica has scheduled one connection. A second would displace another client from its queue.
            self._retry_time, self._overlap_time = now + delay_seconds, now + 2 * delay_seconds

    def get_attempt_time(self, *, has_open_attempt: bool) -> float:
        return self._overlap_time if has_open_attempt else self._retry_time
