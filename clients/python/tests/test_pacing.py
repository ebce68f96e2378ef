import random
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import TIMEOUT_SECONDS

from fedfence import RefusalError
from fedfence.connection import Link
from fedfence.device import Device
from fedfence.device_messages import MandateSigner
from fedfence.keys import PrivateKey
from fedfence.pacer import Appointment, Pacer
from fedfence.server_list import Server, ServerDirectory
from fedfence.transport import ServerGroup

ROUND_SECONDS = 3600


def build_group(role, addresses):
    servers = [Server(role, f"{role}-{index}", address) for index, address in enumerate(addresses)]
    link = Link(role, ServerDirectory(servers, None), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    return ServerGroup(link, TIMEOUT_SECONDS)


def build_appointment(fallback_round_count):
    round_ms = 1000 * ROUND_SECONDS
    return Appointment(0, 1000, round_ms, "", b"proof", fallback_round_count * round_ms, b"\xab\xcd")


def decline_handshake(listener):
    """Return the ClientHello record."""
    with listener.accept()[0] as connection:
        record_size = int.from_bytes(connection.recv(5, socket.MSG_WAITALL)[3:])
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return connection.recv(record_size, socket.MSG_WAITALL)


@pytest.mark.parametrize(("fallback_round_count", "expected_round_counts"), [(5, {5}), (0, {1, 2, 3})])
def test_declined_device_does_not_retry_and_keeps_its_proof(fallback_round_count, expected_round_counts):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(TIMEOUT_SECONDS)
        client_hello = executor.submit(decline_handshake, listener)
        device = Device(build_group("aggregator", [f"127.0.0.1:{listener.getsockname()[1]}"]), lambda: None)
        start_time = time.monotonic()
        device.pacer.set_appointment(build_appointment(fallback_round_count), start_time)
        signer = MandateSigner(bytes(16), PrivateKey.generate_random(), 1, 0)
        with pytest.raises(RefusalError, match="not_due"):
            device.request_assignment(signer, b"", start_time + TIMEOUT_SECONDS, lambda: None)
    assert b"\x08http/1.1\x0cstandby/abcd" in client_hello.result()
    assert round((device.pacer.check_in_time - start_time) / ROUND_SECONDS, 6) in expected_round_counts
    assert (device.pacer.appointment.proof, device.pacer.take_standby_token()) == (b"proof", b"")


@pytest.mark.parametrize(("offline_round_count", "is_standby"), [(0, True), (3, True), (4, False)])
def test_missed_standby_appointment_repeats_until_its_fallback(offline_round_count, is_standby):
    pacer, reply_time = Pacer(), time.monotonic() - 2 - offline_round_count * ROUND_SECONDS
    pacer.set_appointment(build_appointment(5), reply_time)
    assert pacer.get_check_in_time(0, 0) - reply_time == pytest.approx((offline_round_count + 1) * ROUND_SECONDS)
    assert bool(pacer.appointment.fallback_ms) == is_standby


def test_write_backs_off_only_while_every_reachable_replica_is_overloaded(monkeypatch):
    # The attempts alternate between two replicas.
    outcomes = iter(["congested"] * 8 + ["connected", "congested", "unreachable"])
    backoff_bounds = []

    def record_bound(minimum, maximum):
        # The delay after an ordinary failure has a positive minimum.
        if minimum == 0:
            backoff_bounds[-1] = maximum
        return 0

    def send_write(connection):
        if (outcome := next(outcomes, None)) is None:
            return "receipt"
        backoff_bounds.append(0)
        connection.is_congested, connection.has_connected = outcome == "congested", outcome == "connected"
        raise ConnectionResetError

    monkeypatch.setattr(random, "uniform", record_bound)
    ledgers = build_group("ledger", ["unused:1", "unused:2"])
    assert ledgers.retry_write(send_write, time.monotonic() + TIMEOUT_SECONDS) == "receipt"
    assert backoff_bounds == [0, 4, 4, 16, 16, 32, 32, 32, 0, 0, 32]
