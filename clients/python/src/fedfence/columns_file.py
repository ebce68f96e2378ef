"""The file PATH.columns, which the Go library uses too. It has every column that a patient has signed for a study."""

import logging
from collections.abc import Collection, Mapping
from pathlib import Path

from fedfence.errors import report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file

FieldColumns = Mapping[str, Collection[str]]
# No data field has this name. The entry means that the columns of a study include those of any unrecorded mandates.
COMPLETE_COLUMNS: FieldColumns = {"": ["complete"]}


def merge_columns(*parts: FieldColumns) -> FieldColumns:
    union: dict[str, list[str]] = {}
    for part in parts:
        union |= {name: sorted({*union.get(name, ()), *columns}) for name, columns in part.items() if columns}
    return union


def record_columns(
    path: Path, key: str, id_key: str, columns: FieldColumns, lock_timeout_seconds: float
) -> FieldColumns:
    """Add `columns` and the entry under `id_key` to the entry under `key`, and return that union."""

    def read_entries() -> tuple[dict[str, FieldColumns], FieldColumns]:
        with report_malformed(f"file of signed columns {path}"):
            stored = read_json_file(path)["studies"] if path.exists() else {}
            return stored, merge_columns(columns, stored.get(key, {}), stored.get(id_key, {}))

    stored, union = read_entries()
    if stored.get(key) != union:
        try:
            with lock_file(path, lock_timeout_seconds):
                stored, union = read_entries()
                stored.pop(id_key, None)
                write_json_file(path, {"format_version": FORMAT_VERSION, "studies": stored | {key: union}})
        except OSError as error:
            logging.getLogger("fedfence").warning("signed columns were not saved: %s", error)
    return union
