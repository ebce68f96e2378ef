"""The payloads that a patient signs."""

import re
import secrets
import struct
from dataclasses import asdict, dataclass, field, replace

from fedfence.encoding import ID_SIZE, JsonObject, Reader, decode_base64, encode_base64, encode_prefixed
from fedfence.errors import InvalidDataError, check_range
from fedfence.keys import PrivateKey, is_public_key, verify_signature
from fedfence.scope import Scope
from fedfence.terms import Terms

ALL_STUDIES = 0
# A mandate counts as expired this much early, so that it never outlives its expiry.
MAX_CLOCK_OFFSET_MS = 250

STUDY_NAME_PATTERN = re.compile(r"[a-z][a-z0-9_-]{0,63}")

_HASH_SIZE = 32
_GRANT_TAG = "fedfence/grant/3"
_TERMS_GRANT_TAG = "fedfence/grant/2"
_SCOPE_GRANT_TAG = "fedfence/grant/1"
_REVOCATION_TAG = "fedfence/revocation/1"
_NAMED_REVOCATION_TAG = "fedfence/revocation/2"
_DEVICE_LINK_TAG = "fedfence/device-link/1"
_DEVICE_REMOVAL_TAG = "fedfence/device-removal/1"
_DEVICE_REVOCATION_TAG = "fedfence/device-revocation/1"
# The payloads with these tags can only end consent.
REVOCATION_TAGS = (_REVOCATION_TAG, _NAMED_REVOCATION_TAG, _DEVICE_REVOCATION_TAG, _DEVICE_REMOVAL_TAG)
_KEY_AUTHORIZATION_TAG = "fedfence/key-authorization/2"
_PERMANENT_KEY_AUTHORIZATION_TAG = "fedfence/key-authorization/1"
_AUDIT_REQUEST_TAG = "fedfence/audit-request/1"
_VALIDITY_NONCE_PREFIX = b"expiry"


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

    def mark_nonce(self, validity: "Validity | None") -> "Header":
        """Return the header of a grant or key authorization. The ledger refuses a marked one without a validity."""
        prefix = _VALIDITY_NONCE_PREFIX if validity else b""
        return replace(self, nonce=prefix + self.nonce[len(prefix) :])


@dataclass(frozen=True)
class Validity:
    """Limits a write to one registration of its signing key, one cluster version, and a period of ledger time."""

    key_position: int
    cluster_version: int
    expiry_ms: int

    def encode_bytes(self) -> bytes:
        return struct.pack(">QIq", self.key_position, self.cluster_version, self.expiry_ms)

    @classmethod
    def read_bytes(cls, reader: Reader) -> "Validity":
        return cls(*reader.read_struct("QIq"))


