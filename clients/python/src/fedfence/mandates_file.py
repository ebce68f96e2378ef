"""A linked device's mandates, in the file PATH.mandates, which the Go library uses too."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedfence.consent_state import ConsentState
from fedfence.encoding import JsonObject
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file


class MandatesFile:
    def __init__(self, path: Path, key: str) -> None:
        """`key` is CLUSTER_ID/PAIRING_CODE/DEVICE_KEY_FINGERPRINT, because a change of any ends all mandates."""
        self.path, self._key = Path(f"{path}.mandates"), key
        self._cache: tuple[JsonObject, ConsentState] = {}, ConsentState()

    def has_state(self) -> bool:
        return self._key in self._read_patients()

    def load_state(self) -> ConsentState:
        stored, (cached, state) = self._read_patients().get(self._key, {}), self._cache
        if stored != cached:
            with report_malformed(f"mandates file {self.path}"):
                state = ConsentState.parse_json(ConsentState().format_json() | stored)
            self._cache = stored, state
        return state

    @contextmanager
    def update_state(self, lock_timeout_seconds: float) -> Iterator[ConsentState]:
        with lock_file(self.path, lock_timeout_seconds):
            yield (state := self.load_state().copy_state())
            patients = self._read_patients() | {self._key: state.format_json() | {"study_ids": state.study_ids}}
            write_json_file(self.path, {"format_version": FORMAT_VERSION, "patients": patients})

    def _read_patients(self) -> JsonObject:
        """The ledger has the file's content, so a damaged file is discarded."""
        with suppress(FileNotFoundError, InvalidDataError), report_malformed(f"mandates file {self.path}"):
            return dict(read_json_file(self.path).get("patients", {}))
        return {}
