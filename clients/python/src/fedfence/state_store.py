"""A patient's state, which processes share, with the changes that this process could not save yet."""

import logging
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import Protocol

from fedfence.client import Client
from fedfence.consent import Mandate
from fedfence.consent_state import ConsentState
from fedfence.errors import InvalidDataError
from fedfence.revocations import RevocationDirectory, RevocationRequest

_RETRY_SECONDS = 0.25
# Bounds how long a stalled disk delays the sending of a revocation, and a held lock its return.
_STORAGE_TIMEOUT_SECONDS = 1.0
_STORAGE_ERRORS = (OSError, InvalidDataError)

StateUpdate = Callable[[ConsentState], None]

_logger = logging.getLogger("fedfence")


class StateFile(Protocol):
    def load_state(self) -> ConsentState:
        """The caller must not change the result."""

    def update_state(self, lock_timeout_seconds: float) -> AbstractContextManager[ConsentState]:
        """Lock the file, and save the changes that the block makes."""


class StateStore:
    """It is safe for concurrent use."""

    def __init__(self, client: Client, file: StateFile, path: Path, patient_id: bytes) -> None:
        self._file, self._client = file, client
        self._directory = RevocationDirectory(path, patient_id, client)
        # It guards the next four attributes, and is never held while a save waits for a lock or a write.
        self._mutex = threading.Lock()
        self._unsaved_requests: list[RevocationRequest] = []
        self._unsaved_updates: list[StateUpdate] = []
        self._is_retry_scheduled = False
        self._last_stored = ConsentState()
        self._mandates_cache: tuple[ConsentState, list[Mandate]] = ConsentState(), []
        # These serialize the saving of requests and of updates.
        self._request_mutex, self._update_mutex = threading.Lock(), threading.Lock()

    def load_state(self, *, skips_errors: bool = False, skips_damage: bool = False) -> ConsentState:
        """With `skips_errors`, the last readable state replaces a file that cannot be read.

        `skips_damage` ignores only the revocation files that no process can send.
        """
        with self._mutex:
            with suppress(*_STORAGE_ERRORS if skips_errors else ()):
                self._last_stored = self._file.load_state()
            # A revocation of an earlier release leaves the file after it is in the directory, so this order finds it.
            requests, damaged_nonces = self._directory.list_requests(skips_errors=skips_errors)
            state = self._last_stored.copy_state()
            self._combine_state(state, requests + self._unsaved_requests, self._unsaved_updates)
        if damaged_nonces and not skips_errors and not skips_damage:
            self._directory.report_damage(sorted(damaged_nonces - state.requests.keys()))
        return state

    def remove_damaged_requests(self) -> None:
        """A file that remains is reported again."""
        with suppress(OSError):
            self._directory.remove_damaged_files()

    def list_mandates(self) -> list[Mandate]:
        # A waiting Participant polls this.
        state, (cached_state, mandates) = self.load_state(), self._mandates_cache
        if state != cached_state:
            self._mandates_cache = state, (mandates := state.list_mandates())
        return list(mandates)

    def apply_update(self, update: StateUpdate) -> None:
        """Change the state in memory, until a save stores the change. `update` must be idempotent."""
        cluster_id = self._client.cluster_id

        def update_same_log(state: ConsentState) -> None:
            if self._client.keeps_mandates_of(cluster_id):
                update(state)

        with self._mutex:
            self._unsaved_updates.append(update_same_log)

    def apply_request(self, request: RevocationRequest) -> None:
        with self._mutex:
            self._unsaved_requests.append(request)

    def save_changes(self, lock_timeout_seconds: float) -> None:
        """Store the changes that precede the call. After an exception, try again in the background."""
        with self._mutex:
            updates = list(self._unsaved_updates)
        try:
            self._save_requests()
            self._save_updates(updates, lock_timeout_seconds)
        except _STORAGE_ERRORS:
            self._schedule_retry()
            raise

    def save_or_warn(self) -> None:
        try:
            self.save_changes(_STORAGE_TIMEOUT_SECONDS)
        except _STORAGE_ERRORS as error:
            _logger.warning("patient's state is not saved yet: %s", error)

    def save_before_sending(self) -> None:
        """Ignore a storage failure, which must not prevent a revocation. The caller saves again, and reports it."""
        thread = threading.Thread(target=self._try_save, daemon=True)
        thread.start()
        thread.join(_STORAGE_TIMEOUT_SECONDS)

    def _try_save(self) -> None:
        with suppress(*_STORAGE_ERRORS):
            self.save_changes(0)

    def _schedule_retry(self) -> None:
        def retry_save() -> None:
            with self._mutex:
                self._is_retry_scheduled = False
            self._try_save()

        with self._mutex:
            if not self._is_retry_scheduled:
                timer = threading.Timer(_RETRY_SECONDS, retry_save)
                timer.daemon = self._is_retry_scheduled = True
                timer.start()

    def _combine_state(
        self, state: ConsentState, requests: list[RevocationRequest], updates: list[StateUpdate]
    ) -> None:
        for request in [*state.requests.values(), *requests]:
            state.add_request(request.bind_cluster(self._client.cluster_id))
        for update in updates:
            update(state)
        state.apply_answers()

    def _save_requests(self) -> None:
        with self._request_mutex:
            while self._unsaved_requests:
                try:
                    self._directory.write_request(self._unsaved_requests[0])
                except OSError:
                    # Without a receipt, sending a request again could end a later mandate. A full disk permits removal.
                    for request in self._unsaved_requests:
                        if request.answer and not request.answer.position:
                            self._directory.remove_pending_request(request)
                    raise
                with self._mutex:
                    del self._unsaved_requests[0]

    def _save_updates(self, updates: list[StateUpdate], lock_timeout_seconds: float) -> None:
        with self._update_mutex:
            if not (updates := [update for update in updates if update in self._unsaved_updates]):
                return
            with self._file.update_state(lock_timeout_seconds) as state:
                stored, _ = self._directory.list_requests()
                # Earlier releases stored requests in the file, which is saved without them.
                for nonce in state.requests.keys() - {request.nonce for request in stored}:
                    self._directory.write_request(state.requests[nonce])
                self._combine_state(state, stored, updates)
            with self._mutex:
                del self._unsaved_updates[: len(updates)]
