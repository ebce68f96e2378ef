"""A linked device's mandates, in the file PATH.mandates, which the Go library uses too."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedfence.client import Client
from fedfence.consent_state import ConsentState
from fedfence.encoding import JsonObject
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file


class MandatesFile:
    def __init__(self, path: Path, client: Client, owner: str) -> None:
        """`owner` is PAIRING_CODE/DEVICE_KEY_FINGERPRINT. A state's key is CLUSTER_ID/OWNER."""
        self.path, self._client, self._owner = Path(f"{path}.mandates"), client, owner
        self._cache: tuple[JsonObject, ConsentState] = {}, ConsentState()

    def has_state(self) -> bool:
        """Return True also for a file that cannot be opened, whose error must not prevent a revocation."""
        try:
            return self._read_state() is not None
        except OSError:
            return True

    def load_state(self) -> ConsentState:
        stored, (cached, state) = self._read_state() or {}, self._cache
        if stored != cached:
            with report_malformed(f"mandates file {self.path}"):
                state = ConsentState.parse_json(ConsentState().format_json() | stored)
            self._cache = stored, state
        return state

    @contextmanager
    def update_state(self, lock_timeout_seconds: float) -> Iterator[ConsentState]:
        with lock_file(self.path, lock_timeout_seconds):
            key = self._format_key(self._client.cluster_id)
            yield (state := self.load_state().copy_state())
            patients = self._read_patients() | {key: state.format_json() | {"study_ids": state.study_ids}}
            write_json_file(self.path, {"format_version": FORMAT_VERSION, "patients": patients})

    def _format_key(self, cluster_id: bytes) -> str:
        return f"{cluster_id.hex()}/{self._owner}"

    def _read_state(self) -> JsonObject | None:
        """Return that of the latest cluster whose mandates are still in force."""
        patients, cluster_ids = self._read_patients(), reversed(self._client.list_cluster_ids())
        keys = map(self._format_key, filter(self._client.keeps_mandates_of, cluster_ids))
        if not (key := next((key for key in keys if key in patients), None)):
            return None
        stored: JsonObject = patients[key]
        if key != self._format_key(self._client.cluster_id):
            # If the restore has lost a revocation, its position would hide the successor's later grants.
            with report_malformed(f"mandates file {self.path}"):
                granted = [study for study in stored.get("studies", []) if "grant" in study]
            stored |= {"studies": granted, "all_studies_position": 0}
        return stored

    def _read_patients(self) -> JsonObject:
        """The ledger has the file's content, so a damaged file is discarded."""
        with suppress(FileNotFoundError, InvalidDataError), report_malformed(f"mandates file {self.path}"):
            return dict(read_json_file(self.path).get("patients", {}))
        return {}
