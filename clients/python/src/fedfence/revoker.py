"""What a Patient and a LinkedPatient share: their stored mandates, and the course of a revocation."""

from abc import ABC, abstractmethod
from contextlib import suppress
from dataclasses import replace

from fedfence.client import Client, Study
from fedfence.consent import ALL_STUDIES, Mandate
from fedfence.consent_state import ConsentState
from fedfence.errors import FedfenceError, InvalidDataError, RejectionError, UnavailableError, check_range
from fedfence.receipt import Receipt
from fedfence.revocations import RevocationRequest
from fedfence.schedule_file import ScheduleFile
from fedfence.state_store import StateStore

# The ledger's final answers to a revocation. Any other reason is that of a server or proxy, and may end.
FINAL_REASONS = ("invalid_argument", "bad_signature", "stale_key_generation", "not_found")


class NotPendingError(Exception):
    """Another call has replaced or finished the revocation. A further attempt could end a later grant."""


class Revoker(ABC):
    def __init__(self, client: Client, store: StateStore, schedule_file: ScheduleFile) -> None:
        self.client, self.store, self.schedule_file = client, store, schedule_file
        # The nonces of the revocations whose own calls are sending them.
        self._active_nonces: set[bytes] = set()
        # A revocation that precedes any session also needs the stored server list and revoked nodes.
        with suppress(AttributeError, KeyError, ValueError):
            client.directory.restore_servers(schedule_file.read_entries()["servers"])

    def get_mandate(self, study_id: int) -> Mandate | None:
        """Return the study's stored mandate, unless a revocation or a later write is known. It may have expired."""
        return next((mandate for mandate in self.list_mandates() if mandate.grant.study_id == study_id), None)

    def list_mandates(self) -> list[Mandate]:
        return self.store.list_mandates()

    def has_pending_revocations(self) -> bool:
        return bool(self.store.load_state().list_revocations())

    def needs_resend(self) -> bool:
        """Return whether a revocation is pending, and its own call has ended or is in another process."""
        return any(request.nonce not in self._active_nonces for request in self.store.load_state().list_revocations())

    def resend_revocations(self, study_id: int | None = None) -> list[Receipt]:
        """Send the pending revocations, of one study or of all. Every session does this too.

        The exception for a rejected one is raised once, after the others are sent.
        """
        state, receipts, errors = self.store.load_state(skips_errors=True), [], []
        try:
            for request in state.list_revocations(study_id):
                try:
                    receipts += self._send_if_pending(request)
                except UnavailableError:
                    raise
                except FedfenceError as error:
                    errors.append(error)
        finally:
            self.store.save_or_warn()
        if errors:
            raise errors[0]
        # An unreadable file may hold another.
        self.store.load_state()
        return receipts

    @abstractmethod
    def _apply_request(self, request: RevocationRequest) -> RevocationRequest:
        """Complete a new request, and make it pending in memory."""

    @abstractmethod
    def _send_request(self, request: RevocationRequest) -> list[Receipt]:
        """Record the ledger's answers in memory. `request` needs no lookup."""

    def _send_if_pending(self, request: RevocationRequest) -> list[Receipt]:
        pending = self.store.load_state(skips_errors=True).list_revocations()
        is_pending = any(other.nonce == request.nonce for other in pending)
        try:
            return self._send_request(self._look_up_study(request)) if is_pending else []
        except NotPendingError:
            return []

    def _send_new_request(self, request: RevocationRequest, _decision_state: ConsentState) -> list[Receipt]:
        return self._send_request(request)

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
        request = RevocationRequest(self.client.cluster_id, study_id, name)
        covered = filter(request.covers_request, state.list_revocations())
        nonces = [nonce for earlier in covered for nonce in earlier.list_nonces()]
        if study_id == ALL_STUDIES and not name:
            nonces += self.store.list_damaged_nonces()
        return replace(request, replaced_nonces=tuple(nonces))

    def _revoke_study(self, study: Study | str | int) -> list[Receipt]:
        decision_state = self.store.load_state(skips_errors=True)
        request = self._build_request(study)
        self._active_nonces.add(request.nonce)
        try:
            request = self._apply_request(request)
            self.store.save_before_sending()
            return self._send_new_request(self._look_up_study(request), decision_state)
        finally:
            self._active_nonces.remove(request.nonce)
            self.store.save_or_warn()

    def _look_up_study(self, request: RevocationRequest) -> RevocationRequest:
        if not request.needs_lookup():
            return request
        try:
            return replace(request, study_id=self.client.get_study(request.study_name).id)
        except RejectionError as error:
            if error.reason in FINAL_REASONS:
                self._record_answer(request)
            raise

    def _record_answer(self, request: RevocationRequest) -> None:
        """End `request` in storage without a lock. Sending it again would end any mandate that was granted since."""
        answer = RevocationRequest(request.cluster_id, request.study_id, request.study_name, is_answer=True)
        self.store.apply_request(replace(answer, replaced_nonces=request.list_nonces(), mandates=request.mandates))
        self.store.apply_update(lambda state: state.remove_revocation(request))
