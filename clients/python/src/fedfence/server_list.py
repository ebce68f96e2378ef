"""The servers of a cluster: first those of the cluster file, and then those that responses list."""

import hashlib
import random
import ssl
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fedfence.expiry import ExpiryCheck
from fedfence.files import write_file
from fedfence.revoked_nodes import RevokedNodes

SERVER_LIST_HEADER = "Fedfence-Servers"

# The voters cannot carry the load of more gateways than this.
MAX_REPLACEABLE_GATEWAY_COUNT = 3
# Spreads the ledger calls of devices that reach no aggregator.
_MAX_DISCOVERY_DELAY_SECONDS = 6 * 3600
_SOURCE_PREFIX = "source "


@dataclass(frozen=True)
class Server:
    role: str
    name: str
    address: str

    @property
    def is_gateway(self) -> bool:
        return self.name.startswith("gateway-")


def _parse_servers(encoded: str) -> list[Server]:
    """Return no server if `encoded` is malformed."""
    try:
        return [Server(*entry.split()) for entry in encoded.split(",") if not entry.startswith("revoked ")]
    except TypeError:
        return []


def _encode_list(servers: list[Server], revoked: RevokedNodes) -> str:
    def list_entries(role: str) -> list[str]:
        return sorted(f"{role} {server.name} {server.address}" for server in servers if server.role == role)

    entries = list_entries("ledger") + list_entries("statement") + revoked.entries + list_entries("aggregator")
    return ",".join(entries + list_entries("site"))


def _compute_tag(encoded: str) -> str:
    return hashlib.sha256(encoded.encode()).digest()[:8].hex()


