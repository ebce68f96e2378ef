"""Identity files, in the format of `fedfence patient enroll`."""

import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

from fedfence.client import Client
from fedfence.consent import Header, SignedPayload
from fedfence.consent_state import ConsentState
from fedfence.encoding import ID_SIZE, JsonObject, decode_id
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey

# Version 1 lacks the signed terms.
_FORMAT_VERSION = 2


@dataclass
class Identity:
    cluster_id: bytes
    patient_id: bytes
    patient_key: PrivateKey
    device_key: PrivateKey
    state: ConsentState = field(default_factory=ConsentState)
    # The file as it was read. Saving keeps the keys that this library does not use.
    content: JsonObject = field(default_factory=dict, repr=False)

    @classmethod
    def generate_keys(cls, client: Client, algorithm: str) -> "Identity":
        patient_key, device_key = PrivateKey.generate_random(algorithm), PrivateKey.generate_random(algorithm)
        return cls(client.cluster_id, secrets.token_bytes(ID_SIZE), patient_key, device_key)

    @classmethod
    def load_file(cls, path: Path, client: Client) -> "Identity":
        with report_malformed(f"identity file {path}"):
            content = read_json_file(path, max_version=_FORMAT_VERSION)
            identity = cls(
                decode_id(content["cluster_id"]),
                decode_id(content["patient_id"]),
                PrivateKey.parse_text(content["patient_key"]),
                PrivateKey.parse_text(content["device_key"]),
                ConsentState.parse_json({"study_ids": content.get("study_ids", {})} | content["state"]),
                content,
            )
            writes = identity.state.list_writes()
            identity.state.import_signed_revocations()
            if identity.cluster_id in client.previous_cluster_ids:
                identity._follow_restore(client)
            if identity.cluster_id != client.cluster_id:
                raise InvalidDataError(f"cluster_id is {identity.cluster_id.hex()}, expected {client.cluster_id.hex()}")
            for write in writes:
                write.verify_write(client.list_cluster_ids(), identity.patient_id, identity.patient_key.public_key)
        return identity

    def _follow_restore(self, client: Client) -> None:
        """A restore from an incomplete log suspends the mandates, and reuses positions and study IDs."""
        state = self.state
        if not client.keeps_mandates_of(self.cluster_id):
            self.state = ConsentState(
                state.key_generation, uses_authorized_key=state.uses_authorized_key, requests=state.requests
            )
        self.cluster_id, self.state.unacknowledged = client.cluster_id, []

    def save_file(self, path: Path) -> None:
        """The caller must hold the lock from before it loads the identity."""
        content = {
            "format_version": _FORMAT_VERSION,
            "cluster_id": self.cluster_id.hex(),
            "patient_id": self.patient_id.hex(),
            "patient_key": self.patient_key.format_text(),
            "device_key": self.device_key.format_text(),
            "study_ids": self.state.study_ids,
            "state": self.state.format_json(),
        }
        write_json_file(path, self.content | content)

    def build_header(self, client: Client) -> Header:
        return Header(client.cluster_id, self.patient_id, self.state.key_generation)

    def sign_payload(self, payload: bytes, earlier_payload: bytes = b"") -> SignedPayload:
        """`earlier_payload` is `payload` without its validity, if it has one."""
        signed = SignedPayload.sign_payload(
            payload, self.patient_key, is_patient_key=not self.state.uses_authorized_key
        )
        if earlier_payload in (b"", payload):
            return signed
        return replace(signed, earlier_format_signature=self.patient_key.sign_message(earlier_payload))


class IdentityFile:
    """The StateFile of a Patient."""

    def __init__(self, path: Path, client: Client, patient_key: PrivateKey) -> None:
        self._path, self._client, self._patient_key = path, client, patient_key
        self._cache: tuple[tuple[bytes, bytes] | None, ConsentState] = None, ConsentState()

    def load_state(self) -> ConsentState:
        # A waiting Participant polls this. A modification time is too coarse to reveal every revocation.
        key, (cached_key, state) = self._read_cache_key(), self._cache
        if key != cached_key:
            state = self._load_identity().state
            if self._read_cache_key() == key:
                self._cache = key, state
        return state

    @contextmanager
    def update_state(self, lock_timeout_seconds: float) -> Iterator[ConsentState]:
        with lock_file(self._path, lock_timeout_seconds):
            identity = self._load_identity()
            yield identity.state
            identity.save_file(self._path)

    def _read_cache_key(self) -> tuple[bytes, bytes]:
        return self._client.cluster_id, self._path.read_bytes()

    def _load_identity(self) -> Identity:
        identity = Identity.load_file(self._path, self._client)
        if identity.patient_key.public_key != self._patient_key.public_key:
            raise InvalidDataError(f"{self._path} now holds the keys of another identity")
        return identity
