import socket
import ssl
import threading
import time
from contextlib import closing
from unittest.mock import Mock, patch

import pytest

from fedfence.connection import Connection, Link
from fedfence.consent import Header, SignedPayload, encode_key_authorization, encode_named_revocation
from fedfence.overload import READ_ALPN, REVOCATION_ALPN, OverloadBackoff, get_purpose_alpn
from fedfence.server_list import Server, ServerDirectory
from fedfence.transport import ServerGroup, start_thread


def build_link(addresses: list[str]) -> tuple[Link, list[Server]]:
    servers = [Server("ledger", f"ledger-{index}", address) for index, address in enumerate(addresses)]
    return Link("ledger", ServerDirectory(servers, None), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)), servers


@pytest.mark.parametrize(("alert_code", "expected_seconds"), [(49, 1.5), (80, 0)], ids=["notice", "internal_error"])
def test_handshake_names_its_purpose_and_reads_an_overload_notice(alert_code: int, expected_seconds: float) -> None:
    client_hellos = []

    def refuse_connection(listener: socket.socket) -> None:
        with listener.accept()[0] as accepted:
            client_hellos.append(accepted.recv(1 << 16))
            accepted.sendall(bytes([21, 3, 3, 0, 2, 2, alert_code]) + (1500).to_bytes(4, "big"))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse_connection, args=[listener], daemon=True).start()
        link, servers = build_link([f"127.0.0.1:{listener.getsockname()[1]}"])
        with closing(Connection(link, servers[0])) as connection:
            connection.timeout_seconds, connection.purpose_alpn = 60, REVOCATION_ALPN
            with pytest.raises(ssl.SSLError):
                connection.connect()
    assert connection.retry_delay_seconds == expected_seconds
    assert b"fedfence-revocation" in client_hellos[0]


@pytest.mark.parametrize("method_name", ["retry_write", "retry_request"])
def test_call_tries_no_server_before_the_time_of_an_overload_notice(method_name: str) -> None:
    attempt_times: list[float] = []

    def send_request(connection: Connection) -> float:
        attempt_times.append(time.monotonic())
        if len(attempt_times) > 1:
            return attempt_times[1] - attempt_times[0]
        connection.retry_delay_seconds = 0.7
        raise ConnectionResetError

    link, _ = build_link([f"ledger.invalid:{port}" for port in (1, 2, 3)])
    assert getattr(ServerGroup(link, 60), method_name)(send_request, time.monotonic() + 60) >= 0.7


@pytest.mark.parametrize(
    ("notice_count", "dial_seconds", "min_seconds", "max_seconds"),
    [(1, 0, 15, 20), (2, 0, 56, 75), (0, 1, 1, 2), (0, 0.1, -15, -15)],
    ids=["first notice", "second notice", "timeout after a late dial", "timeout after a prompt dial"],
)
def test_delay_of_a_call_that_is_15_seconds_old(
    monkeypatch: pytest.MonkeyPatch, notice_count: int, dial_seconds: float, min_seconds: float, max_seconds: float
) -> None:
    monkeypatch.setattr("fedfence.overload.time", clock := Mock())
    clock.monotonic.return_value = 0
    backoff = OverloadBackoff()
    clock.monotonic.return_value = 15
    for _ in range(notice_count):
        backoff.record_failure(86_400, is_dial_timeout=False)
    backoff.record_dial_answer(dial_seconds)
    backoff.record_failure(0, is_dial_timeout=True)
    assert min_seconds <= backoff.get_attempt_time(has_open_attempt=False) - 15 <= max_seconds


def test_outage_does_not_lengthen_the_delay(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("fedfence.overload.time", clock := Mock())
    clock.monotonic.return_value = 0
    backoff = OverloadBackoff()
    clock.monotonic.return_value = 6
    backoff.record_failure(0, lost_output=True)
    clock.monotonic.return_value = 600
    backoff.record_failure(0, is_dial_timeout=True)
    assert backoff.get_attempt_time(has_open_attempt=False) <= 603


def test_queue_notice_postpones_the_next_attempt_and_may_precede_an_overload_notice() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        link, servers = build_link([f"127.0.0.1:{listener.getsockname()[1]}"])
        connection, is_waiting, recv = Connection(link, servers[0]), threading.Event(), socket.socket.recv
        connection.timeout_seconds, connection.purpose_alpn = 600, REVOCATION_ALPN

        def report_peek(peeked: socket.socket, size: int, flags: int = 0) -> bytes:
            is_waiting.set()
            return recv(peeked, size, flags)

        with patch("socket.socket.recv", report_peek), closing(connection):
            handshake = start_thread(connection.connect)
            with listener.accept()[0] as accepted:
                assert is_waiting.wait(60)
                accepted.recv(1 << 16)
                dial_time, deadline = connection.progress_time, time.monotonic() + 60
                accepted.sendall(bytes([21, 3, 3, 0, 2, 1, 20]))
                while connection.progress_time == dial_time and time.monotonic() < deadline:
                    time.sleep(0.01)
                assert connection.progress_time == dial_time + 8
                accepted.sendall(bytes([21, 3, 3, 0, 2, 2, 49]) + (1500).to_bytes(4, "big"))
            assert isinstance(handshake.exception(60), ssl.SSLError)
    assert connection.retry_delay_seconds == 1.5


def test_only_a_write_that_ends_consent_is_a_revocation() -> None:
    header = Header(bytes(16), bytes(16), 0, bytes(16))
    for payload, expected in (
        (encode_named_revocation(header, ""), REVOCATION_ALPN),
        (encode_key_authorization(header, bytes(33)), ""),
    ):
        assert (
            get_purpose_alpn("PatientService/Write", {"write": SignedPayload(payload, b"").format_json()}) == expected
        )
    assert get_purpose_alpn("PatientService/GetAudit", {}) == READ_ALPN
