"""The terms that a patient reads and signs."""

import hashlib
import itertools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

from fedfence.cells import get_compared_value, may_be_code
from fedfence.containers import Cell, read_column
from fedfence.declarations import COLUMN_TYPES, NO_VALUE, Declaration, imply_declaration
from fedfence.encoding import JsonObject, Reader, decode_base64
from fedfence.errors import InvalidDataError, NotPermittedError, report_malformed
from fedfence.model import GRAPH_KEY, parse_header
from fedfence.privacy import Privacy
from fedfence.scope import Scope

_TERMS_TAG, _TYPED_TERMS_TAG = "fedfence/terms/1", "fedfence/terms/2"
# With this operator and value, terms of format 1 mark a column of codes.
_CODE_COMPARISON = ("!=", NO_VALUE)
_HASH_SIZE = 32


def _read_columns(table: Any, names: Iterable[str]) -> dict[str, list[Cell]]:
    columns = {name: read_column(table, name) for name in names}
    if len(set(map(len, columns.values()))) > 1:
        raise InvalidDataError("table has columns of different lengths")
    return columns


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
    declarations: dict[str, Declaration] = field(default_factory=dict, hash=False)
    """By column, for all of `columns` and `criteria`. Terms of format 1 have none."""
    graph_hash: bytes | None = None
    """The SHA-256 hash of the model's graph, if it has one."""
    sample_definition: bytes | None = field(default=None, repr=False)
    """The encoded codes, windows and aggregates, if the columns come from samples. A device refuses such terms."""

    @classmethod
    def parse_document(cls, document: bytes) -> "Terms":
        reader = Reader(document)

        def read_indexes() -> range:
            return range(reader.read_struct("H")[0])

        def read_text() -> str:
            return reader.read_bytes(reader.read_struct("H")[0]).decode()

        def read_texts() -> tuple[str, ...]:
            return tuple(read_text() for _ in read_indexes())

        def read_declarations() -> dict[str, Declaration]:
            declarations: dict[str, Declaration] = {}
            for _ in read_indexes():
                names, column_type, unit, values = read_texts(), read_text(), read_text(), read_texts()
                if column_type not in COLUMN_TYPES:
                    raise InvalidDataError(f"this release cannot enforce the column type {column_type!r}: upgrade it")
                lowest, highest = reader.read_struct("dd")
                bounds = (lowest, highest) if lowest or highest else None
                declaration = Declaration(
                    column_type, unit, values, bounds, read_texts(), read_text(), bool(reader.read_struct("B")[0])
                )
                declarations.update(dict.fromkeys(names, declaration))
            return declarations

        def read_extensions() -> dict[str, bytes]:
            extensions = {}
            for _ in read_indexes():
                if (name := read_text()) not in ("model_graph", "samples"):
                    raise InvalidDataError(f"this release cannot enforce the extension {name!r}: upgrade it")
                _, extensions[name] = read_text(), reader.read_bytes(reader.read_struct("H")[0])
            return extensions

        with report_malformed("terms document"):
            if (tag := reader.read_text()) not in (_TERMS_TAG, _TYPED_TERMS_TAG):
                raise InvalidDataError(f"tag is {tag!r}, expected {_TERMS_TAG!r} or {_TYPED_TERMS_TAG!r}")
            purpose, (compensation,), currency = read_text(), reader.read_struct("Q"), read_text()
            min_contributor_count, budget, charge = reader.read_struct("IQQ")
            columns = {read_text(): read_texts() for _ in read_indexes()}
            criteria = tuple((read_text(), read_text(), read_text()) for _ in read_indexes())
            texts = {
                read_text(): Text(
                    read_text(), read_text(), read_text(), {name: read_text() or name for name in columns}
                )
                for _ in read_indexes()
            }
            declarations, extensions = (read_declarations(), read_extensions()) if tag == _TYPED_TERMS_TAG else ({}, {})
            if reader.count_remaining() or not texts:
                raise InvalidDataError("it has trailing bytes, or no text")
        scope = Scope(purpose, frozenset(columns), compensation, currency)
        privacy = Privacy(budget, charge) if charge else None
        # The memory and the operations that follow the hash are those of the built-in trainer.
        graph_hash = extensions["model_graph"][:_HASH_SIZE] if "model_graph" in extensions else None
        typed_parts = declarations, graph_hash, extensions.get("samples")
        return cls(document, scope, columns, criteria, min_contributor_count, privacy, texts, *typed_parts)

    @classmethod
    def parse_json(cls, message: JsonObject) -> "Terms | None":
        """Return None for terms of cluster version 1, which have no document."""
        return cls.parse_document(decode_base64(message["document"])) if "document" in message else None

    def compute_hash(self) -> bytes:
        return hashlib.sha256(self.document).digest()

    def check_model_graph(self, model: bytes) -> None:
        """Raise NotPermittedError if the terms name a graph, and the model file has another."""
        if self.graph_hash is not None:
            _, metadata, _ = parse_header(model)
            if hashlib.sha256(metadata.get(GRAPH_KEY, "").encode()).digest() != self.graph_hash:
                raise NotPermittedError(f"model lacks the graph that the terms approve, {self.graph_hash.hex()}")

    def select_text(self, language: str = "") -> Text:
        """Return the text in `language`, else one with the same primary subtag, else the original."""
        primary = language.partition("-")[0]
        return self.texts[min(self.texts, key=lambda tag: (tag != language, tag.partition("-")[0] != primary))]

    def meets_criteria(self, record: Mapping[str, Any], decimal_separator: Literal[".", ","] = ".") -> bool:
        """Return whether a record, which has a value for each column of `criteria`, is eligible."""
        record_error = None
        for column, comparison, value in self.criteria:
            declaration, constant = self.declarations.get(column), value
            if declaration is None:
                is_numeric = may_be_code(comparison, value) and (column, *_CODE_COMPARISON) not in self.criteria
                constant = get_compared_value(comparison, value)
                declaration = imply_declaration(comparison, constant, is_numeric=is_numeric)
            try:
                result = declaration.compare_cell(record[column], comparison, constant, decimal_separator)
                if result is None:
                    declaration.check_spelling(record[column], comparison, constant, decimal_separator)
                if not result:
                    return False
            except InvalidDataError as error:
                # Another criterion may still exclude the record.
                record_error = InvalidDataError(f"criterion {column} {comparison} {value}: {error}")
        if record_error:
            raise record_error
        return True

    def match_records(self, table: Any, decimal_separator: Literal[".", ","] = ".") -> list[bool]:
        """Return whether each row of `table` is eligible. The terms must have a criterion."""
        columns = _read_columns(table, [column for column, _, _ in self.criteria])
        records = (dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True))
        return [self.meets_criteria(record, decimal_separator) for record in records]

    def select_records(self, table: Any, decimal_separator: Literal[".", ","] = ".") -> Any:
        """Return the eligible rows of a DataFrame or a structured array. A mapping of columns gives one of lists."""
        if not self.criteria:
            return table
        is_eligible = self.match_records(table, decimal_separator)
        if isinstance(table, Mapping):
            columns = _read_columns(table, table)
            return {name: list(itertools.compress(cells, is_eligible)) for name, cells in columns.items()}
        return table[np.array(is_eligible, bool)]

    def _includes_declarations(self, other: "Terms") -> bool:
        signed, declared = self.declarations, other.declarations
        return (
            bool(declared or not signed)
            and all(signed.get(column) == declared.get(column) for column, _, _ in self.criteria)
            and all(signed[name].includes_cells(declared[name]) for name in signed.keys() & declared.keys())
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
            and other.graph_hash == self.graph_hash
            and other.sample_definition == self.sample_definition
            and self._includes_declarations(other)
            and other.min_contributor_count >= self.min_contributor_count
            and (own is None or (privacy is not None and privacy.budget <= own.budget and privacy.charge <= own.charge))
        )
