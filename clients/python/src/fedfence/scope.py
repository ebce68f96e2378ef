"""A use of patient data."""

import re
import struct
from dataclasses import dataclass

from fedfence.encoding import JsonObject, Reader, encode_prefixed, get_integer
from fedfence.errors import InvalidDataError, check_range

_IDENTIFIER_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_.:-]{0,63}")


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
        check_range("field count", len(self.fields), 1, 64)
        check_range("compensation", self.compensation, 0, 10**9)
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
