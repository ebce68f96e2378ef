import random
import socket
import ssl
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from conftest import TIMEOUT_SECONDS

from fedfence.connection import Connection, HandshakeDeclinedError, Link
from fedfence.device_messages import Appointment
from fedfence.errors import RejectionError
from fedfence.keys import PrivateKey
from fedfence.schedule import Schedule, StudySchedule
from fedfence.server_list import Server, ServerDirectory
from fedfence.session import Session
from fedfence.transport import RetryableError, ServerGroup

ROUND_SECONDS = 3600


def build_group(role, addresses, attempt_timeout_seconds=TIMEOUT_SECONDS):
    servers = [Server(role, f"{role}-{index}", address) for index, address in enumerate(addresses)]
    link = Link(role, ServerDirectory(servers, None), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    return ServerGroup(link, attempt_timeout_seconds)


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
        client = SimpleNamespace(
            cluster_id=bytes(16), aggregators=build_group("aggregator", [f"127.0.0.1:{listener.getsockname()[1]}"])
        )
        start_time = time.monotonic()
        study = StudySchedule(1, build_appointment(fallback_round_count), start_time, start_time)
        session = Session(client, PrivateKey.generate_random(), Schedule({7: study}))
        session.adopt_memberships({7: (SimpleNamespace(index=0, position=1), b"")})
        session.send_check_in(start_time + TIMEOUT_SECONDS, lambda: None)
    assert [result.answer.code for result in session.results] == ["not_due"]
    assert b"\x08http/1.1\x0cstandby/abcd" in client_hello.result()
    assert round((study.check_in_time - start_time) / ROUND_SECONDS, 6) in expected_round_counts
    assert (study.appointment.proof, study.appointment.standby_token) == (b"proof", b"")
    assert len(study.choose_handshake_token()) == 16
    assert study.choose_handshake_token() != study.choose_handshake_token()


@pytest.mark.parametrize(("fallback_round_count", "expected_counts"), [(0, [2, 1]), (5, [1, 2])])
def test_only_the_first_declined_turn_is_repeated_at_a_second_aggregator(fallback_round_count, expected_counts):
    """A TCP proxy whose aggregator has stopped ends the handshake as a decline does."""
    aggregators = build_group("aggregator", ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"])
    study = StudySchedule(1, build_appointment(fallback_round_count), time.monotonic(), time.monotonic())
    client = SimpleNamespace(cluster_id=bytes(16), aggregators=aggregators)
    session = Session(client, PrivateKey.generate_random(), Schedule({7: study}))
    session.adopt_memberships({7: (SimpleNamespace(index=0, position=1), b"")})
    for expected_count in expected_counts:
        study.check_in_time = time.monotonic()
        with patch.object(Connection, "connect", autospec=True, side_effect=HandshakeDeclinedError) as connect:
            session.send_check_in(time.monotonic() + TIMEOUT_SECONDS, lambda: None)
        assert connect.call_count == len({call.args[0].server for call in connect.call_args_list}) == expected_count
    assert [result.answer.code for result in session.results] == ["not_due"] * 2


def test_congestion_costs_two_connections_and_suspends_all_studies():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        aggregators = build_group("aggregator", [f"127.0.0.1:{listener.getsockname()[1]}"] * 32, 0.01)
        client = SimpleNamespace(cluster_id=bytes(16), aggregators=aggregators, discover_aggregators=lambda _: None)
        start_time = time.monotonic()
        studies = {
            index: StudySchedule(1, build_appointment(0), start_time + 60 * index, start_time + 60 * index)
            for index in range(10)
        }
        session = Session(client, PrivateKey.generate_random(), Schedule(studies))
        session.adopt_memberships(dict.fromkeys(studies, (SimpleNamespace(index=0, position=1), b"")))
        with patch.object(Connection, "connect", autospec=True, side_effect=Connection.connect) as connect:
            session.send_check_in(start_time + TIMEOUT_SECONDS, lambda: None)
    assert connect.call_count == 2
    assert session.get_next_time() == pytest.approx(start_time + ROUND_SECONDS)


@pytest.mark.parametrize(("offline_round_count", "is_standby"), [(0, True), (3, True), (4, False)])
def test_missed_standby_appointment_repeats_until_its_fallback(offline_round_count, is_standby):
    study = StudySchedule(1, build_appointment(5), 0, 0)
    study.miss_appointment(2 + offline_round_count * ROUND_SECONDS)
    assert (study.check_in_time, study.is_standby) == ((offline_round_count + 1) * ROUND_SECONDS, is_standby)


def test_write_retries_within_two_seconds_however_long_it_has_waited(monkeypatch):
    clock_seconds, delay_bounds, wait_flags = [0.0], [], []
    errors = iter([ConnectionResetError(), RetryableError("no majority"), *[ConnectionResetError()] * 4])

    def record_bound(_, maximum):
        delay_bounds[-1] = maximum
        return 0

    def send_write(connection):
        wait_flags.append(connection.waits_for_majority)
        if (error := next(errors, None)) is None:
            return "receipt"
        clock_seconds[0] += 4
        delay_bounds.append(0)
        connection.was_shed = True
        raise error

    monkeypatch.setattr(random, "uniform", record_bound)
    monkeypatch.setattr(time, "monotonic", lambda: clock_seconds[0])
    assert build_group("ledger", ["unused:1"]).retry_write(send_write, 3600) == "receipt"
    assert delay_bounds == [0.5, 1, 1.5, 2, 2, 2]
    assert wait_flags == [False] * 2 + [True] * 5


@pytest.mark.parametrize(("replica_count", "expected_timeouts"), [(3, [112, 56]), (5, [112, 56, 56])])
def test_write_waits_in_the_queues_of_a_majority(replica_count, expected_timeouts):
    timeout_factors, has_ended = [], threading.Event()

    def send_write(connection):
        timeout_factors.append(round(connection.handshake_timeout_seconds / 0.01))
        # A further attempt would start within the short wait.
        has_ended.wait(0.2 if len(timeout_factors) >= len(expected_timeouts) else TIMEOUT_SECONDS)

    ledgers = build_group("ledger", [f"unused:{index + 1}" for index in range(replica_count)], 0.01)
    ledgers.retry_write(send_write, time.monotonic() + TIMEOUT_SECONDS)
    has_ended.set()
    assert sorted(timeout_factors, reverse=True) == expected_timeouts


def test_write_hedges_a_late_answer_on_a_declinable_connection():
    has_ended = threading.Event()

    def send_write(connection):
        connection.was_dialed = True
        connection.confirm_handshake(connection)
        return connection.is_declinable or not has_ended.wait(TIMEOUT_SECONDS)

    ledgers = build_group("ledger", ["unused:1", "unused:2"], TIMEOUT_SECONDS / 4)
    assert ledgers.retry_write(send_write, time.monotonic() + TIMEOUT_SECONDS / 8)
    has_ended.set()


def test_write_hedges_a_late_handshake(cluster):
    """Without the hedge, the second attempt would start after the call's timeout."""
    client = cluster.build_client(attempt_timeout_seconds=TIMEOUT_SECONDS, timeout_seconds=TIMEOUT_SECONDS / 2)
    servers = client.ledgers._order_servers("")
    # The kernel accepts the connection, and nothing answers.
    with socket.create_server(("127.0.0.1", 0)) as silent:
        paused = Server("ledger", "paused", "{}:{}".format(*silent.getsockname()))
        client.ledgers._order_servers = lambda _: [paused, *servers]
        with pytest.raises(RejectionError, match="truncated"):
            client.call_ledger("PatientService/Write", {})
