"""The messages that a device key signs, and the assignment."""

import hashlib
import struct
from dataclasses import dataclass, field

from fedfence.consent import Scope
from fedfence.encoding import Reader, encode_prefixed
from fedfence.errors import InvalidDataError
from fedfence.keys import PrivateKey


@dataclass(frozen=True)
class Assignment:
    ticket: bytes = field(repr=False)
    token: bytes = field(repr=False)
    time_ms: int
    round: int
    close_time_ms: int
    terms_version: int
    scope: Scope
    parent_version: int
    parent_model_hash: bytes
    parameter_count: int
    clip_norm: float
    max_weight: int
    model: bytes = field(repr=False)


def parse_assignment(body: bytes) -> Assignment:
    reader = Reader(body)
    ticket, token, time_ms, round_number, close_time_ms, terms_version = reader.read_struct("16s16sqQqI")
    scope = Scope.read_bytes(reader)
    parent_version, parent_model_hash, parameter_count, clip_norm, max_weight = reader.read_struct("Q32sIdI")
    model = reader.read_bytes(reader.count_remaining())
    if hashlib.sha256(model).digest() != parent_model_hash:
        raise InvalidDataError("assigned model does not match the parent model hash")
    return Assignment(
        ticket=ticket,
        token=token,
        time_ms=time_ms,
        round=round_number,
        close_time_ms=close_time_ms,
        terms_version=terms_version,
        scope=scope,
        parent_version=parent_version,
        parent_model_hash=parent_model_hash,
        parameter_count=parameter_count,
        clip_norm=clip_norm,
        max_weight=max_weight,
        model=model,
    )


@dataclass(frozen=True)
class MandateSigner:
    """Builds the requests of one device under one mandate."""

    cluster_id: bytes
    key: PrivateKey
    study_id: int
    mandate_index: int

    def encode_check_in(self, token: bytes | None) -> bytes:
        """Prove the key with `token`, or with a signature if `token` is None."""
        fields = struct.pack(">II", self.study_id, self.mandate_index) + encode_prefixed(self.key.public_key)
        return fields + encode_prefixed(token or self._sign_fields("fedfence/check-in/1", fields))

    def encode_upload(self, assignment: Assignment, weight: int, payload: bytes) -> bytes:
        fields = struct.pack(">IQ32s", self.study_id, assignment.round, assignment.parent_model_hash)
        fields += struct.pack(">III", assignment.terms_version, self.mandate_index, weight)
        signature = self._sign_fields("fedfence/update/1", fields + hashlib.sha256(payload).digest())
        return fields + encode_prefixed(self.key.public_key) + assignment.ticket + signature + payload

    def _sign_fields(self, tag: str, fields: bytes) -> bytes:
        return self.key.sign_message(encode_prefixed(tag) + self.cluster_id + fields)


def encode_mandate_request(cluster_id: bytes, patient_id: bytes, device_key: bytes) -> bytes:
    return encode_prefixed("fedfence/mandate-request/1") + cluster_id + patient_id + encode_prefixed(device_key)
