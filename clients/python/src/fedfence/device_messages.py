"""The messages that a device key signs, and the assignment."""

import hashlib
import struct
from dataclasses import dataclass, field

from fedfence.encoding import Reader, encode_prefixed
from fedfence.errors import InvalidDataError
from fedfence.keys import PrivateKey
from fedfence.pacer import Appointment
from fedfence.scope import Scope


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
    # The rest is empty in version 1 of the device API.
    appointment: Appointment | None
    terms_document: bytes = field(repr=False)
    terms_hash: bytes
    charge: int
    max_scale_exponent: int
    has_clipping_indicator: bool
    learning_rate: float
    # Empty in a training round. Otherwise parameter_count is the number of the query's values.
    query_kind: str
    query_definition: bytes = field(repr=False)

    def count_clipped_values(self) -> int:
        return self.parameter_count + self.has_clipping_indicator

    @property
    def api_version(self) -> int:
        return 2 if self.appointment else 1


def parse_assignment(body: bytes, api_version: int = 2) -> Assignment:
    reader = Reader(body)
    ticket, token, time_ms = reader.read_struct("16s16sq")
    appointment, terms_document, terms_hash, charge, max_scale_exponent = None, b"", b"", 0, 0
    has_clipping_indicator, learning_rate, query_kind, query_definition = False, 0.0, "", b""
    if api_version > 1:
        delay_ms, window_ms, round_ms = reader.read_struct("III")
        aggregator, proof, (fallback_ms,) = reader.read_text(), reader.read_prefixed(), reader.read_struct("I")
        appointment = Appointment(delay_ms, window_ms, round_ms, aggregator, proof, fallback_ms, reader.read_prefixed())
        terms_document = reader.read_bytes(reader.read_struct("I")[0])
        terms_hash, charge, max_scale_exponent, has_clipping_indicator, learning_rate = reader.read_struct("32sQB?d")
        query_kind, query_definition = reader.read_text(), reader.read_bytes(reader.read_struct("I")[0])
        model_hash = reader.read_bytes(32)
    round_number, close_time_ms, terms_version = reader.read_struct("QqI")
    scope = Scope.read_bytes(reader)
    parent_version, parent_model_hash, parameter_count, clip_norm, max_weight = reader.read_struct("Q32sIdI")
    model = reader.read_bytes(reader.count_remaining())
    if hashlib.sha256(model).digest() != (model_hash if api_version > 1 else parent_model_hash):
        raise InvalidDataError("assigned model does not match its hash")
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
        appointment=appointment,
        terms_document=terms_document,
        terms_hash=terms_hash,
        charge=charge,
        max_scale_exponent=max_scale_exponent,
        has_clipping_indicator=has_clipping_indicator,
        learning_rate=learning_rate,
        query_kind=query_kind,
        query_definition=query_definition,
    )


@dataclass(frozen=True)
class MandateSigner:
    """Builds the requests of one device under one mandate."""

    cluster_id: bytes
    key: PrivateKey
    study_id: int
    mandate_index: int

    def encode_check_in(self, token: bytes | None) -> bytes:
        """Return the body of version 1. It proves the key with `token`, or with a signature if `token` is None."""
        fields = struct.pack(">II", self.study_id, self.mandate_index) + encode_prefixed(self.key.public_key)
        return fields + encode_prefixed(token or self._sign_fields("fedfence/check-in/1", fields))

    def encode_check_in_v2(self, token: bytes | None, terms_hash: bytes, appointment_proof: bytes) -> bytes:
        return self.encode_check_in(token) + struct.pack("32s", terms_hash) + encode_prefixed(appointment_proof)

    def encode_upload(self, assignment: Assignment, weight: int, payload: bytes, scale_exponent: int) -> bytes:
        fields = struct.pack(">IQ32s", self.study_id, assignment.round, assignment.parent_model_hash)
        fields += struct.pack(">III", assignment.terms_version, self.mandate_index, weight)
        if assignment.api_version > 1:
            fields += bytes([scale_exponent])
        tag = f"query/{assignment.query_kind}" if assignment.query_kind else f"update/{assignment.api_version}"
        signature = self._sign_fields(f"fedfence/{tag}", fields + hashlib.sha256(payload).digest())
        return fields + encode_prefixed(self.key.public_key) + assignment.ticket + signature + payload

    def _sign_fields(self, tag: str, fields: bytes) -> bytes:
        return self.key.sign_message(encode_prefixed(tag) + self.cluster_id + fields)


def encode_mandate_request(cluster_id: bytes, patient_id: bytes, device_key: bytes) -> bytes:
    return encode_prefixed("fedfence/mandate-request/1") + cluster_id + patient_id + encode_prefixed(device_key)
