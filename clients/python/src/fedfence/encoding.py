"""The primitive types of signed payloads, device messages and Connect JSON."""

import base64
import struct
from typing import Any

from fedfence.errors import InvalidDataError

JsonObject = dict[str, Any]

ID_SIZE = 16


def encode_prefixed(value: bytes | str) -> bytes:
    """Return `value` after a byte that holds its length."""
    data = value.encode("ascii") if isinstance(value, str) else value
    return bytes([len(data)]) + data


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode("ascii")


def decode_base64(text: str) -> bytes:
    """Decode `text` with or without padding."""
    return base64.b64decode(text + "=" * (-len(text) % 4), validate=True)


def decode_id(text: str) -> bytes:
    """Decode a cluster ID or a patient ID from hexadecimal."""
    value = bytes.fromhex(text)
    if len(value) != ID_SIZE:
        raise InvalidDataError(f"ID has {len(value)} bytes, expected {ID_SIZE}")
    return value


def get_integer(message: JsonObject, key: str) -> int:
    """Return an integer field. Connect JSON omits 0, and writes 64-bit integers as strings."""
    return int(message.get(key, 0))


class Reader:
    """Reads the fields of a binary message in order."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def count_remaining(self) -> int:
        return len(self._data) - self._offset

    def read_bytes(self, size: int) -> bytes:
        if size > self.count_remaining():
            raise InvalidDataError(f"message of {len(self._data)} bytes is truncated at offset {self._offset}")
        self._offset += size
        return self._data[self._offset - size : self._offset]

    def read_struct(self, layout: str) -> tuple[Any, ...]:
        """Read big-endian fields. `layout` is a format of the module struct."""
        return struct.unpack(">" + layout, self.read_bytes(struct.calcsize(">" + layout)))

    def read_prefixed(self) -> bytes:
        return self.read_bytes(self.read_bytes(1)[0])

    def read_long(self) -> bytes:
        """Read bytes that follow a 32-bit length."""
        return self.read_bytes(self.read_struct("I")[0])

    def read_text(self) -> str:
        return self.read_prefixed().decode("ascii", errors="replace")

    def read_varint(self) -> int:
        """Read a Protobuf varint."""
        value = 0
        for shift in range(0, 70, 7):
            byte = self.read_bytes(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise InvalidDataError("varint is longer than 10 bytes")


def read_protobuf_fields(data: bytes) -> dict[int, int | bytes]:
    """Return the last value of each field number in a Protobuf message of varint and length-delimited fields."""
    reader = Reader(data)
    fields: dict[int, int | bytes] = {}
    while reader.count_remaining():
        number, wire_type = divmod(reader.read_varint(), 8)
        value = reader.read_varint()
        fields[number] = value if wire_type == 0 else reader.read_bytes(value)
    return fields
