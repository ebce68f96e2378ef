"""One HTTP connection over TLS, with timeouts that measure lack of progress."""

import http.client
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from typing import Any, cast

from fedfence.overload import limit_retransmissions, read_hold_delay, read_retry_delay
from fedfence.server_list import SERVER_LIST_HEADER, Server, ServerDirectory

# A session's reply has up to 4 MiB of other tasks before a model of 64 MiB with its envelope.
_MAX_RESPONSE_SIZE = (4 + 65) << 20
# In earlier releases, each read of SSLSocket.session leaks 6 KB (CPython gh-116810). Reading it less
# often would reuse a ticket, which links two connections.
_RESUMES_SESSIONS = sys.version_info >= (3, 12, 7)
ROUND_TRIPS_PER_TIMEOUT = 3
# 64 kbit/s, less a fifth for packet headers.
_MIN_BYTES_PER_SECOND = 6400
_MAX_RECORD_SIZE = 16 << 10
_MIN_QUEUE_SECONDS = 0.25
_WAIT_HEADER = "Fedfence-Wait"
# With these two marks, a client that has a credential passes the patients who wait at an overloaded replica.
_CREDENTIAL_ALPN = "fedfence-node"
_PRIORITY_HOP_LIMIT = 255


class HandshakeDeclinedError(Exception):
    """An aggregator ended a handshake that offered a standby token."""


@dataclass
class Link:
    """The path to the servers of one role. They share a TLS server name, so one session resumes at all of them."""

    role: str
    directory: ServerDirectory
    tls_context: ssl.SSLContext
    has_credential: bool = False
    # That of the statement from which the link was built. A later statement replaces the link.
    sequence: int = 0
    # By the count of revoked nodes when the connection began. Such a node could resume an earlier session.
    tls_sessions: dict[int, ssl.SSLSession] = field(default_factory=dict)
    # The longest step of the latest connection set-up.
    round_trip_seconds: float = 0.0
    _alpn_lock: threading.Lock = field(default_factory=threading.Lock)

    def wrap_socket(
        self, tcp_socket: socket.socket, standby_token: bytes, *, is_declinable: bool = False, purpose_alpn: str = ""
    ) -> ssl.SSLSocket:
        """Return a TLS socket before its handshake. It copies the context's ALPN names when it is created."""
        with self._alpn_lock:
            credential_names = [_CREDENTIAL_ALPN] if self.has_credential else []
            standby_names = [f"standby/{standby_token.hex()}"] if standby_token else []
            hedge_names = ["fedfence-hedge"] if is_declinable else []
            purpose_names = [purpose_alpn] if purpose_alpn else []
            extra_names = [*credential_names, *purpose_names, *standby_names, *hedge_names]
            self.tls_context.set_alpn_protocols(["http/1.1", *extra_names])
            return self.tls_context.wrap_socket(
                tcp_socket,
                server_hostname=f"{self.role}.fedfence.internal",
                session=self.tls_sessions.get(len(self.directory.revoked.names)),
                do_handshake_on_connect=False,
            )


def _connect_socket(family: int, address: Any, timeout_seconds: float | None, has_priority: bool) -> socket.socket:
    with ExitStack() as on_failure:
        tcp_socket = on_failure.enter_context(socket.socket(family))
        tcp_socket.settimeout(timeout_seconds)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if has_priority and family == socket.AF_INET6:
            tcp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, _PRIORITY_HOP_LIMIT)
        elif has_priority:
            tcp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, _PRIORITY_HOP_LIMIT)
        tcp_socket.connect(address)
        on_failure.pop_all()
        return tcp_socket


