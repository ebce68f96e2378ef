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
# A notice is unauthenticated, and describes one replica. It therefore delays a call by at most its age plus this.
_BASE_NOTICE_SECONDS = 5.0
_DELAY_SIZE = 4


def get_purpose_alpn(procedure: str, request: JsonObject) -> str:
    """Return REVOCATION_ALPN, READ_ALPN or an empty string."""
    # The ledger rejects a malformed write.
    with suppress(KeyError, TypeError, ValueError):
        if decode_base64(request["write"]["payload"]).startswith(tuple(map(encode_prefixed, REVOCATION_TAGS))):
            return REVOCATION_ALPN
    return READ_ALPN if procedure in _DEFERRABLE_READS else ""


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

    def record_notice(self, delay_seconds: float) -> None:
        """`delay_seconds` is 0 after a failure without a notice."""
        now = time.monotonic()
        if delay_seconds > (max_seconds := _BASE_NOTICE_SECONDS + now - self._start_time):
            delay_seconds = max_seconds * random.uniform(0.75, 1)
        if delay_seconds and now + delay_seconds > self._retry_time:
            # The replica has scheduled one connection. A second would displace another client from its queue.
            self._retry_time, self._overlap_time = now + delay_seconds, now + 2 * delay_seconds

    def get_attempt_time(self, *, has_open_attempt: bool) -> float:
        return self._overlap_time if has_open_attempt else self._retry_time
