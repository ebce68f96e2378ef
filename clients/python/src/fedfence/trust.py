"""The description of a cluster, and the statements with which the exchange's offline root key replaces it."""

import base64
import json
import logging
import math
import os
import random
import re
import socket
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ed25519

from fedfence.encoding import JsonObject, decode_base64, decode_id
from fedfence.errors import InvalidDataError
from fedfence.files import FilePath, create_directory, lock_file, write_file
from fedfence.revoked_nodes import verify_authority_signature
from fedfence.server_list import Server

_STATEMENT_DOMAIN = b"fedfence/cluster-statement/1 "
_STATEMENT_SERVER_NAME = "statement.fedfence.internal"
_SIGNATURE_SIZE = 64
_URI_PREFIX = "data:;base64,"
_PEM_FORMAT = b"-----BEGIN FEDFENCE STATEMENT-----\n%s-----END FEDFENCE STATEMENT-----\n"
_MIN_FETCH_INTERVAL_SECONDS = 1.0
# The interval between searches doubles within these bounds while no replica answers.
_MIN_SEARCH_INTERVAL_SECONDS, _MAX_SEARCH_INTERVAL_SECONDS = 2.0, 60.0
_SEARCH_SERVER_COUNT = 3
# Bounds the addresses of earlier descriptions that one search tries.
_SEARCH_ADDRESS_COUNT = 8
_PARSE_ERRORS = (InvalidDataError, LookupError, TypeError, ValueError, AttributeError, RecursionError)


@dataclass(frozen=True)
class ClusterDescription:
    id: bytes
    previous_ids: list[bytes]
    is_log_complete: bool
    # The earlier clusters since which every restore had a complete log.
    continued_ids: list[bytes]
    # Empty in a cluster file of an earlier release.
    root_key: bytes
    root_endorsement: bytes
    sequence: int
    ca_certificate: str
    revoked_nodes: list[str]
    servers: list[Server]
    witness: JsonObject | None = None

    @classmethod
    def parse_json(cls, cluster: JsonObject) -> "ClusterDescription":
        entries = {"ledger": cluster["ledgers"] + cluster.get("gateways", []), "aggregator": cluster["aggregators"]}
        for role, servers in entries.items():
            if not servers:
                raise InvalidDataError(f"{role}s is empty")
        # Each restore leads from one element of `lineage` to the next.
        lineage, continued_ids = [*cluster.get("predecessors", []), cluster], []
        while lineage.pop().get("log_complete") and lineage:
            continued_ids.append(decode_id(lineage[-1]["id"]))
        return cls(
            id=decode_id(cluster["id"]),
            previous_ids=[decode_id(text) for text in cluster.get("previous_ids", [])],
            is_log_complete=cluster.get("log_complete", False),
            continued_ids=continued_ids,
            root_key=decode_base64(cluster.get("root_key", "")),
            root_endorsement=decode_base64(cluster.get("root_endorsement", "")),
            sequence=cluster.get("sequence", 0),
            witness=cluster.get("witness"),
            ca_certificate=cluster["ca_certificate"],
            revoked_nodes=cluster.get("revoked_nodes", []),
            servers=[Server(role, server["name"], server["address"]) for role in entries for server in entries[role]]
            # As in a server list, a site is an entry of its own.
            + [Server("site", s["name"], s["site"]) for role in entries for s in entries[role] if s.get("site")],
        )

    @property
    def exchange_id(self) -> bytes:
        return self.previous_ids[0] if self.previous_ids else self.id

    def apply_statement(self, statement: bytes) -> "ClusterDescription":
        """Return the description that follows this one, or this one if `statement` is invalid or not later."""
        try:
            signed = self._verify_statement(statement)
        except (InvalidSignature, *_PARSE_ERRORS):
            return self
        # A restore may not know its predecessor's last sequence number.
        if self.id in signed.previous_ids:
            return self._add_unnamed_ids(signed)
        if signed.sequence <= self.sequence or signed.id in self.previous_ids:
            return self
        if signed.id == self.id:
            is_complete = signed.is_log_complete and len(self.previous_ids) <= len(signed.previous_ids)
            # The servers of the cluster file may be proxies.
            signed = replace(signed, servers=self.servers, revoked_nodes=signed.revoked_nodes + self.revoked_nodes)
            return self._add_unnamed_ids(replace(signed, is_log_complete=is_complete))
        # Both were restored from one cluster, and the later restore did not name the earlier one.
        signed = replace(signed, previous_ids=[*signed.previous_ids, self.id], is_log_complete=False)
        return self._add_unnamed_ids(signed)

    def _add_unnamed_ids(self, signed: "ClusterDescription") -> "ClusterDescription":
        """Keep the predecessors that no statement names, because the client may have stored writes for them."""
        lineage = [*signed.previous_ids, signed.id]
        for later_id, cluster_id in pairwise(reversed([*self.previous_ids, self.id])):
            if cluster_id not in lineage:
                lineage.insert(lineage.index(later_id), cluster_id)
        return replace(signed, previous_ids=lineage[:-1])

    def _verify_statement(self, statement: bytes) -> "ClusterDescription":
        signature, content = statement[:_SIGNATURE_SIZE], statement[_SIGNATURE_SIZE:]
        signed = _parse_statement(statement)
        if signed.exchange_id != self.exchange_id or signed.root_key != (self.root_key or signed.root_key):
            raise InvalidSignature
        if not self.root_key:
            endorsement = f"fedfence/root-endorsement/1 {self.exchange_id.hex()} {signed.root_key.hex()}"
            verify_authority_signature(self.ca_certificate, endorsement.encode(), signed.root_endorsement)
        ed25519.Ed25519PublicKey.from_public_bytes(signed.root_key).verify(signature, _STATEMENT_DOMAIN + content)
        return signed


