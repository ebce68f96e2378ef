"""HTTP over TLS to the servers of one role, with retries and failover."""

import http.client
import itertools
import random
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar, cast

from fedfence.errors import UnavailableError

_MAX_RESPONSE_SIZE = 65 << 20
_BYTES_PER_EXTRA_SECOND = 1e6
_RETRY_DELAY_SECONDS = (0.1, 0.5)
# How long calls avoid starting at a server that gave no answer.
_FAILURE_MEMORY_SECONDS = 2.0
_POLL_SECONDS = 0.5

_Result = TypeVar("_Result")


class RetryableError(Exception):
    """A server's answer after which the same request may succeed."""

    def __init__(self, message: str, delay_seconds: float = 0.0) -> None:
        super().__init__(message)
        self.delay_seconds = delay_seconds


def sleep_until(deadline: float, check_cancellation: Callable[[], None]) -> None:
    """Sleep until `deadline` on the monotonic clock, unless `check_cancellation` raises."""
    while (remaining := deadline - time.monotonic()) > 0:
        check_cancellation()
        time.sleep(min(remaining, _POLL_SECONDS))


@dataclass(frozen=True)
class Server:
    name: str
    address: str


class ServerGroup:
    """The ledgers or the aggregators. They share a TLS server name, so one session resumes at all of them."""

    def __init__(
        self, servers: list[Server], server_name: str, tls_context: ssl.SSLContext, attempt_timeout_seconds: float
    ) -> None:
        self.server_name = server_name
        self.tls_context = tls_context
        self.tls_session: ssl.SSLSession | None = None
        self.attempt_timeout_seconds = attempt_timeout_seconds
        self._servers = servers
        self._avoid_until = dict.fromkeys(servers, 0.0)

    def retry_request(
        self,
        send_request: Callable[["Connection"], _Result],
        deadline: float,
        *,
        kept_connection: "Connection | None" = None,
        keep_connection: bool = False,
        check_cancellation: Callable[[], None] = lambda: None,
    ) -> _Result:
        """Call `send_request` on one server after another, until a final answer or `deadline` on the monotonic clock.

        The first attempt uses `kept_connection`, if set. With `keep_connection`, a success leaves its connection open.
        """
        first_server, now = kept_connection and kept_connection.server, time.monotonic()
        servers = random.sample(self._servers, len(self._servers))
        servers.sort(key=lambda server: (server != first_server, self._avoid_until[server] > now))
        errors: dict[Server, str] = {}
        for server in itertools.cycle(servers):
            check_cancellation()
            if time.monotonic() >= deadline:
                break
            connection, kept_connection = kept_connection or Connection(self, server), None
            delay_seconds, is_kept = random.uniform(*_RETRY_DELAY_SECONDS), False
            try:
                result = send_request(connection)
                is_kept = keep_connection
                return result
            except RetryableError as error:
                errors[server] = str(error)
                delay_seconds = max(delay_seconds, error.delay_seconds)
            except (OSError, http.client.HTTPException) as error:
                if not errors and len(servers) > 1 and isinstance(error, ConnectionRefusedError):
                    delay_seconds = 0
                errors[server] = f"{type(error).__name__}: {error}"
                self._avoid_until[server] = time.monotonic() + _FAILURE_MEMORY_SECONDS
            finally:
                if not is_kept:
                    connection.close()
            sleep_until(min(deadline, time.monotonic() + delay_seconds), check_cancellation)
        causes = "".join(f"; {server.name} ({server.address}): {error}" for server, error in errors.items())
        raise UnavailableError(f"no server completed the request before its deadline{causes}")


class Connection(http.client.HTTPConnection):
    """An HTTP connection that verifies the server's role. It connects on first use."""

    def __init__(self, group: ServerGroup, server: Server) -> None:
        super().__init__(server.address, timeout=group.attempt_timeout_seconds)
        self.server = server
        self._group = group

    def connect(self) -> None:
        super().connect()
        group = self._group
        self.sock = group.tls_context.wrap_socket(
            self.sock, server_hostname=group.server_name, session=group.tls_session
        )

    def post_request(self, path: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
        """Return the status and the body of the response."""
        if self.sock is not None:
            try:
                return self._exchange_messages(path, body, headers)
            except (ConnectionError, ssl.SSLError):
                # A server may close a connection at any time between requests.
                self.close()
        self.connect()
        return self._exchange_messages(path, body, headers)

    def _exchange_messages(self, path: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
        tls_socket = cast(ssl.SSLSocket, self.sock)
        # The timeout applies to each read and write, so a large response needs no allowance.
        tls_socket.settimeout(self._group.attempt_timeout_seconds + len(body) / _BYTES_PER_EXTRA_SECOND)
        try:
            self.request("POST", path, body, headers)
        except (ConnectionError, ssl.SSLError) as write_error:
            # A server may refuse a request, and close the connection before it has read the body.
            try:
                return self._read_response(tls_socket)
            except http.client.ResponseNotReady:
                raise write_error from None
        return self._read_response(tls_socket)

    def _read_response(self, tls_socket: ssl.SSLSocket) -> tuple[int, bytes]:
        with self.getresponse() as response:
            if (session := tls_socket.session) is not None and session.has_ticket:
                self._group.tls_session = session
            body = response.read(_MAX_RESPONSE_SIZE)
            if response.length or len(body) == _MAX_RESPONSE_SIZE:
                raise http.client.HTTPException(f"response is truncated or too large after {len(body)} bytes")
            return response.status, body
