import socket
import ssl
import threading
import time

import pytest

from fedfence.connection import Link
from fedfence.gateway_probe import probe_gateway
from fedfence.rotation import WriteRotation
from fedfence.server_list import Server, ServerDirectory
from fedfence.transport import ServerGroup


def build_directory(gateway_count):
    names = [f"ledger-{index}" for index in range(3)] + [f"gateway-{index}" for index in range(gateway_count)]
    return ServerDirectory([Server("ledger", name, f"{name}:1") for name in names], None)


def take_servers(rotation, *, is_overdue):
    servers = []
    while server := rotation.find_server(is_overdue=is_overdue):
        rotation.take_server(server)
        servers.append(server)
    return servers


@pytest.mark.parametrize(("gateway_count", "expected_kinds"), [(0, "ll"), (1, "gll"), (3, "ggl"), (4, "gg")])
def test_new_write_skips_voters_only_behind_many_gateways(gateway_count, expected_kinds):
    rotation = WriteRotation(build_directory(gateway_count).order_servers("ledger"))
    assert "".join(server.name[0] for server in take_servers(rotation, is_overdue=False)) == expected_kinds


def test_overdue_write_tries_every_server_and_never_two_gateways_in_a_row():
    rotation, names = WriteRotation(build_directory(10).order_servers("ledger")), []
    for _ in range(30):
        server = rotation.find_server(is_overdue=True)
        rotation.take_server(server)
        rotation.return_server(server)
        names.append(server.name)
    assert "gg" not in "".join(name[0] for name in names)
    assert len(set(names)) == 13


@pytest.mark.parametrize("gateway_count", [2, 10])
def test_write_succeeds_while_all_gateways_and_one_voter_are_paused(gateway_count):
    link = Link("ledger", build_directory(gateway_count), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), has_credential=False)
    has_ended, paused_voter = threading.Event(), threading.Lock()

    def send_request(connection):
        if not connection.server.is_gateway and not paused_voter.acquire(blocking=False):
            return "receipt"
        # Only the short handshake timeout, of 0.35 s, expires within the test.
        has_ended.wait(connection.handshake_timeout_seconds if connection.handshake_timeout_seconds < 1 else None)
        raise TimeoutError

    try:
        assert ServerGroup(link, 0.1).retry_write(send_request, time.monotonic() + 30) == "receipt"
    finally:
        has_ended.set()


def test_confirmed_write_starts_no_attempt_at_a_voter():
    rotation = WriteRotation(build_directory(10).order_servers("ledger"))
    for _ in range(30):
        server = rotation.find_server(is_overdue=True, is_confirmed=True)
        assert server.is_gateway
        rotation.take_server(server)
        rotation.return_server(server)


@pytest.mark.parametrize(
    ("alert_code", "expected_result"),
    [(80, True), (120, False), (None, None)],
    ids=["internal_error", "no_application_protocol", "close"],
)
def test_probe_reads_the_alert_of_a_gateway(alert_code, expected_result):
    client_hellos = []

    def answer_probe(listener):
        with listener.accept()[0] as connection:
            client_hellos.append(connection.recv(1 << 16))
            if alert_code:
                connection.sendall(bytes([21, 3, 3, 0, 2, 2, alert_code]))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=answer_probe, args=[listener], daemon=True).start()
        gateway = Server("ledger", "gateway-0", f"127.0.0.1:{listener.getsockname()[1]}")
        assert probe_gateway(gateway, 60) is expected_result
    assert b"fedfence-probe" in client_hellos[0]


def test_write_leaves_busy_gateways_only_after_a_probe_without_a_leader(monkeypatch):
    link = Link("ledger", build_directory(10), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), has_credential=False)
    has_ended, probed_servers = threading.Event(), []

    class ConfirmedProbes:
        """Confirms a leader for four probes, which end long after the write has become overdue."""

        def __init__(self, _slow_seconds, overdue_seconds, _timeout_seconds):
            self.interval_seconds, self.next_time, self.confirmation_deadline = overdue_seconds, 0, float("inf")

        def start_probe(self, gateway):
            probed_servers.append(gateway)
            self.next_time = time.monotonic() + self.interval_seconds
            if len(probed_servers) == 5:
                self.next_time, self.confirmation_deadline = float("inf"), 0

    def send_request(connection):
        if not connection.server.is_gateway:
            return len(probed_servers)
        has_ended.wait()
        raise TimeoutError

    monkeypatch.setattr("fedfence.transport.GatewayProbes", ConfirmedProbes)
    try:
        assert ServerGroup(link, 0.02).retry_write(send_request, time.monotonic() + 60) == 5
    finally:
        has_ended.set()
    assert all(server.is_gateway for server in probed_servers)