class Connection(http.client.HTTPConnection):
    """An HTTP connection that verifies the server's role. It connects on first use."""

    def __init__(self, link: Link, server: Server) -> None:
        super().__init__(server.address)
        self.server = server
        # How long a step may make no progress, before the allowances for the link.
        self.timeout_seconds = 0.0
        # Unless 0, these replace that timeout and its allowances during the TCP and the TLS handshake.
        self.dial_timeout_seconds = self.handshake_timeout_seconds = 0.0
        # Asks a replica without a majority to keep a consent write instead of refusing it.
        self.waits_for_majority = False
        # On the monotonic clock: the end of the latest step, and the start of the latest response.
        self.progress_time = self.response_time = time.monotonic()
        # The next handshake offers this token, if it is not empty.
        self.standby_token = b""
        # With a token that no aggregator issued, a late reset counts as congestion, and not as a decline.
        self.is_token_random = False
        # Set if the server may hold a later statement of the root key.
        self.needs_statement = False
        # It runs after each TLS handshake, and its exception precedes the request.
        self.confirm_handshake: Callable[[Connection], None] = lambda _: None
        # The server may end the handshake of a hedge that exceeds its budget.
        self.is_declinable = False
        # REVOCATION_ALPN, READ_ALPN or empty.
        self.purpose_alpn = ""
        # It gets the seconds in which each dial was accepted or refused.
        self.record_dial_answer: Callable[[float], None] = lambda _: None
        # That of the replica's overload notice, or 0.
        self.retry_delay_seconds = 0.0
        # That of its queue notice until the handshake ends, or 0. It postpones the hedge and the next attempt.
        self.hold_seconds = 0.0
        # The number of requests, including those that post_request repeats on a new socket.
        self.request_count = 0
        self.link = link
        self._revoked_count = 0
        self.was_dialed = self.was_shed = self._is_aborted = False

    def connect(self) -> None:
        link, start_time = self.link, time.monotonic()
        self._revoked_count = len(link.directory.revoked.names)
        self.timeout = self._compute_timeout(0, self.dial_timeout_seconds)
        try:
            self._open_socket()
        except ConnectionRefusedError:
            self.record_dial_answer(time.monotonic() - start_time)
            raise
        dial_time = self.progress_time = time.monotonic()
        self.record_dial_answer(dial_time - start_time)
        link.round_trip_seconds = max(link.round_trip_seconds, dial_time - start_time)
        self.was_dialed = True
        self.sock.settimeout(self._compute_timeout(0, self.handshake_timeout_seconds))
        standby_token, self.standby_token = self.standby_token, b""
        try:
            self.sock = link.wrap_socket(
                self.sock, standby_token, is_declinable=self.is_declinable, purpose_alpn=self.purpose_alpn
            )
            if self.purpose_alpn:
                limit_retransmissions(self.sock)
                self.hold_seconds = read_hold_delay(self.sock)
                self.progress_time += self.hold_seconds
            self.sock.do_handshake()
            self.hold_seconds = 0
            link.directory.check_peer(self.sock, link.role)
        except OSError as error:
            self.retry_delay_seconds = read_retry_delay(self.sock, error)
            self.close()
            self.needs_statement = isinstance(error, ssl.SSLCertVerificationError)
            # An overloaded server closes connections that have waited.
            was_queued = time.monotonic() - dial_time >= dial_time - start_time + _MIN_QUEUE_SECONDS
            self.was_shed = was_queued and not isinstance(error, TimeoutError)
            may_be_declined = standby_token and not (self.is_token_random and self.was_shed)
            if may_be_declined and isinstance(error, ConnectionResetError | ssl.SSLEOFError | ssl.SSLZeroReturnError):
                raise HandshakeDeclinedError from error
            raise
        self.progress_time = time.monotonic()
        link.round_trip_seconds = max(dial_time - start_time, self.progress_time - dial_time)
        self.confirm_handshake(self)

    def _open_socket(self) -> None:
        """Connect to the first reachable address. `socket.create_connection` cannot set options before it connects."""
        addresses = socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM)
        for index, (family, _, _, _, address) in enumerate(addresses):
            try:
                self.sock = _connect_socket(family, address, self.timeout, self.link.has_credential)
                return
            except OSError:
                if index == len(addresses) - 1:
                    raise

    def abort_request(self) -> None:
        """End the request of another thread, at the latest after its current step."""
        self._is_aborted = True
        if (current_socket := self.sock) is not None:
            with suppress(OSError):
                socket.socket.shutdown(current_socket, socket.SHUT_RDWR)

    def post_request(self, path: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
        """Return the status and the body of the response."""
        if self._revoked_count != len(self.link.directory.revoked.names):
            self.close()
        if self.sock is not None:
            try:
                return self._exchange_messages(path, body, headers)
            except (ConnectionError, ssl.SSLError):
                # A server may close a connection at any time between requests.
                self.close()
        self.connect()
        return self._exchange_messages(path, body, headers)

    def _compute_timeout(self, byte_count: int, fixed_seconds: float = 0.0) -> float:
        if self._is_aborted:
            raise ConnectionAbortedError("the call has ended")
        allowance = ROUND_TRIPS_PER_TIMEOUT * self.link.round_trip_seconds + byte_count / _MIN_BYTES_PER_SECOND
        return fixed_seconds or self.timeout_seconds + allowance

    def _exchange_messages(self, path: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
        self.request_count += 1
        tls_socket = cast(ssl.SSLSocket, self.sock)
        # Neither buffered bytes of the request nor a part of a TLS record show as progress.
        tls_socket.settimeout(self._compute_timeout(len(body) + _MAX_RECORD_SIZE))
        if self.waits_for_majority:
            headers = headers | {_WAIT_HEADER: "1"}
        try:
            self.request("POST", path, body, headers | {SERVER_LIST_HEADER: self.link.directory.get_tag()})
        except (ConnectionError, ssl.SSLError) as write_error:
            # A server may refuse a request, and close the connection before it has read the body.
            try:
                return self._read_response(tls_socket)
            except http.client.ResponseNotReady:
                raise write_error from None
        return self._read_response(tls_socket)

    def _read_response(self, tls_socket: ssl.SSLSocket) -> tuple[int, bytes]:
        with self.getresponse() as response:
            self.response_time = time.monotonic()
            if _RESUMES_SESSIONS and (session := tls_socket.session) is not None and session.has_ticket:
                self.link.tls_sessions[self._revoked_count] = session
            server_list = response.headers.get(SERVER_LIST_HEADER, "")
            self.link.directory.learn_servers(self.server, server_list)
            self.needs_statement = self.link.directory.find_sequence(server_list) > self.link.sequence
            body = response.read(_MAX_RESPONSE_SIZE)
            if response.length or len(body) == _MAX_RESPONSE_SIZE:
                raise http.client.HTTPException(f"response is truncated or too large after {len(body)} bytes")
            return response.status, body
