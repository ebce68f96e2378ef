"""The terms that a patient reads and signs."""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

from fedfence.cells import meets_criterion
from fedfence.encoding import JsonObject, Reader, decode_base64
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.privacy import Privacy
from fedfence.scope import Scope

_TERMS_TAG = "fedfence/terms/1"
# With this operator and value, terms declare that a column holds codes, which are compared exactly.
_CODE_COMPARISON = ("!=", "∅")


@dataclass(frozen=True)
class Text:
    """What a patient reads, in one language."""

    title: str
    description: str
    purpose_label: str
    field_labels: dict[str, str]


@dataclass(frozen=True)
class Terms:
    document: bytes = field(repr=False)
    """The encoding of all other attributes. A grant signs its hash."""
    scope: Scope
    columns: dict[str, tuple[str, ...]] = field(hash=False)
    """The columns of each field. A study from cluster version 1 lists none."""
    criteria: tuple[tuple[str, str, str], ...]
    """Column, operator and value of each condition that an eligible record meets."""
    min_contributor_count: int
    privacy: Privacy | None
    """None if versions have no noise, so that they may reveal the patient's records."""
    texts: dict[str, Text] = field(hash=False)
    """By language tag, the original first."""

    @classmethod
    def parse_document(cls, document: bytes) -> "Terms":
        reader = Reader(document)

        def read_indexes() -> range:
            return range(reader.read_struct("H")[0])

        def read_text() -> str:
            return reader.read_bytes(reader.read_struct("H")[0]).decode()

        with report_malformed("terms document"):
            if (tag := reader.read_text()) != _TERMS_TAG:
                raise InvalidDataError(f"tag is {tag!r}, expected {_TERMS_TAG!r}")
            purpose, (compensation,), currency = read_text(), reader.read_struct("Q"), read_text()
            min_contributor_count, budget, charge = reader.read_struct("IQQ")
            columns = {read_text(): tuple(read_text() for _ in read_indexes()) for _ in read_indexes()}
            criteria = tuple((read_text(), read_text(), read_text()) for _ in read_indexes())
            texts = {
                read_text(): Text(
                    read_text(), read_text(), read_text(), {name: read_text() or name for name in columns}
                )
                for _ in read_indexes()
            }
            if reader.count_remaining() or not texts:
                raise InvalidDataError("it has trailing bytes, or no text")
        scope = Scope(purpose, frozenset(columns), compensation, currency)
        privacy = Privacy(budget, charge) if charge else None
        return cls(document, scope, columns, criteria, min_contributor_count, privacy, texts)

    @classmethod
    def parse_json(cls, message: JsonObject) -> "Terms | None":
        """Return None for terms of cluster version 1, which have no document."""
        return cls.parse_document(decode_base64(message["document"])) if "document" in message else None

    def compute_hash(self) -> bytes:
        return hashlib.sha256(self.document).digest()

    def select_text(self, language: str = "") -> Text:
        """Return the text in `language`, else one with the same primary subtag, else the original."""
        primary = language.partition("-")[0]
        return self.texts[min(self.texts, key=lambda tag: (tag != language, tag.partition("-")[0] != primary))]

    def meets_criteria(self, record: Mapping[str, Any], decimal_separator: Literal[".", ","] = ".") -> bool:
        """Return whether a record, which has a value for each column of `criteria`, is eligible."""
        codes = {criterion[0] for criterion in self.criteria if criterion[1:] == _CODE_COMPARISON}
        return all(
            meets_criterion(record[column], comparison, value, decimal_separator, is_numeric=column not in codes)
            for column, comparison, value in self.criteria
        )

    def permits_terms(self, other: "Terms") -> bool:
        """Return whether `other` is the same or narrower. Only the ledger knows whether a new text was reviewed."""
        own, privacy = self.privacy, other.privacy
        return (
            self.scope.permits_use(other.scope)
            and all(
                not self.columns[name] or (columns and set(columns) <= set(self.columns[name]))
                for name, columns in other.columns.items()
            )
            and other.criteria == self.criteria
            and other.min_contributor_count >= self.min_contributor_count
            and (own is None or (privacy is not None and privacy.budget <= own.budget and privacy.charge <= own.charge))
        )
