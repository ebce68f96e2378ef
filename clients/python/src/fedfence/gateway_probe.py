"""On a write's own connection, a busy gateway is as silent as a paused one. A probe distinguishes them.

A backlog of many gateways then does not move to the voters. See journal/bugs/overdue-writes-flood-voters.md.
"""

import http.client
import math
import ssl
import threading
import time
from contextlib import closing

from fedfence.server_list import Server

# A write reaches two voters within the default timeout of 30 s, even if its gateway reports a leader.
_MAX_PROBE_COUNT = 9


def probe_gateway(gateway: Server, timeout_seconds: float) -> bool | None:
    """Return whether `gateway` reaches a leader, or None if it sends no alert."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["fedfence-probe"])
    try:
        with closing(http.client.HTTPConnection(gateway.address, timeout=timeout_seconds)) as connection:
            connection.connect()
            context.wrap_socket(connection.sock, server_hostname="ledger.fedfence.internal").close()
    except OSError as error:
        # OpenSSL 3.0 has no reason code for every alert, but its message names each.
        if isinstance(error, ssl.SSLError) and " alert " in str(error):
            return "alert internal error" in str(error)
    return None


class GatewayProbes:
    """The probes of one write. A confirmation is valid for `overdue_seconds` from the start of its probe."""

    def __init__(self, slow_seconds: float, overdue_seconds: float, timeout_seconds: float) -> None:
        self._overdue_seconds, self._timeout_seconds = overdue_seconds, timeout_seconds
        # On the monotonic clock. Gateways that shed connections send a write to the voters before it is overdue.
        self.next_time = time.monotonic() + slow_seconds
        self.confirmation_deadline = -math.inf
        self._probe_count = 0

    def start_probe(self, gateway: Server) -> None:
        """No further probe follows an unanswered one."""
        deadline, self.next_time = time.monotonic() + self._overdue_seconds, math.inf
        self._probe_count += 1

        def run_probe() -> None:
            if has_leader := probe_gateway(gateway, self._timeout_seconds):
                self.confirmation_deadline = deadline
            if has_leader is not None and self._probe_count < _MAX_PROBE_COUNT:
                self.next_time = deadline - self._timeout_seconds

        threading.Thread(target=run_probe, daemon=True).start()
