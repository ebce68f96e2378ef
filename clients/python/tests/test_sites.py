import http.client
import ssl
import threading
import time

import pytest

from fedfence.connection import Link
from fedfence.server_list import Server, ServerDirectory
from fedfence.transport import RetryableError, ServerGroup

SITES = {"ledger-0": "hanoi", "ledger-1": "hanoi", "ledger-2": "saigon", "ledger-3": "remote", "ledger-4": "remote"}


def build_group(sites):
    servers = [Server("ledger", name, f"{name}:1") for name in SITES]
    directory = ServerDirectory(servers + [Server("site", name, site) for name, site in sites.items()], None)
    return ServerGroup(Link("ledger", directory, ssl.create_default_context()), 10)


@pytest.fixture
def dialed_sites(monkeypatch):
    """Complete a race's handshake at once with hanoi, after 0.3 s with saigon, and never with remote."""
    sites, ended = [], threading.Event()

    def connect_mock(connection):
        sites.append(site := SITES[connection.host])
        ended.wait({"hanoi": 0, "saigon": 0.3, "remote": None}[site])

    monkeypatch.setattr(http.client.HTTPConnection, "connect", connect_mock)
    yield sites
    ended.set()


@pytest.mark.parametrize("method_name", ["retry_request", "retry_write"])
def test_calls_start_in_the_near_site_and_leave_it_when_it_is_cut_off(dialed_sites, method_name):
    group, refusing_sites = build_group(SITES), []

    def list_attempt_sites():
        sites = []

        def send_request(connection):
            sites.append(SITES[connection.server.name])
            if sites[-1] in refusing_sites:
                raise RetryableError("no majority is reachable")

        getattr(group, method_name)(send_request, time.monotonic() + 60)
        return sites

    assert [list_attempt_sites() for _ in range(20)] == [["hanoi"]] * 20
    assert dialed_sites.count("hanoi") == 1
    refusing_sites.append("hanoi")
    assert list_attempt_sites() in (["hanoi", "saigon"], ["hanoi", "remote"])
    assert list_attempt_sites() == ["saigon"]


def test_one_site_needs_no_race(dialed_sites):
    build_group({}).retry_request(lambda _: None, time.monotonic() + 60)
    assert dialed_sites == []
