"""The nodes whose certificates a client must refuse."""

import base64
import re
import ssl
import threading
from contextlib import suppress
from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from fedfence.expiry import read_node_name


def verify_authority_signature(ca_certificate: str, message: bytes, signature: bytes) -> None:
    """Raise InvalidSignature unless one of the PEM certificates in `ca_certificate` signed `message`."""
    for encoded in re.findall("-----BEGIN[^-]*-----[^-]*-----END[^-]*-----", ca_certificate):
        key = cast(ec.EllipticCurvePublicKey, x509.load_pem_x509_certificate(encoded.encode()).public_key())
        with suppress(InvalidSignature):
            key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
            return
    raise InvalidSignature


class RevokedNodes:
    """A set that only grows, so that no server can make a client trust a node again. It is safe for concurrent use."""

    def __init__(self, cluster_id: bytes, ca_certificate: str, names: list[str]) -> None:
        self.names = frozenset(names)
        # The verified entries of server lists.
        self.entries: list[str] = []
        self._cluster_id = cluster_id
        self._ca_certificate = ca_certificate
        self._lock = threading.Lock()

    def learn_revocations(self, server_list: str) -> bool:
        """Add those that the certificate authority signed, and return whether any was new."""
        with self._lock:
            previous_names = self.names
            for entry in server_list.split(","):
                with suppress(ValueError, InvalidSignature):
                    kind, name, signature = entry.split()
                    if kind == "revoked" and name not in self.names:
                        self._verify_signature(name, base64.b64decode(signature))
                        self.names, self.entries = self.names | {name}, [*self.entries, entry]
            return self.names != previous_names

    def check_peer(self, tls_socket: ssl.SSLSocket) -> None:
        """Raise ssl.SSLError if the peer is revoked. The name in its certificate decides, at any address."""
        if not self.names:
            return
        if (name := read_node_name(tls_socket)) in self.names:
            raise ssl.SSLError(f"the credential of node {name} is revoked")

    def _verify_signature(self, name: str, signature: bytes) -> None:
        message = f"fedfence/node-revocation/1 {self._cluster_id.hex()} {name}".encode()
        verify_authority_signature(self._ca_certificate, message, signature)
