"""A linked device's mandates and pending revocations, in the file PATH.mandates, which the Go library uses too."""

import logging
import threading
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from fedfence.consent import ALL_STUDIES, Mandate
from fedfence.consent_state import ConsentState
from fedfence.encoding import JsonObject
from fedfence.errors import report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file

# A stuck process that holds the lock delays a revocation by this much.
_LOCK_TIMEOUT_SECONDS = 1.0

_logger = logging.getLogger("fedfence")


@dataclass
class LinkedState:
    consent: ConsentState
    # The study IDs, or ALL_STUDIES, of the unfinished calls of revoke_mandates.
    revoking_ids: set[int]

    @cached_property
    def mandates(self) -> list[Mandate]:
        """It includes those whose revocation is pending."""
        return self.consent.list_mandates()

    def is_revoking(self, mandate: Mandate) -> bool:
        return bool(self.revoking_ids & {mandate.grant.study_id, ALL_STUDIES})


class MandatesFile:
    def __init__(self, path: Path, key: str) -> None:
        """`key` is CLUSTER_ID/PAIRING_CODE, because a restore or a new pairing ends all mandates."""
        self._path, self._key = Path(f"{path}.mandates"), key
        self._mutex = threading.Lock()
        # A storage failure must not prevent a revocation, so these apply on top of the file.
        self._unsaved_updates: list[Callable[[LinkedState], None]] = []
        self._cache: tuple[JsonObject, LinkedState] | None = None

    def has_state(self) -> bool:
        return bool(self._unsaved_updates) or self._key in self._read_patients()

    def load_state(self) -> LinkedState:
        """The caller must not change the result."""
        with self._mutex:
            stored = self._read_patients().get(self._key, {})
            if self._cache is None or self._cache[0] != stored:
                self._cache = stored, self._parse_state(stored)
            return self._cache[1]

    def update_state(self, update: Callable[[LinkedState], None]) -> None:
        with self._mutex:
            self._unsaved_updates.append(update)
            self._cache = None
            try:
                with lock_file(self._path, _LOCK_TIMEOUT_SECONDS):
                    patients = self._read_patients()
                    state = self._parse_state(patients.get(self._key, {}))
                    patients[self._key] = state.consent.format_json() | {"revoking_studies": sorted(state.revoking_ids)}
                    write_json_file(self._path, {"format_version": FORMAT_VERSION, "patients": patients})
                self._unsaved_updates.clear()
            except OSError as error:
                _logger.warning("mandates file was not updated: %s", error)

    def _read_patients(self) -> JsonObject:
        with report_malformed(f"mandates file {self._path}"):
            return dict(read_json_file(self._path).get("patients", {})) if self._path.exists() else {}

    def _parse_state(self, stored: JsonObject) -> LinkedState:
        with report_malformed(f"mandates file {self._path}"):
            # Either library signs the revocations of revoking_studies again, so their stored writes are not needed.
            consent = ConsentState.parse_json(ConsentState().format_json() | stored | {"unacknowledged": []})
            state = LinkedState(consent, set(stored.get("revoking_studies", [])))
        for update in self._unsaved_updates:
            update(state)
        return state