class ServerDirectory:
    """Follows the server list that responses carry, and keeps it in `cache_path`, if set."""

    def __init__(
        self,
        cluster_file_servers: list[Server],
        cache_path: Path | None,
        revoked: RevokedNodes | None = None,
        cluster_id: bytes = b"",
    ) -> None:
        self.revoked = revoked = revoked or RevokedNodes(b"", "", [])
        self._cluster_file_servers = servers = cluster_file_servers
        self._cache_paths: list[Path] = []
        self._expiry_check = ExpiryCheck()
        # The first entry of a stored list identifies the cluster file. Earlier releases wrote none.
        self._source = f"{_SOURCE_PREFIX}{cluster_id.hex()} {_compute_tag(_encode_list(servers, revoked))},"
        # It was stored with another cluster file, and adds fallbacks until the client learns a list.
        self._superseded_list = ""
        # Fallbacks until the client learns a list: it may reach a successor only through its cluster file's proxies.
        self.predecessor_servers: list[Server] = []
        # One attribute, so that threads see a list together with its tag.
        self._current = servers, _compute_tag(_encode_list(servers, revoked))
        self._is_outage_new = self._has_response = self._has_response_list = self._has_cached_list = False
        self._discovery_time = 0.0
        if cache_path:
            self.add_cache_file(cache_path)

    def add_cache_file(self, path: Path) -> None:
        """Restore the list at `path`, and keep each later one there. Every call updates it, so no other replaces it."""
        cached = ""
        with suppress(OSError, ValueError):
            self.restore_servers(cached := path.read_text())
        self._has_cached_list |= bool(_parse_servers(cached)) and not self._superseded_list
        self._cache_paths.append(path)
        lacks_source = cached and not cached.startswith(_SOURCE_PREFIX)
        if (self._has_response_list or lacks_source) and cached != self.encode_servers():
            self._write_cache([path])

    def check_peer(self, tls_socket: ssl.SSLSocket, role: str) -> None:
        """Raise ssl.SSLError if the certificate of a verified server is revoked or has expired."""
        self.revoked.check_peer(tls_socket)
        voter_names = {server.name for server in self._current[0] if server.role == "ledger" and not server.is_gateway}
        try:
            self._expiry_check.check_peer(tls_socket, role, voter_names)
        except ssl.SSLError:
            if role == "aggregator":
                # Only the replicas can show that the clock is ahead.
                self._is_outage_new, self._discovery_time = False, 0.0
            raise

    def get_tag(self) -> str:
        return self._current[1]

    def find_sequence(self, encoded: str) -> int:
        """Return the number of the statement that a response with the header `encoded` announces, or 0."""
        entries = _parse_servers(encoded) if encoded else self._current[0]
        return next(
            (int(entry.address) for entry in entries if entry.role == "statement" and entry.address.isdecimal()), 0
        )

    def encode_servers(self) -> str:
        return self._superseded_list or self._source + _encode_list(self._current[0], self.revoked)

    def restore_servers(self, encoded: str, *, delays_discovery: bool = False) -> None:
        """Take a result of encode_servers from an earlier process, unless a server has answered this one."""
        self.revoked.learn_revocations(encoded)
        if not self._has_response and (servers := _parse_servers(encoded)):
            # A call may end before it has tried every server, so those of a new cluster file come first.
            is_superseded = encoded.startswith(_SOURCE_PREFIX) and not encoded.startswith(self._source)
            if not self._has_cached_list:
                self._superseded_list = encoded if is_superseded else ""
                if not is_superseded:
                    self._current = servers, _compute_tag(_encode_list(servers, self.revoked))
            self._is_outage_new = delays_discovery

    def map_sites(self) -> dict[str, str]:
        """Return the site of each server that has one, by the server's name."""
        return {entry.name: entry.address for entry in self._current[0] if entry.role == "site"}

    def order_servers(self, role: str, near_site: str = "") -> list[Server]:
        """Return the servers of `role` in the order of a call's attempts: by kind, then `near_site`, then at random."""

        def shuffle_servers(servers: list[Server]) -> list[Server]:
            return [server for server in random.sample(servers, len(servers)) if server.role == role]

        sites = self.map_sites()
        listed = sorted(shuffle_servers(self._current[0]), key=lambda server: sites.get(server.name) != near_site)
        gateways = [server for server in listed if server.is_gateway]
        others = [server for server in listed if server not in gateways]
        unlisted = self._cluster_file_servers + _parse_servers(self._superseded_list) + self.predecessor_servers
        fallbacks = [server for server in shuffle_servers(unlisted) if server not in listed]
        preferred_count = 3 if len(gateways) > MAX_REPLACEABLE_GATEWAY_COUNT else 2
        ordered = gateways[:preferred_count] + others + gateways[preferred_count:] + fallbacks
        # A call needs a server to try, and another node may have taken over the address of a revoked one.
        return [server for server in ordered if server.name not in self.revoked.names] or ordered

    def learn_servers(self, sender: Server, encoded: str) -> None:
        """Take the header of a response from `sender`, which TLS has authenticated."""
        self._is_outage_new |= sender.role == "aggregator"
        self._has_response = True
        if not encoded:
            return
        servers, has_new_revocation = _parse_servers(encoded), self.revoked.learn_revocations(encoded)
        # A client that reached the sender at an unlisted address uses a proxy, and may not reach the listed ones.
        if any(server.address == sender.address for server in servers):
            self._current, self.predecessor_servers = (servers, _compute_tag(encoded)), []
        elif not has_new_revocation:
            return
        self._superseded_list, self._has_response_list = "", True
        self._write_cache(self._cache_paths)

    def _write_cache(self, paths: list[Path]) -> None:
        for path in paths:
            with suppress(OSError):
                write_file(path, self.encode_servers().encode())

    def is_discovery_due(self) -> bool:
        """Return True at once if no aggregator has ever answered, and otherwise after a random delay."""
        is_outage_new, self._is_outage_new, now = self._is_outage_new, False, time.monotonic()
        is_due = not is_outage_new and now >= self._discovery_time
        if is_outage_new or is_due:
            self._discovery_time = now + random.uniform(0, _MAX_DISCOVERY_DELAY_SECONDS)
        return is_due