def check_device_key(device_key: bytes) -> None:
    if not isinstance(device_key, bytes) or not is_public_key(device_key):
        raise InvalidDataError("device key is not byte 1 and 32 Ed25519 bytes, or byte 2 and 65 P-256 bytes")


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
    validity: Validity | None = None
    """None below cluster version 4."""

    def __post_init__(self) -> None:
        check_range("study_id", self.study_id, 1, 2**32 - 1)
        check_range("previous_position", self.previous_position, 0, 2**64 - 1)
        check_range("expiry_ms", self.expiry_ms, 1, 2**63 - 1)
        check_range("device key count", len(self.device_keys), 1, 8)
        for device_key in self.device_keys:
            check_device_key(device_key)

    def encode_bytes(self) -> bytes:
        if self.validity:
            prefix = self.header.encode_bytes(_GRANT_TAG) + self.validity.encode_bytes()
        else:
            prefix = self.header.encode_bytes(_TERMS_GRANT_TAG if self.terms_hash else _SCOPE_GRANT_TAG)
        return (
            prefix
            + struct.pack(">IQ", self.study_id, self.previous_position)
            + (self.terms_hash or bytes(_HASH_SIZE if self.validity else 0))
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


def encode_named_revocation(header: Header, study_name: str) -> bytes:
    """`header` has the exchange ID. An empty `study_name` selects all studies."""
    return header.encode_bytes(_NAMED_REVOCATION_TAG) + encode_prefixed(study_name)


def encode_device_link(header: Header, validity: Validity, device_key: bytes) -> bytes:
    return header.encode_bytes(_DEVICE_LINK_TAG) + validity.encode_bytes() + encode_prefixed(device_key)


def encode_device_removal(header: Header, device_key: bytes) -> bytes:
    """`header` has the exchange ID."""
    return header.encode_bytes(_DEVICE_REMOVAL_TAG) + encode_prefixed(device_key)


def encode_device_revocation(header: Header, study_id: int, grant_position: int) -> bytes:
    return header.encode_bytes(_DEVICE_REVOCATION_TAG) + struct.pack(">IQ", study_id, grant_position)


def encode_key_authorization(header: Header, public_key: bytes, validity: Validity | None = None) -> bytes:
    if validity:
        return header.encode_bytes(_KEY_AUTHORIZATION_TAG) + validity.encode_bytes() + encode_prefixed(public_key)
    return header.encode_bytes(_PERMANENT_KEY_AUTHORIZATION_TAG) + encode_prefixed(public_key)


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
    earlier_format_signature: bytes = b""
    """That of the payload without its validity, which linked devices of earlier releases verify."""

    @classmethod
    def sign_payload(cls, payload: bytes, key: PrivateKey, *, is_patient_key: bool = True) -> "SignedPayload":
        return cls(payload, key.sign_message(payload), b"" if is_patient_key else key.public_key)

    @classmethod
    def parse_json(cls, message: JsonObject) -> "SignedPayload":
        signer_key = message.get("signerKey", message.get("signer_key", ""))
        earlier_signature = message.get("earlierFormatSignature", message.get("earlier_format_signature", ""))
        return cls(*map(decode_base64, (message["payload"], message["signature"], signer_key, earlier_signature)))

    def format_json(self) -> JsonObject:
        # The ledger accepts both spellings of a field, and identity files have this one.
        return {name: encode_base64(value) for name, value in asdict(self).items() if value}

    def parse_authorized_key(self, patient_id: bytes) -> bytes | None:
        """Return None unless the payload is a key authorization of the patient. It may be from before a restore."""
        reader = Reader(self.payload)
        tag, (signed_patient_id,) = reader.read_text(), reader.read_struct("32x16s4x")
        if tag not in (_KEY_AUTHORIZATION_TAG, _PERMANENT_KEY_AUTHORIZATION_TAG) or signed_patient_id != patient_id:
            return None
        if tag == _KEY_AUTHORIZATION_TAG:
            Validity.read_bytes(reader)
        return reader.read_prefixed()

    def parse_write(self) -> Grant | Revocation:
        reader = Reader(self.payload)
        tag = reader.read_text()
        cluster_id, nonce, patient_id, key_generation = reader.read_struct("16s16s16sI")
        header = Header(cluster_id, patient_id, key_generation, nonce)
        write: Grant | Revocation
        if tag in (_GRANT_TAG, _TERMS_GRANT_TAG, _SCOPE_GRANT_TAG):
            validity = Validity.read_bytes(reader) if tag == _GRANT_TAG else None
            study_id, previous_position = reader.read_struct("IQ")
            terms_hash = reader.read_bytes(0 if tag == _SCOPE_GRANT_TAG else _HASH_SIZE)
            terms_hash = terms_hash if any(terms_hash) else b""
            scope = Scope.read_bytes(reader)
            expiry_ms, key_count = reader.read_struct("qB")
            device_keys = tuple(reader.read_prefixed() for _ in range(key_count))
            write = Grant(header, study_id, previous_position, scope, expiry_ms, device_keys, terms_hash, validity)
        else:
            write = Revocation(header, *reader.read_struct("I"))
        if write.encode_bytes() != self.payload:
            raise InvalidDataError(f"payload with the tag {tag!r} is not a canonical grant or revocation")
        return write

    def verify_write(self, cluster_ids: list[bytes], patient_id: bytes, patient_key: bytes) -> Grant | Revocation:
        """Return the write, if `patient_key` signed it for this patient and one of `cluster_ids`."""
        write = self.parse_write()
        if write.header.cluster_id not in cluster_ids or write.header.patient_id != patient_id:
            raise InvalidDataError("write names another patient or another cluster")
        if not verify_signature(patient_key, self.payload, self.signature):
            raise InvalidDataError("write has a signature that is not by the patient's key")
        return write
