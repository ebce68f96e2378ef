import ssl
import threading
import time

import pytest

from fedfence.connection import Link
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
