"""The expiry of the servers' certificates, on a device whose wall clock may be wrong."""

import ssl
import time

from cryptography import x509

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, which the module ssl does not name. ExpiryCheck replaces that check.
NO_CHECK_TIME_FLAG = 0x200000


def read_node_name(tls_socket: ssl.SSLSocket) -> str:
    certificate = x509.load_der_x509_certificate(tls_socket.getpeercert(binary_form=True) or b"")
    return str(certificate.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value)


class ExpiryCheck:
    """Refuses an expired certificate, until as many replicas as form a majority have shown one.

    Those could not run, so the clock is ahead. It is safe for concurrent use.
    """

    def __init__(self) -> None:
        self._expired_ledgers: set[str] = set()

    def check_peer(self, tls_socket: ssl.SSLSocket, role: str, voter_names: set[str]) -> None:
        """It follows the handshake, in which the server proves that it has the certificate's key."""
        expiry = str((tls_socket.getpeercert() or {})["notAfter"])
        if time.time() <= ssl.cert_time_to_seconds(expiry):
            if self._expired_ledgers:
                self._expired_ledgers.discard(read_node_name(tls_socket))
            return
        name = read_node_name(tls_socket)
        if role == "ledger":
            self._expired_ledgers.add(name)
        # The cluster runs without its gateways and former replicas, so their certificates say nothing about the clock.
        if len(self._expired_ledgers & voter_names) <= len(voter_names) // 2:
            raise ssl.SSLError(f"the certificate of node {name} expired at {expiry}, by this device's clock")
