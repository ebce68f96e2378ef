"""What a Patient and a LinkedPatient share: their stored mandates, and the course of a revocation."""

import logging
from abc import ABC, abstractmethod
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from fedfence.client import Client, Study
from fedfence.consent import ALL_STUDIES, Mandate
from fedfence.errors import FedfenceError, InvalidDataError, RejectionError, UnavailableError, check_range
from fedfence.receipt import Receipt
from fedfence.revocations import Answer, RevocationRequest
from fedfence.schedule_file import ScheduleFile
from fedfence.state_store import StateStore
from fedfence.transport import start_thread

# The ledger's final answers to a revocation. Any other reason is that of a server or proxy, and may end.
_FINAL_REASONS = ("invalid_argument", "bad_signature", "stale_key_generation", "not_found", "cluster_version")

_logger = logging.getLogger("fedfence")


class DeferredRemovalError(RejectionError):
    """The ledger is below cluster version 4, and the device's mandates have ended without a removal."""


class DeviceKeyReplacedError(RejectionError):
    """The final answer to a pending revocation that an earlier device key made and did not complete."""

    def __init__(self, request: RevocationRequest) -> None:
        study = "all studies" if request.is_for_all_studies() else f"study {request.study_name or request.study_id}"
        message = f"the device key was replaced before the ledger acknowledged the revocation of {study}"
        super().__init__("bad_signature", f"{message}, so a mandate may still be active: revoke it in the portal")


def select_error(errors: list[FedfenceError]) -> FedfenceError:
    """Prefer an error that no later call repeats, and then an UnavailableError, after which the caller must resend."""
    return max(
        errors, key=lambda error: (isinstance(error, DeviceKeyReplacedError), isinstance(error, UnavailableError))
    )


class Revoker(ABC):
    def __init__(self, client: Client, path: Path, store: StateStore, schedule_file: ScheduleFile) -> None:
        self.client, self.store, self.schedule_file = client, store, schedule_file
        # The nonces of the revocations whose own calls are sending them.
        self._active_nonces: set[bytes] = set()
        # A revocation that precedes any session also needs the stored server list and revoked nodes.
        client.add_server_list_file(Path(f"{path}.servers"))
        with suppress(AttributeError, KeyError, ValueError):
            client.directory.restore_servers(schedule_file.read_entries()["servers"])

    def get_mandate(self, study_id: int) -> Mandate | None:
        """Return the study's stored mandate, unless a revocation or a later write is known. It may have expired."""
        return next((mandate for mandate in self.list_mandates() if mandate.grant.study_id == study_id), None)

    def list_mandates(self) -> list[Mandate]:
        return self.store.list_mandates()

    def has_pending_revocations(self) -> bool:
        return bool(self.store.load_state().list_unsent_requests())

    def needs_resend(self) -> bool:
        """Return whether a revocation is pending, and its own call has ended or is in another process."""
        requests = self.store.load_state(skips_errors=True).list_unsent_requests()
        return any(request.nonce not in self._active_nonces for request in requests)

    def resend_revocations(self, study_id: int | None = None) -> list[Receipt]:
        """Send the pending revocations of one study, or the whole outbox. Every session does the latter too.

        After a restore, that includes those which the previous cluster acknowledged.
        The exception for a rejected one is raised once, after the others are sent.
        """
        state = self.store.load_state(skips_errors=True)
        receipts, errors = self._send_requests(
            state.list_unsent_requests() + self._list_deferred_removals()
            if study_id is None
            else state.list_revocations(study_id)
        )
        if errors:
            raise select_error(errors)
        # An unreadable file may hold another.
        self.store.load_state()
        return receipts

    @abstractmethod
    def _complete_request(self, request: RevocationRequest) -> RevocationRequest:
        """Return a new request with what this kind of sender must store with it."""

    @abstractmethod
    def _commit_request(self, request: RevocationRequest) -> list[Receipt]:
        """Send a request of the current cluster, and record its success in memory."""

    def _list_deferred_removals(self) -> list[RevocationRequest]:
        return [
            request for request in self.store.load_state(skips_errors=True).requests.values() if request.is_deferred
        ]

    def _send_requests(self, requests: list[RevocationRequest]) -> tuple[list[Receipt], list[FedfenceError]]:
        """Send them concurrently, so that none waits for another, and save the answers."""
        receipts, errors = [], []
        for future in [start_thread(partial(self._send_request, request)) for request in requests]:
            try:
                with suppress(DeferredRemovalError):
                    receipts += future.result()
            except FedfenceError as error:
                errors.append(error)
        self.store.save_or_warn()
        return receipts, errors

    def _send_request(self, request: RevocationRequest) -> list[Receipt]:
        request = replace(request, is_deferred=False)
        try:
            return self.client.call_current_cluster(
                lambda: self._commit_request(request.bind_cluster(self.client.cluster_id))
            )
        except RejectionError as error:
            if self._is_rejection_final(request, error):
                is_deferred = isinstance(error, DeferredRemovalError)
                self._record_rejection(replace(request.bind_cluster(self.client.cluster_id), is_deferred=is_deferred))
            raise

    def _is_rejection_final(self, _request: RevocationRequest, error: RejectionError) -> bool:
        return error.reason in _FINAL_REASONS

    def _build_request(self, study: Study | str | int) -> RevocationRequest:
        state = self.store.load_state(skips_errors=True)
        if isinstance(study, Study):
            study_id, name = study.id, study.name
        elif isinstance(study, str):
            if not study:
                raise InvalidDataError("study is empty, expected a name")
            study_id, name = state.study_ids.get(study, 0), study
        else:
            check_range("study_id", study, ALL_STUDIES, 2**32 - 1)
            study_id, name = study, state.find_study_name(study)
        return RevocationRequest(self.client.cluster_id, study_id, name)

    def _append_request(self, request: RevocationRequest) -> list[Receipt]:
        """Also send the rest of the outbox, so that no earlier request remains to end a later mandate."""
        self._active_nonces.add(request.nonce)
        try:
            self.store.apply_request(request := self._complete_request(request))
            self.store.save_before_sending()
            receipts = self._send_request(request)
            if (
                others := self.store.load_state(skips_errors=True).list_unsent_requests()
                + self._list_deferred_removals()
            ):
                for error in self._send_requests(others)[1]:
                    if isinstance(error, DeviceKeyReplacedError):
                        raise error
                    _logger.warning("an earlier revocation has no receipt: %s", error)
            return receipts
        finally:
            self._active_nonces.remove(request.nonce)
            self.store.save_or_warn()

    def _look_up_study(self, request: RevocationRequest) -> RevocationRequest:
        if not request.needs_lookup():
            return request
        return replace(request, study_id=self.client.get_study(request.study_name).id)

    def _add_stored_mandates(self, request: RevocationRequest) -> RevocationRequest:
        if request.needs_lookup() or request.device_key:
            return request
        return replace(
            request, mandates=self.store.load_state(skips_errors=True).list_revoked_mandates(request.study_id)
        )

    def _record_rejection(self, request: RevocationRequest) -> None:
        """Training stays stopped for the mandates that the request stopped."""
        self._record_answer(request if request.answer else self._add_stored_mandates(request), 0)

    def _record_success(self, request: RevocationRequest, position: int) -> None:
        if request.is_for_all_studies() and not request.answer:
            self.store.remove_damaged_requests()
        self._record_answer(request, position)

    def _record_answer(self, request: RevocationRequest, position: int) -> None:
        cluster_id = self.client.cluster_id
        self.store.apply_request(replace(request.bind_cluster(cluster_id), answer=Answer(cluster_id, position)))
