"""Retries and failover across the servers of one role."""

import errno
import http.client
import itertools
import math
import queue
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing
from dataclasses import dataclass
from typing import TypeVar

from fedfence.connection import Connection, HandshakeDeclinedError, Link
from fedfence.errors import UnavailableError
from fedfence.gateway_probe import GatewayProbes
from fedfence.hedge import HandshakeRace
from fedfence.overload import OverloadBackoff
from fedfence.rotation import WriteRotation
from fedfence.server_list import Server
from fedfence.sites import SiteChoice, leave_first_site
from fedfence.trust import ClusterTrust

_MIN_RETRY_DELAY_SECONDS = 0.1
_FIRST_RETRY_BOUND_SECONDS = 0.5
_MAX_DOUBLING_COUNT = 5
# Multiples of the attempt timeout after which a consent write tries another replica, and replaces an attempt.
_SLOW_WRITE_FACTOR = 0.75
_WRITE_TIMEOUT_FACTOR = 3.5
# The timeout of a write's TLS handshake, which waits in the queue of a busy replica, is doubled this often.
_QUEUE_DOUBLING_COUNT = 4
_TIMEOUTS_PER_DIAL_DOUBLING = 16
# The bound of a write's retry delay is its age divided by _WRITE_AGE_DIVISOR.
_WRITE_AGE_DIVISOR = 8
_MAX_WRITE_DELAY_SECONDS = 2.0
# While a majority is down, the range of the retry delay if one replica holds the write and will commit it, or several.
_HELD_RETRY_SECONDS = (1.5, 3.0)
_REPLICATED_RETRY_SECONDS = (8.0, 9.0)
# How long calls avoid starting at a server that gave no answer.
_SERVER_COOLDOWN_SECONDS = 2.0
_POLL_SECONDS = 0.5

_Result = TypeVar("_Result")


class RetryableError(Exception):
    """A server's answer after which the same request may succeed. A wait for an open round is not a failure."""

    def __init__(self, message: str, delay_seconds: float = 0.0, *, is_failure: bool = True) -> None:
        super().__init__(message)
        self.delay_seconds = delay_seconds
        self.is_failure = is_failure


class CongestionError(UnavailableError):
    """A call has spent its budget of attempts that timed out or that a server shed."""


@dataclass(frozen=True)
class RetryBudget:
    failure_count: float = math.inf
    # Only this many of the failures may be timeouts or shed connections.
    congestion_count: float = math.inf
    # The last such attempt keeps its position in the server's queue until this time on the monotonic clock.
    reply_deadline: float = -math.inf
    # The call follows failures at the aggregators, so it does not ask them for a successor.
    is_discovery: bool = False
    # A declined first attempt is repeated at a second server, because a stopped server's TCP proxy looks the same.
    confirms_decline: bool = False


_UNLIMITED_BUDGET = RetryBudget()
_RETRYABLE_ERRORS = (RetryableError, OSError, http.client.HTTPException)


def sleep_until(deadline: float, check_cancellation: Callable[[], None]) -> None:
    """Sleep until `deadline` on the monotonic clock, unless `check_cancellation` raises."""
    while (remaining := deadline - time.monotonic()) > 0:
        check_cancellation()
        time.sleep(min(remaining, _POLL_SECONDS))


def start_thread(function: Callable[[], _Result]) -> Future[_Result]:
    """Unlike an executor's thread, this one does not delay the exit of the process."""
    future: Future[_Result] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def _double_duration(seconds: float, doubling_count: int) -> float:
    return math.ldexp(seconds, min(doubling_count, _MAX_DOUBLING_COUNT))


