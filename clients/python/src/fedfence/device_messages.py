"""The messages that a device key signs, and the assignment."""

import hashlib
import struct
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from fedfence.encoding import JsonObject, Reader, decode_base64, encode_prefixed
from fedfence.errors import InvalidDataError, RefusalError
from fedfence.keys import PrivateKey
from fedfence.scope import Scope

MAX_STUDY_COUNT = 200

ENCODING_COMPACT_UPDATES, _ALL_ENCODINGS = 1, 3
_ALWAYS_ON_STAY_MS = 2**32 - 1
STANDBY_TOKEN_SIZE = 16


@dataclass(frozen=True)
class Appointment:
    delay_ms: int = 0
    window_ms: int = 0
    round_ms: int = 0
    aggregator: str = ""
    proof: bytes = field(default=b"", repr=False)
    # Positive in a standby appointment: the device's next appointment is this much later.
    fallback_ms: int = 0
    # It may be several tokens, one for each of as many standby appointments.
    standby_token: bytes = field(default=b"", repr=False)

    @classmethod
    def read_bytes(cls, reader: Reader) -> "Appointment":
        delay_ms, window_ms, round_ms = reader.read_struct("III")
        aggregator, proof, (fallback_ms,) = reader.read_text(), reader.read_prefixed(), reader.read_struct("I")
        return cls(delay_ms, window_ms, round_ms, aggregator, proof, fallback_ms, reader.read_prefixed())

    @classmethod
    def parse_json(cls, message: JsonObject) -> "Appointment":
        return cls(
            delay_ms=message["delay_ms"],
            window_ms=message["window_ms"],
            round_ms=message["round_ms"],
            aggregator=message.get("aggregator", ""),
            proof=decode_base64(message.get("proof", "")),
            fallback_ms=message.get("fallback_ms", 0),
            standby_token=decode_base64(message.get("standby_token", "")),
        )

    def get_standby_token(self) -> bytes:
        return self.standby_token[:STANDBY_TOKEN_SIZE]

    def get_fallback(self) -> "Appointment":
        """Return what follows a standby appointment without a reply. It is on standby too while tokens remain."""
        tokens = self.standby_token[STANDBY_TOKEN_SIZE:]
        return replace(
            self, delay_ms=self.fallback_ms, fallback_ms=self.fallback_ms if tokens else 0, standby_token=tokens
        )


@dataclass(frozen=True)
class Assignment:
    ticket: bytes = field(repr=False)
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
    terms_document: bytes = field(repr=False)
    terms_hash: bytes
    charge: int
    max_scale_exponent: int
    has_clipping_indicator: bool
    learning_rate: float
    # Empty in a training round. Otherwise parameter_count is the number of the query's values.
    query_kind: str
    query_definition: bytes = field(repr=False)
    # The optional encodings that the round accepts.
    encodings: int = 0

    def count_clipped_values(self) -> int:
        return self.parameter_count + self.has_clipping_indicator


class StudyCheckIn(NamedTuple):
    study_id: int
    mandate_index: int
    is_due: bool
    work_ms: int
    terms_hash: bytes
    appointment_proof: bytes


class StudyOutcome(NamedTuple):
    appointment: Appointment
    answer: Assignment | RefusalError


class SessionReply(NamedTuple):
    token: bytes
    grant_position: int
    outcomes: dict[int, StudyOutcome]


def encode_session_check_in(
    cluster_id: bytes, key: PrivateKey, token: bytes, stay_seconds: float, studies: Sequence[StudyCheckIn]
) -> bytes:
    """Prove the key with `token`, or with a signature if that is empty. An infinite stay means always on."""
    body = encode_prefixed(key.public_key)
    body += encode_prefixed(token or key.sign_message(encode_prefixed("fedfence/session/1") + cluster_id + body))
    body += struct.pack(">IBB", int(max(0, min(1000 * stay_seconds, _ALWAYS_ON_STAY_MS))), _ALL_ENCODINGS, len(studies))
    for *fields, appointment_proof in studies:
        body += struct.pack(">II?I8s", *fields) + encode_prefixed(appointment_proof)
    return struct.pack(">H", len(body)) + body


def parse_session_reply(body: bytes) -> SessionReply:
    reader, outcomes = Reader(body), {}
    token, time_ms, grant_position = reader.read_struct("16sqQ")
    while reader.count_remaining():
        (study_id,), appointment = reader.read_struct("I"), Appointment.read_bytes(reader)
        answer: Assignment | RefusalError
        if code := reader.read_text():
            answer = RefusalError(code, f"the next appointment is in {appointment.delay_ms} ms", appointment.delay_ms)
        else:
            (encodings, ticket), terms_document = reader.read_struct("B16s"), reader.read_long()
            answer = parse_task(reader.read_long(), ticket, time_ms, terms_document, encodings)
        outcomes[study_id] = StudyOutcome(appointment, answer)
    return SessionReply(token, grant_position, outcomes)


def parse_task(task: bytes, ticket: bytes, time_ms: int, terms_document: bytes, encodings: int) -> Assignment:
    reader = Reader(task)
    terms_hash, charge, max_scale_exponent, has_clipping_indicator, learning_rate = reader.read_struct("32sQB?d")
    query_kind, query_definition, model_hash = reader.read_text(), reader.read_long(), reader.read_bytes(32)
    round_number, close_time_ms, terms_version = reader.read_struct("QqI")
    scope = Scope.read_bytes(reader)
    parent_version, parent_model_hash, parameter_count, clip_norm, max_weight = reader.read_struct("Q32sIdI")
    model = reader.read_bytes(reader.count_remaining())
    if hashlib.sha256(model).digest() != model_hash:
        raise InvalidDataError("assigned model does not match its hash")
    return Assignment(
        ticket=ticket,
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
        terms_document=terms_document,
        terms_hash=terms_hash,
        charge=charge,
        max_scale_exponent=max_scale_exponent,
        has_clipping_indicator=has_clipping_indicator,
        learning_rate=learning_rate,
        query_kind=query_kind,
        query_definition=query_definition,
        encodings=encodings,
    )


@dataclass(frozen=True)
class MandateSigner:
    """Builds the requests of one device under one mandate."""

    cluster_id: bytes
    key: PrivateKey
    study_id: int
    mandate_index: int

    def encode_upload(self, assignment: Assignment, weight: int, payload: bytes, scale_exponent: int) -> bytes:
        fields = struct.pack(">IQ32s", self.study_id, assignment.round, assignment.parent_model_hash)
        fields += struct.pack(">IIIB", assignment.terms_version, self.mandate_index, weight, scale_exponent)
        tag = f"query/{assignment.query_kind}" if assignment.query_kind else "update/2"
        signature = self._sign_fields(f"fedfence/{tag}", fields + hashlib.sha256(payload).digest())
        return fields + encode_prefixed(self.key.public_key) + assignment.ticket + signature + payload

    def _sign_fields(self, tag: str, fields: bytes) -> bytes:
        return self.key.sign_message(encode_prefixed(tag) + self.cluster_id + fields)


def encode_mandate_request(cluster_id: bytes, patient_id: bytes, device_key: bytes) -> bytes:
    return encode_prefixed("fedfence/mandate-request/1") + cluster_id + patient_id + encode_prefixed(device_key)