def _parse_statement(statement: bytes) -> ClusterDescription:
    """It does not verify the signature."""
    return ClusterDescription.parse_json(json.loads(statement[_SIGNATURE_SIZE:]))


def _request_statement(address: str, timeout_seconds: float) -> bytes:
    """Return the unverified statement in a server's handshake, without sending a request, a ticket or a credential."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    host, _, port = address.rpartition(":")
    with (
        socket.create_connection((host.strip("[]"), int(port)), timeout_seconds) as tcp_socket,
        context.wrap_socket(tcp_socket, server_hostname=_STATEMENT_SERVER_NAME) as tls_socket,
    ):
        encoded = tls_socket.getpeercert(binary_form=True) or b""
    with suppress(
        x509.ExtensionNotFound, x509.DuplicateExtension, x509.InvalidVersion, x509.UnsupportedGeneralNameType
    ):
        names = x509.load_der_x509_certificate(encoded).extensions.get_extension_for_class(x509.SubjectAlternativeName)
        for uri in names.value.get_values_for_type(x509.UniformResourceIdentifier):
            if uri.startswith(_URI_PREFIX):
                return base64.b64decode(uri.removeprefix(_URI_PREFIX))
    raise ValueError("the certificate carries no statement")


def _sample_servers(servers: list[Server], max_count: int) -> list[Server]:
    return random.sample(servers, min(len(servers), max_count))


class ClusterTrust:
    """Follows the root key's statements, and stores the latest of each cluster. It is safe for concurrent use."""

    def __init__(
        self,
        description: ClusterDescription,
        state_directory: FilePath | None,
        timeout_seconds: float,
        use_description: Callable[[ClusterDescription], None],
    ) -> None:
        """`use_description` receives each description that replaces the initial `description` attribute."""
        # Unlike Path.home, os.path.expanduser does not fail for a user without a home directory.
        config_directory = os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")  # noqa: PTH111
        directory = Path(state_directory or Path(config_directory, "fedfence")).resolve()
        self.path = directory / f"trust-{description.exchange_id.hex()}.pem"
        self.description = self._apply_stored_statement(description)
        # The cluster file, and the descriptions that this process has left.
        self._earlier_descriptions = [description]
        self._timeout_seconds, self._use_description = timeout_seconds, use_description
        self._lock, self._search_lock = threading.Lock(), threading.Lock()
        self._fetch_times: dict[str, float] = defaultdict(lambda: -math.inf)
        self._search_time, self._search_interval_seconds = -math.inf, 0.0

    def fetch_statement(self, server: Server) -> bool:
        """Apply the statement of `server`, and return whether it answered."""
        if time.monotonic() - self._fetch_times[server.address] < _MIN_FETCH_INTERVAL_SECONDS:
            return False
        self._fetch_times[server.address] = time.monotonic()
        try:
            statement = _request_statement(server.address, self._timeout_seconds)
        except (OSError, ValueError):
            return False
        with self._lock:
            if (description := self.description.apply_statement(statement)) is not self.description:
                self._store_statement(description, statement)
                self._earlier_descriptions.append(self.description)
                self.description = description
                self._use_description(description)
                self._fetch_times.clear()
        return True

    def search_successor(self, aggregators: list[Server]) -> None:
        """Return at once. Only a surviving aggregator, or a server at an earlier address, can name new addresses."""

        def run_search() -> None:
            try:
                # Most of these addresses have no server, so none may wait for another.
                threads = [
                    threading.Thread(target=self.fetch_statement, args=[server], daemon=True)
                    for server in _sample_servers(self._list_earlier_servers(), _SEARCH_ADDRESS_COUNT)
                ]
                for thread in threads:
                    thread.start()
                any(map(self.fetch_statement, _sample_servers(aggregators, _SEARCH_SERVER_COUNT)))
                for thread in threads:
                    thread.join()
            finally:
                self._search_time = time.monotonic()
                self._search_lock.release()

        elapsed_seconds = time.monotonic() - self._search_time
        if elapsed_seconds >= self._search_interval_seconds and self._search_lock.acquire(blocking=False):
            self._search_interval_seconds = min(2 * self._search_interval_seconds, _MAX_SEARCH_INTERVAL_SECONDS)
            if elapsed_seconds > 2 * _MAX_SEARCH_INTERVAL_SECONDS:
                self._search_interval_seconds = _MIN_SEARCH_INTERVAL_SECONDS
            threading.Thread(target=run_search, daemon=True).start()

    def _list_earlier_servers(self) -> list[Server]:
        """Return those of the clusters that the client has left. One may have replaced a discarded restore."""
        descriptions = [*self._earlier_descriptions, *self._read_statements().values()]
        earlier = [description for description in descriptions if description.id != self.description.id]
        servers = [server for description in earlier for server in description.servers if server.role != "site"]
        current_addresses = {server.address for server in self.description.servers}
        return list({server.address: server for server in servers if server.address not in current_addresses}.values())

    def _read_statements(self) -> dict[bytes, ClusterDescription]:
        """Return the stored statements, oldest first, each with its unverified description."""
        statements = {}
        # A revocation must not depend on the file, and servers supply the statement again.
        with suppress(OSError):
            for encoded in re.findall(_PEM_FORMAT % b"([^-]*)", self.path.read_bytes()):
                with suppress(*_PARSE_ERRORS):
                    statement = base64.b64decode(encoded)
                    statements[statement] = _parse_statement(statement)
        return statements

    def _apply_stored_statement(self, description: ClusterDescription) -> ClusterDescription:
        for statement in self._read_statements():
            description = description.apply_statement(statement)
        return description

    def _store_statement(self, description: ClusterDescription, statement: bytes) -> None:
        """Keep a later statement that another process has stored, and those of earlier clusters."""
        try:
            self.path.parent.parent.mkdir(parents=True, exist_ok=True)
            create_directory(self.path.parent)
            with lock_file(self.path, 1.0):
                if self._apply_stored_statement(description) is description:
                    earlier = [key for key, stored in self._read_statements().items() if stored.id != description.id]
                    blocks = [_PEM_FORMAT % base64.encodebytes(item) for item in [*earlier, statement]]
                    write_file(self.path, b"".join(blocks))
        except OSError as error:
            logging.getLogger("fedfence").warning("a restart must fetch the root key's statement again: %s", error)