class ServerGroup:
    """The ledgers or the aggregators."""

    def __init__(self, link: Link, attempt_timeout_seconds: float, trust: ClusterTrust | None = None) -> None:
        self._link, self._trust = link, trust
        self._attempt_timeout_seconds = attempt_timeout_seconds
        self._avoid_until: dict[Server, float] = defaultdict(float)
        self._site_choice = SiteChoice()

    def replace_link(self, link: Link) -> None:
        """Make calls, also those in progress, use the servers and authorities of a new statement."""
        self._link = link

    def retry_request(
        self,
        send_request: Callable[[Connection], _Result],
        deadline: float,
        *,
        retry_budget: RetryBudget = _UNLIMITED_BUDGET,
        first_server_name: str = "",
        kept_connection: Connection | None = None,
        keep_connection: bool = False,
        check_cancellation: Callable[[], None] = lambda: None,
    ) -> _Result:
        """Call `send_request` on one server after another, until a final answer or the end of `retry_budget`.

        No attempt starts after `deadline` on the monotonic clock. The first uses `kept_connection`, if set.
        With `keep_connection`, a success leaves its connection open.
        """
        link = self._link
        if kept_connection and kept_connection.link is not link:
            kept_connection.close()
            first_server_name, kept_connection = kept_connection.server.name, None
        errors: dict[Server, str] = {}
        unreachable: set[Server] = set()
        failure_count = timeout_count = congestion_count = 0
        backoff = OverloadBackoff()
        servers = self._order_servers(kept_connection.server.name if kept_connection else first_server_name)
        for attempt_index, server in enumerate(itertools.cycle(servers)):
            check_cancellation()
            if time.monotonic() >= deadline:
                break
            connection, kept_connection = kept_connection or Connection(self._link, server), None
            connection.timeout_seconds, is_kept = _double_duration(self._attempt_timeout_seconds, timeout_count), False
            if link.role == "ledger":
                connection.record_dial_answer = backoff.record_dial_answer
            if congestion_count == retry_budget.congestion_count - 1:
                connection.timeout_seconds = self._compute_last_timeout(min(deadline, retry_budget.reply_deadline))
            try:
                result = send_request(connection)
                is_kept = keep_connection
                self._record_answer(servers[0], server)
                return result
            except HandshakeDeclinedError:
                if attempt_index or len(servers) == 1 or not retry_budget.confirms_decline:
                    raise
                retry_time = 0.0
            except _RETRYABLE_ERRORS as error:
                retry_time = self._record_failure(server, error, errors, failure_count)
                _update_backoff(backoff, connection, error)
                retry_time = max(retry_time, backoff.get_attempt_time(has_open_attempt=False))
                if not retry_budget.is_discovery:
                    self._record_unreachable(connection, error, unreachable, servers)
                timeout_count += isinstance(error, TimeoutError)
                congestion_count += isinstance(error, TimeoutError) or connection.was_shed
                failure_count += not isinstance(error, RetryableError) or error.is_failure
            finally:
                if not is_kept:
                    connection.close()
                self._follow_statement(connection)
            if self._link is not link:
                return self.retry_request(
                    send_request,
                    deadline,
                    retry_budget=retry_budget,
                    keep_connection=keep_connection,
                    check_cancellation=check_cancellation,
                )
            if congestion_count >= retry_budget.congestion_count:
                raise CongestionError(*_build_unavailable_error(errors).args)
            if failure_count >= retry_budget.failure_count:
                break
            sleep_until(min(deadline, retry_time), check_cancellation)
        raise _build_unavailable_error(errors)

    def retry_write(self, send_request: Callable[[Connection], _Result], deadline: float) -> _Result:
        """Like retry_request, but a slow attempt stays open while other servers are tried, at most one per server."""
        results: queue.SimpleQueue[tuple[Connection, _Result | Exception]] = queue.SimpleQueue()

        def run_attempt(connection: Connection) -> None:
            with closing(connection):
                try:
                    result: _Result | Exception = send_request(connection)
                except Exception as error:
                    result = error
            self._follow_statement(connection)
            results.put((connection, result))

        link = self._link
        unreachable: set[Server] = set()
        servers = self._order_servers("")
        rotation, retry_time = WriteRotation(servers), 0.0
        errors: dict[Server, str] = {}
        is_stopped: dict[Server, bool] = {}
        attempts: list[Connection] = []
        extended_attempt: Connection | None = None
        first_time, timeout_count, dialed_timeout_count, was_refused = time.monotonic(), 0, 0, False
        overdue_seconds = _WRITE_TIMEOUT_FACTOR * self._attempt_timeout_seconds
        slow_seconds = _SLOW_WRITE_FACTOR * self._attempt_timeout_seconds
        race, backoff, attempt_count = HandshakeRace(self._attempt_timeout_seconds), OverloadBackoff(), 0
        probes = GatewayProbes(slow_seconds, overdue_seconds, self._attempt_timeout_seconds)
        try:
            while (now := time.monotonic()) < deadline and self._link is link:
                start_time = min(retry_time, attempts[-1].progress_time + slow_seconds) if attempts else retry_time
                if is_hedge := attempt_count == len(attempts) == 1 and race.compute_hedge_time() < start_time:
                    start_time = race.compute_hedge_time()
                elif len(attempts) > 1 and attempts == race.connections:
                    # A hedge is an early second attempt, and does not advance the third.
                    start_time = max(start_time, first_time + 2 * slow_seconds)
                start_time = max(start_time, backoff.get_attempt_time(has_open_attempt=bool(attempts)))
                probe_time = (
                    probes.next_time if rotation.has_many_gateways and rotation.open_gateway_count else math.inf
                )
                if now >= probe_time:
                    probes.start_probe(next(attempt.server for attempt in attempts if attempt.server.is_gateway))
                    continue
                is_overdue, is_confirmed = now - first_time >= overdue_seconds, now < probes.confirmation_deadline
                server = rotation.find_server(is_overdue=is_overdue, is_confirmed=is_confirmed)
                if server and now >= start_time:
                    connection, retry_time = Connection(self._link, server), math.inf
                    connection.record_dial_answer = backoff.record_dial_answer
                    rotation.take_server(server)
                    if is_hedge or not attempt_count:
                        race.add_connection(connection)
                    attempt_count += 1
                    connection.waits_for_majority = was_refused or (bool(attempts) and not is_hedge)
                    if server.is_gateway and rotation.open_gateway_count > 1:
                        # Only one attempt waits in a gateway's queue, so that the others can go to voters.
                        self._set_write_timeouts(connection, 0, 0)
                        connection.handshake_timeout_seconds = overdue_seconds
                    elif extended_attempt in attempts or len(servers) == 1:
                        self._set_write_timeouts(connection, 0, dialed_timeout_count)
                    else:
                        # One attempt keeps its position in a queue. Others are replaced, in case an outage lost it.
                        extended_attempt = connection
                        dial_doubling_count = timeout_count // _TIMEOUTS_PER_DIAL_DOUBLING
                        self._set_write_timeouts(connection, dial_doubling_count, _MAX_DOUBLING_COUNT)
                    attempts.append(connection)
                    errors.setdefault(connection.server, "no answer")
                    threading.Thread(target=run_attempt, args=[connection], daemon=True).start()
                    continue
                try:
                    wake_time = min(deadline, start_time if server else math.inf, probe_time, now + _POLL_SECONDS)
                    connection, result = results.get(timeout=wake_time - now)
                except queue.Empty:
                    continue
                attempts.remove(connection)
                if not isinstance(result, Exception):
                    self._record_answer(servers[0], connection.server)
                    return result
                if not isinstance(result, _RETRYABLE_ERRORS):
                    raise result
                rotation.return_server(connection.server)
                if race.has_lost(connection):
                    continue
                _update_backoff(backoff, connection, result)
                self._record_unreachable(connection, result, unreachable, servers)
                timeout_count += isinstance(result, TimeoutError)
                dialed_timeout_count += isinstance(result, TimeoutError) and connection.was_dialed
                was_refused |= isinstance(result, RetryableError)
                failure_time = self._record_failure(connection.server, result, errors, 0)
                bound_seconds = min((time.monotonic() - first_time) / _WRITE_AGE_DIVISOR, _MAX_WRITE_DELAY_SECONDS)
                if not connection.server.is_gateway:
                    is_stopped[connection.server] = isinstance(result, ConnectionRefusedError)
                delay_range = (bound_seconds / 2, bound_seconds)
                if attempts and sum(is_stopped.values()) >= rotation.majority_count:
                    delay_range = _REPLICATED_RETRY_SECONDS if len(attempts) > 1 else _HELD_RETRY_SECONDS
                if delay_range[1] > _FIRST_RETRY_BOUND_SECONDS and not isinstance(result, TimeoutError):
                    failure_time = time.monotonic() + random.uniform(*delay_range)
                retry_time = min(retry_time, failure_time)
        finally:
            for connection in attempts:
                connection.abort_request()
        if self._link is not link and now < deadline:
            return self.retry_write(send_request, deadline)
        raise _build_unavailable_error(errors)

    def _follow_statement(self, connection: Connection) -> None:
        if self._trust and connection.needs_statement and connection.link is self._link:
            self._trust.fetch_statement(connection.server)

    def _record_unreachable(
        self, connection: Connection, error: Exception, unreachable: set[Server], servers: list[Server]
    ) -> None:
        """Ask the aggregators for a statement once a call has reached none of the replicas in `servers`."""
        is_busy = connection.was_shed or (connection.was_dialed and isinstance(error, TimeoutError))
        if is_busy or isinstance(error, RetryableError) or self._link.role != "ledger":
            unreachable.clear()
            return
        unreachable.add(connection.server)
        if self._trust and unreachable.issuperset(servers):
            self._trust.search_successor(self._link.directory.order_servers("aggregator"))

    def _compute_last_timeout(self, deadline: float) -> float:
        """Like a write's timeout, it exceeds the longest supported round trip."""
        max_seconds = _double_duration(self._attempt_timeout_seconds, _MAX_DOUBLING_COUNT)
        return max(_WRITE_TIMEOUT_FACTOR * self._attempt_timeout_seconds, min(deadline - time.monotonic(), max_seconds))

    def _set_write_timeouts(self, connection: Connection, dial_doubling_count: int, doubling_count: int) -> None:
        seconds = _WRITE_TIMEOUT_FACTOR * self._attempt_timeout_seconds
        connection.dial_timeout_seconds = _double_duration(seconds, dial_doubling_count)
        connection.handshake_timeout_seconds = _double_duration(seconds, _QUEUE_DOUBLING_COUNT + doubling_count)
        connection.timeout_seconds = _double_duration(seconds, doubling_count)

    def _order_servers(self, first_server_name: str) -> list[Server]:
        directory, role, now = self._link.directory, self._link.role, time.monotonic()
        servers, sites = directory.order_servers(role), directory.map_sites()
        # The schedule, and not distance, spreads devices over the aggregators.
        if role == "ledger" and not first_server_name:
            timeout_seconds = _WRITE_TIMEOUT_FACTOR * self._attempt_timeout_seconds
            if near_site := self._site_choice.find_near_site(servers, sites, timeout_seconds):
                servers = directory.order_servers(role, near_site)
        first_server = next((server for server in servers if server.name == first_server_name), None)
        servers.sort(key=lambda server: (server != first_server, self._avoid_until[server] > now))
        return leave_first_site(servers, sites)

    def _record_answer(self, first_server: Server, answering_server: Server) -> None:
        sites = self._link.directory.map_sites()
        self._site_choice.record_answer(sites.get(first_server.name), sites.get(answering_server.name))

    def _record_failure(self, server: Server, error: Exception, errors: dict[Server, str], failure_count: int) -> float:
        """Add `error` to `errors`, and return the time of the next attempt."""
        bound_seconds = _double_duration(_FIRST_RETRY_BOUND_SECONDS, failure_count)
        delay_seconds, now = random.uniform(_MIN_RETRY_DELAY_SECONDS, bound_seconds), time.monotonic()
        if isinstance(error, RetryableError):
            errors[server] = str(error)
            return now + max(delay_seconds, error.delay_seconds)
        is_first_refusal = self._avoid_until[server] < now and isinstance(error, ConnectionRefusedError)
        if is_first_refusal and len(self._link.directory.order_servers(self._link.role)) > 1:
            delay_seconds = 0
        errors[server], self._avoid_until[server] = f"{type(error).__name__}: {error}", now + _SERVER_COOLDOWN_SECONDS
        return now + delay_seconds


def _update_backoff(backoff: OverloadBackoff, connection: Connection, error: Exception) -> None:
    backoff.record_failure(
        connection.retry_delay_seconds,
        hold_seconds=connection.hold_seconds,
        is_dial_timeout=isinstance(error, TimeoutError) and not connection.was_dialed,
        lost_output=isinstance(error, TimeoutError) and connection.was_dialed and error.errno == errno.ETIMEDOUT,
    )


def _build_unavailable_error(errors: dict[Server, str]) -> UnavailableError:
    causes = "".join(f"; {server.name} ({server.address}): {error}" for server, error in errors.items())
    return UnavailableError(f"no server completed the request within its deadline and retry budget{causes}")
