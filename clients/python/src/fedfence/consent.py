"""The payloads that a patient signs."""

import secrets
import struct
from dataclasses import dataclass, field

from fedfence.encoding import ID_SIZE, JsonObject, Reader, decode_base64, encode_base64, encode_prefixed
from fedfence.errors import InvalidDataError, check_range
from fedfence.keys import PrivateKey, is_public_key, verify_signature
from fedfence.scope import Scope
from fedfence.terms import Terms

ALL_STUDIES = 0
# A mandate counts as expired this much early, so that it never outlives its expiry.
MAX_CLOCK_OFFSET_MS = 250

_GRANT_TAG = "fedfence/grant/2"
_SCOPE_GRANT_TAG = "fedfence/grant/1"
_REVOCATION_TAG = "fedfence/revocation/1"
_DEVICE_REVOCATION_TAG = "fedfence/device-revocation/1"
_KEY_AUTHORIZATION_TAG = "fedfence/key-authorization/1"
_AUDIT_REQUEST_TAG = "fedfence/audit-request/1"


@dataclass(frozen=True)
class Header:
    """The beginning of every payload that a patient signs."""

    cluster_id: bytes
    patient_id: bytes
    key_generation: int
    nonce: bytes = field(default_factory=lambda: secrets.token_bytes(ID_SIZE))

    def encode_bytes(self, tag: str) -> bytes:
        fields = struct.pack(">16s16s16sI", self.cluster_id, self.nonce, self.patient_id, self.key_generation)
        return encode_prefixed(tag) + fields


@dataclass(frozen=True)
class Grant:
    header: Header
    study_id: int
    previous_position: int
    scope: Scope
    expiry_ms: int
    device_keys: tuple[bytes, ...]
    terms_hash: bytes = b""
    """Empty in format 1, which covers only studies from cluster version 1."""

    def __post_init__(self) -> None:
        check_range("study_id", self.study_id, 1, 2**32 - 1)
        check_range("previous_position", self.previous_position, 0, 2**64 - 1)
        check_range("expiry_ms", self.expiry_ms, 1, 2**63 - 1)
        check_range("device key count", len(self.device_keys), 1, 8)
        if not all(map(is_public_key, self.device_keys)):
            raise InvalidDataError("device key is not byte 1 and 32 Ed25519 bytes, or byte 2 and 65 P-256 bytes")

    def encode_bytes(self) -> bytes:
        return (
            self.header.encode_bytes(_GRANT_TAG if self.terms_hash else _SCOPE_GRANT_TAG)
            + struct.pack(">IQ", self.study_id, self.previous_position)
            + self.terms_hash
            + self.scope.encode_bytes()
            + struct.pack(">qB", self.expiry_ms, len(self.device_keys))
            + b"".join(map(encode_prefixed, self.device_keys))
        )


@dataclass(frozen=True)
class Revocation:
    header: Header
    study_id: int

    def __post_init__(self) -> None:
        check_range("study_id", self.study_id, ALL_STUDIES, 2**32 - 1)

    def encode_bytes(self) -> bytes:
        return self.header.encode_bytes(_REVOCATION_TAG) + struct.pack(">I", self.study_id)


def encode_device_revocation(header: Header, study_id: int, grant_position: int) -> bytes:
    return header.encode_bytes(_DEVICE_REVOCATION_TAG) + struct.pack(">IQ", study_id, grant_position)


def encode_key_authorization(header: Header, public_key: bytes) -> bytes:
    return header.encode_bytes(_KEY_AUTHORIZATION_TAG) + encode_prefixed(public_key)


def encode_audit_request(header: Header, issue_time_ms: int) -> bytes:
    return header.encode_bytes(_AUDIT_REQUEST_TAG) + struct.pack(">q", issue_time_ms)


@dataclass(frozen=True)
class Mandate:
    """A grant that the ledger acknowledged."""

    index: int
    position: int
    grant: Grant
    terms: Terms | None = None
    """The signed terms. A grant of format 1 has none."""
    round_ms: int = 0


@dataclass(frozen=True)
class SignedPayload:
    payload: bytes
    signature: bytes
    signer_key: bytes = b""
    """Empty if the patient key signed."""

    @classmethod
    def sign_payload(cls, payload: bytes, key: PrivateKey, *, is_patient_key: bool = True) -> "SignedPayload":
        return cls(payload, key.sign_message(payload), b"" if is_patient_key else key.public_key)

    @classmethod
    def parse_json(cls, message: JsonObject) -> "SignedPayload":
        signer_key = message.get("signerKey", message.get("signer_key", ""))
        return cls(*map(decode_base64, (message["payload"], message["signature"], signer_key)))

    def format_json(self) -> JsonObject:
        # The ledger accepts both spellings of a field, and identity files have this one.
        signer = {"signer_key": encode_base64(self.signer_key)} if self.signer_key else {}
        return {"payload": encode_base64(self.payload), "signature": encode_base64(self.signature)} | signer

    def parse_authorized_key(self, patient_id: bytes) -> bytes | None:
        """Return None unless the payload is a key authorization of the patient. It may be from before a restore."""
        reader = Reader(self.payload)
        if (reader.read_text(), *reader.read_struct("32x16s4x")) != (_KEY_AUTHORIZATION_TAG, patient_id):
            return None
        return reader.read_prefixed()

    def parse_write(self) -> Grant | Revocation:
        reader = Reader(self.payload)
        tag = reader.read_text()
        cluster_id, nonce, patient_id, key_generation, study_id = reader.read_struct("16s16s16sII")
        header = Header(cluster_id, patient_id, key_generation, nonce)
        write: Grant | Revocation
        if tag in (_GRANT_TAG, _SCOPE_GRANT_TAG):
            (previous_position,) = reader.read_struct("Q")
            terms_hash = reader.read_bytes(32) if tag == _GRANT_TAG else b""
            scope = Scope.read_bytes(reader)
            expiry_ms, key_count = reader.read_struct("qB")
            device_keys = tuple(reader.read_prefixed() for _ in range(key_count))
            write = Grant(header, study_id, previous_position, scope, expiry_ms, device_keys, terms_hash)
        else:
            write = Revocation(header, study_id)
        if write.encode_bytes() != self.payload:
            raise InvalidDataError(f"payload with the tag {tag!r} is not a canonical grant or revocation")
        return write

    def verify_write(self, cluster_id: bytes, patient_id: bytes, patient_key: bytes) -> Grant | Revocation:
        """Return the write, if `patient_key` signed it for this patient and this cluster."""
        write = self.parse_write()
        if (write.header.cluster_id, write.header.patient_id) != (cluster_id, patient_id):
            raise InvalidDataError("write names another patient or another cluster")
        if not verify_signature(patient_key, self.payload, self.signature):
            raise InvalidDataError("write has a signature that is not by the patient's key")
        return write
