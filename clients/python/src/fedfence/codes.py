"""The texts that a patient copies: enrollment codes, device keys, pairing codes and recovery codes."""

import base64
import hashlib
import re
import struct
import textwrap

from fedfence.encoding import ID_SIZE
from fedfence.errors import InvalidDataError
from fedfence.keys import PrivateKey

_CHECKSUM_SIZE = 3
_MAX_REGISTRAR_LENGTH = 64
_ENROLLMENT_DIGIT_COUNT = 48
_RECOVERY_FORMAT_VERSION = 1
_CROCKFORD_TABLE = str.maketrans("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", "0123456789ABCDEFGHJKMNPQRSTVWXYZ")


def _append_checksum(data: bytes) -> bytes:
    return data + hashlib.sha256(data).digest()[:_CHECKSUM_SIZE]


def check_enrollment_code(code: str) -> None:
    """Refuse text of any other form, which may hold a private key."""
    registrar, _, digits = "".join(code.split()).partition(":")
    if len(registrar) > _MAX_REGISTRAR_LENGTH or sum(map(str.isalnum, digits)) != _ENROLLMENT_DIGIT_COUNT:
        raise InvalidDataError(
            "code is malformed, expected the registrar's name, a colon, and 48 letters and digits. "
            "It was not sent, because it may be part of a recovery code, which is secret"
        )


def format_device_key(public_key: bytes) -> str:
    return _append_checksum(public_key).hex()


def format_pairing_code(patient_id: bytes, key_fingerprint: bytes) -> str:
    return _append_checksum(b"\x02" + patient_id + key_fingerprint).hex()


def parse_pairing_code(code: str) -> tuple[bytes, bytes]:
    """Return the patient ID and the fingerprint of the patient key. Format 1 has no checksum."""
    digits = re.sub(r"[\s-]", "", code).lower()
    if not re.fullmatch(r"01[0-9a-f]{64}|02[0-9a-f]{70}", digits):
        raise InvalidDataError("pairing code is malformed, expected 72 hexadecimal digits that begin with 02")
    data = bytes.fromhex(digits)
    body = data[: 1 + 2 * ID_SIZE]
    if data not in (body, _append_checksum(body)):
        raise InvalidDataError("pairing code is mistyped: its checksum does not match")
    return body[1 : 1 + ID_SIZE], body[1 + ID_SIZE :]


def encode_recovery_code(patient_id: bytes, key_generation: int, key: PrivateKey) -> str:
    """Return the text of a recovery code. `key` has the algorithm p256."""
    scalar, coordinates = bytes.fromhex(key.format_text().removeprefix("p256:")), key.public_key[2:]
    body = struct.pack(">B16sI", _RECOVERY_FORMAT_VERSION, patient_id, key_generation) + scalar + coordinates
    digits = base64.b32encode(_append_checksum(body)).decode().translate(_CROCKFORD_TABLE)
    return "-".join(textwrap.wrap(digits, 4))
