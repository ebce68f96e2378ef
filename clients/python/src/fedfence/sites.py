"""The choice of the near site among the ledger's."""

import http.client
import queue
import threading
import time
from contextlib import closing

from fedfence.server_list import Server

# Bounds how long a device that has moved, or a site that has returned, goes unnoticed.
_NEAR_SITE_SECONDS = 60.0
# How long calls start elsewhere after another site has answered in place of the near one.
_AVOIDED_SITE_SECONDS = 10.0


def _race_sites(addresses: dict[str, str], timeout_seconds: float) -> str:
    """Return the site whose address first completes a TCP handshake, or "" if none does within `timeout_seconds`."""
    results: queue.SimpleQueue[str] = queue.SimpleQueue()

    def dial_site(site: str) -> None:
        try:
            with closing(http.client.HTTPConnection(addresses[site], timeout=timeout_seconds)) as connection:
                connection.connect()
        except (OSError, ValueError, http.client.HTTPException):
            site = ""
        results.put(site)

    for site in addresses:
        threading.Thread(target=dial_site, args=[site], daemon=True).start()
    deadline = time.monotonic() + timeout_seconds
    try:
        return next(filter(None, (results.get(timeout=max(deadline - time.monotonic(), 0)) for _ in addresses)), "")
    except queue.Empty:
        return ""


def leave_first_site(servers: list[Server], sites: dict[str, str]) -> list[Server]:
    """Make the second attempt go to another site, if a server of the same kind is there."""
    first_site = sites.get(servers[0].name)
    for server in servers[1:]:
        if sites.get(server.name, first_site) != first_site and server.is_gateway == servers[1].is_gateway:
            return [servers[0], server, *(other for other in servers[1:] if other is not server)]
    return servers


class SiteChoice:
    """What a client has measured of the sites. In `sites`, each server's name maps to its site."""

    def __init__(self) -> None:
        self._near_site = self._avoided_site = ""
        self._expiry_time = 0.0

    def find_near_site(self, servers: list[Server], sites: dict[str, str], timeout_seconds: float) -> str:
        """Return "" if `servers` are in one site. Measure the sites unless a recent call has."""
        addresses = {sites[server.name]: server.address for server in reversed(servers) if server.name in sites}
        if len(addresses) < 2:
            return ""
        if time.monotonic() >= self._expiry_time:
            self._near_site, self._avoided_site, self._expiry_time = "", "", time.monotonic() + _NEAR_SITE_SECONDS
        if not self._near_site:
            addresses.pop(self._avoided_site, None)
            self._near_site = _race_sites(addresses, timeout_seconds)
        return self._near_site

    def record_answer(self, first_site: str | None, answering_site: str | None) -> None:
        """Leave a near site that has failed, or is cut off from the majority, so that another one answered first."""
        if first_site == self._near_site != answering_site:
            self._near_site, self._avoided_site = "", self._near_site
            self._expiry_time = time.monotonic() + _AVOIDED_SITE_SECONDS
