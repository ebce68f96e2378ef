"""Scopes, the coverage rule, and the payloads that a patient signs."""

import re
import secrets
import struct
from dataclasses import dataclass, field

from fedfence.encoding import ID_SIZE, JsonObject, Reader, decode_base64, encode_base64, encode_prefixed, get_integer
from fedfence.errors import InvalidDataError
from fedfence.keys import PrivateKey, is_public_key, verify_signature

ALL_STUDIES = 0
# A mandate counts as expired this much early, so that it never outlives its expiry.
MAX_CLOCK_OFFSET_MS = 250

_GRANT_TAG = "fedfence/grant/1"
_REVOCATION_TAG = "fedfence/revocation/1"
_AUDIT_REQUEST_TAG = "fedfence/audit-request/1"
_IDENTIFIER_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_.:-]{0,63}")


def _check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    if isinstance(value, bool) or not isinstance(value, int) or not minimum <= value <= maximum:
        raise InvalidDataError(f"{name} is {value!r}, expected an integer from {minimum} to {maximum}")


@dataclass(frozen=True)
class Scope:
    """A use of patient data: what a study asks for, or what a mandate permits."""

    purpose: str
    fields: frozenset[str]
    compensation: int
    """Minor units of `currency` per included update."""
    currency: str

    def __post_init__(self) -> None:
        if isinstance(self.fields, str):
            raise InvalidDataError(f"fields is the string {self.fields!r}, expected a collection of names")
        object.__setattr__(self, "fields", frozenset(self.fields))
        _check_range("field count", len(self.fields), 1, 64)
        _check_range("compensation", self.compensation, 0, 10**9)
        for name in (self.purpose, *self.fields):
            if not _IDENTIFIER_PATTERN.fullmatch(name):
                raise InvalidDataError(f"purpose or field {name!r} does not match {_IDENTIFIER_PATTERN.pattern}")
        if not re.fullmatch(r"[A-Z]{3}", self.currency):
            raise InvalidDataError(f"currency is {self.currency!r}, expected three capital letters")

    def permits_use(self, use: "Scope") -> bool:
        """Return whether a mandate with this scope permits a round that asks for `use`."""
        return (
            use.purpose == self.purpose
            and use.currency == self.currency
            and use.fields <= self.fields
            and use.compensation >= self.compensation
        )

    def encode_bytes(self) -> bytes:
        return (
            encode_prefixed(self.purpose)
            + bytes([len(self.fields)])
            + b"".join(map(encode_prefixed, sorted(self.fields)))
            + struct.pack(">Q", self.compensation)
            + encode_prefixed(self.currency)
        )

    @classmethod
    def read_bytes(cls, reader: Reader) -> "Scope":
        purpose = reader.read_text()
        fields = frozenset(reader.read_text() for _ in range(reader.read_bytes(1)[0]))
        return cls(purpose, fields, reader.read_struct("Q")[0], reader.read_text())

    @classmethod
    def parse_json(cls, message: JsonObject) -> "Scope":
        return cls(message["purpose"], message["fields"], get_integer(message, "compensation"), message["currency"])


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

    def __post_init__(self) -> None:
        _check_range("study_id", self.study_id, 1, 2**32 - 1)
        _check_range("previous_position", self.previous_position, 0, 2**64 - 1)
        _check_range("expiry_ms", self.expiry_ms, 1, 2**63 - 1)
        _check_range("device key count", len(self.device_keys), 1, 8)
        if not all(map(is_public_key, self.device_keys)):
            raise InvalidDataError("device key is not byte 1 and 32 Ed25519 bytes, or byte 2 and 65 P-256 bytes")

    def encode_bytes(self) -> bytes:
        return (
            self.header.encode_bytes(_GRANT_TAG)
            + struct.pack(">IQ", self.study_id, self.previous_position)
            + self.scope.encode_bytes()
            + struct.pack(">qB", self.expiry_ms, len(self.device_keys))
            + b"".join(map(encode_prefixed, self.device_keys))
        )


@dataclass(frozen=True)
class Revocation:
    header: Header
    study_id: int

    def __post_init__(self) -> None:
        _check_range("study_id", self.study_id, ALL_STUDIES, 2**32 - 1)

    def encode_bytes(self) -> bytes:
        return self.header.encode_bytes(_REVOCATION_TAG) + struct.pack(">I", self.study_id)


def encode_audit_request(header: Header, issue_time_ms: int) -> bytes:
    return header.encode_bytes(_AUDIT_REQUEST_TAG) + struct.pack(">q", issue_time_ms)


@dataclass(frozen=True)
class Mandate:
    """A grant that the ledger acknowledged."""

    index: int
    position: int
    grant: Grant


@dataclass(frozen=True)
class SignedPayload:
    payload: bytes
    signature: bytes

    @classmethod
    def sign_payload(cls, payload: bytes, key: PrivateKey) -> "SignedPayload":
        return cls(payload, key.sign_message(payload))

    @classmethod
    def parse_json(cls, message: JsonObject) -> "SignedPayload":
        return cls(decode_base64(message["payload"]), decode_base64(message["signature"]))

    def format_json(self) -> JsonObject:
        return {"payload": encode_base64(self.payload), "signature": encode_base64(self.signature)}

    def parse_write(self) -> Grant | Revocation:
        reader = Reader(self.payload)
        tag = reader.read_text()
        cluster_id, nonce, patient_id, key_generation, study_id = reader.read_struct("16s16s16sII")
        header = Header(cluster_id, patient_id, key_generation, nonce)
        write: Grant | Revocation
        if tag == _GRANT_TAG:
            (previous_position,) = reader.read_struct("Q")
            scope = Scope.read_bytes(reader)
            expiry_ms, key_count = reader.read_struct("qB")
            device_keys = tuple(reader.read_prefixed() for _ in range(key_count))
            write = Grant(header, study_id, previous_position, scope, expiry_ms, device_keys)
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
