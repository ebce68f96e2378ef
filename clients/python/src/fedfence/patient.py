"""A patient's grants, revocations and audits."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import datetime, timedelta
from pathlib import Path

from fedfence.audit import Audit, call_as_patient, fetch_audit, fetch_consent_history, fetch_ledger_time
from fedfence.client import Client, Study
from fedfence.codes import encode_recovery_code
from fedfence.consent import ALL_STUDIES, Grant, Revocation, SignedPayload, encode_key_authorization
from fedfence.consent_state import ConsentState
from fedfence.enrollment import enroll_identity
from fedfence.errors import InvalidDataError, RejectionError
from fedfence.files import FilePath
from fedfence.identity import Identity, IdentityFile
from fedfence.keys import PrivateKey
from fedfence.receipt import Receipt, send_write
from fedfence.revocations import RevocationRequest
from fedfence.revoker import FINAL_REASONS, NotPendingError, Revoker
from fedfence.schedule_file import ScheduleFile
from fedfence.spending import SpendingFile
from fedfence.state_store import StateStore

_DEFAULT_LIFETIME_MS = 365 * 24 * 3600 * 1000


class Patient(Revoker):
    """Acts with the keys in an identity file. That and the files beside it hold all of the patient's state.

    It is safe for concurrent use, also beside other processes that use the same file.
    """

    def __init__(self, client: Client, identity_file: FilePath) -> None:
        self.path = Path(identity_file).resolve()
        self._identity = Identity.load_file(self.path, client)
        if self._identity.state.key_generation == 0:
            raise InvalidDataError(f"the ledger has not acknowledged the key in {self.path}: repeat the enrollment")
        self.id = self._identity.patient_id
        self.device_key = self._identity.device_key
        file = IdentityFile(self.path, client, self._identity.patient_key)
        schedule_file = ScheduleFile(self.path, client.cluster_id, self.id, self.device_key.public_key)
        super().__init__(client, StateStore(client, file, self.path, self.id), schedule_file)
        self.spending_file = SpendingFile(self.path, client, self.id, self.device_key, self.store)

    @classmethod
    def enroll_identity(
        cls, client: Client, identity_file: FilePath, *, code: str | None = None, algorithm: str = "ed25519"
    ) -> "Patient":
        """Create keys in a new file and register them. After an error, repeat the call.

        `code` is an enrollment code from the registrar. Without it, `client` needs the registrar's credential.
        """
        enroll_identity(client, Path(identity_file).resolve(), code, algorithm)
        return cls(client, identity_file)

    def find_study_id(self, study: Study | str | int) -> int:
        """Ask the ledger only about a name that the identity file does not know."""
        if isinstance(study, str):
            return self.store.load_state(skips_errors=True).study_ids.get(study) or self.client.get_study(study).id
        return study.id if isinstance(study, Study) else study

    def grant_consent(
        self,
        study: Study,
        *,
        expiry: datetime | timedelta | None = None,
        device_keys: Sequence[bytes] = (),
        override_position: int | None = None,
    ) -> Receipt:
        """Grant a mandate for exactly `study.terms`, to this device and to those of `device_keys`.

        By default it keeps the expiry of the patient's active mandate, and otherwise lasts 365 days.

        If the study has a write that was not in the identity file when the call began, such as a revocation from
        another device, this raises a RejectionError with the reason "grant_conflict". Only if the patient still
        consents, repeat the call with the error's `current_position` as `override_position`.
        """
        decision_state = self.store.load_state(skips_damage=True)
        expiry_ms = self._select_expiry(study, expiry, decision_state)
        terms_hash = study.terms.compute_hash() if study.terms else b""
        keys = tuple(dict.fromkeys([self.device_key.public_key, *device_keys]))

        def sign_and_send(position: int) -> Receipt:
            if self.store.load_state(skips_damage=True).list_revocations(study.id, study.name):
                raise RejectionError("grant_conflict", "the patient revoked the study after this grant began")
            grant = Grant(self._identity.build_header(), study.id, position, study.scope, expiry_ms, keys, terms_hash)
            signed = self._identity.sign_payload(grant.encode_bytes())

            def add_grant(state: ConsentState) -> None:
                state.add_unacknowledged(signed)
                state.study_ids[study.name] = study.id
                if study.terms:
                    state.round_ms_by_terms[study.terms] = study.round_ms

            self.store.apply_update(add_grant)
            self.store.save_changes(self.client.timeout_seconds)
            self._record_grant_columns(study)
            return self._send_grant(signed)

        position = self._send_earlier_revocations(study, decision_state, override_position)
        try:
            return sign_and_send(position)
        except RejectionError as error:
            position = error.current_position
            earlier_grants = decision_state.list_unacknowledged_grants(study.id, position)
            if position and (position == override_position or self._recover_grant_receipt(earlier_grants, position)):
                return sign_and_send(position)
            raise

    def revoke_consent(self, study: Study | str | int) -> Receipt:
        """Stop this device's training at once, and return when the ledger has acknowledged the revocation.

        No version published after the receipt includes the mandate. Earlier versions remain.
        After an UnavailableError, consent may still be in force: call resend_revocations.
        """
        return self._revoke_study(study)[0]

    def revoke_all_consent(self) -> Receipt:
        return self.revoke_consent(ALL_STUDIES)

    def create_recovery_code(self) -> str:
        """Return a new code for the portal or `fedfence patient recover`. Whoever has it can act as the patient."""
        header = self._identity.build_header()
        key = PrivateKey.generate_random("p256")
        send_write(self.client, self._identity.sign_payload(encode_key_authorization(header, key.public_key)))
        return encode_recovery_code(self.id, header.key_generation, key)

    def get_audit(self, *, page_size: int = 0) -> Audit:
        """Return the whole audit, read in pages of `page_size` contributions. 0 selects the ledger's default."""
        return fetch_audit(self.client, self._identity, page_size)

    def fetch_receipt_file(self, position: int) -> str:
        """Return the proof of the patient's grant or revocation at `position`, which `fedfence verify` checks."""
        return str(
            call_as_patient(self.client, self._identity, "ReceiptService/GetReceipt", {"position": position})["receipt"]
        )

    def _record_grant_columns(self, study: Study) -> None:
        """Store the columns of this grant and of the one that it supersedes, which no participant may ever adopt."""
        # An unreadable file stops a participant, not a grant.
        with suppress(InvalidDataError, OSError):
            superseded = self.store.load_state(skips_damage=True).get_mandate(study.id)
            for terms in superseded.terms if superseded else None, study.terms:
                if terms:
                    self.spending_file.record_signed_columns(study.id, terms.columns)

    def _select_expiry(self, study: Study, expiry: datetime | timedelta | None, decision_state: ConsentState) -> int:
        if not isinstance(expiry, datetime | timedelta | None):
            raise InvalidDataError(f"expiry is {expiry!r}, expected a datetime, a timedelta or None")
        # The device's clock may be wrong.
        now_ms = fetch_ledger_time(self.client, self._identity)
        if expiry is None:
            return self._fetch_default_expiry(study, now_ms + _DEFAULT_LIFETIME_MS, decision_state)
        if isinstance(expiry, timedelta):
            expiry_ms = now_ms + int(1000 * expiry.total_seconds())
        else:
            expiry_ms = int(1000 * expiry.timestamp())
        if expiry_ms <= now_ms:
            raise InvalidDataError(f"expiry is {expiry}, expected a time in the future")
        return expiry_ms

    def _fetch_default_expiry(self, study: Study, fallback_ms: int, decision_state: ConsentState) -> int:
        """Return that of the active mandate, or `fallback_ms`. If a pending revocation will end it, the earlier."""
        history = fetch_consent_history(self.client, self._identity)
        expiries = (item.expiry_ms for item in history.mandates if item.study_id == study.id and item.state == "active")
        expiry_ms, answered_nonces = next(expiries, fallback_ms), {item.nonce for item in history.revocations}
        pending = decision_state.list_revocations(study.id, study.name)
        return expiry_ms if all(item.nonce in answered_nonces for item in pending) else min(expiry_ms, fallback_ms)

    def _send_earlier_revocations(
        self, study: Study, decision_state: ConsentState, override_position: int | None
    ) -> int:
        """Send those that would end the new mandate, and return the position that the grant must name.

        An earlier revocation can commit after a later one, from any device, and the ledger compares only the last
        position. So the audit must show no other in between.
        """
        known_position = decision_state.get_position(study.id)
        if not (requests := decision_state.list_revocations(study.id, study.name)):
            return known_position
        try:
            # A replica of an earlier release lists no nonces.
            positions = {receipt.position for request in requests for receipt in self._send_if_pending(request)}
        finally:
            self.store.save_or_warn()
        nonces = {nonce for request in requests for nonce in request.list_nonces()}
        history = fetch_consent_history(self.client, self._identity).revocations
        listed = [item for item in history if item.study_id in (study.id, ALL_STUDIES)]
        positions |= {item.position for item in listed if item.nonce in nonces}
        others = [item for item in listed if item.position > known_position and item.position not in positions]
        other = max(others, key=lambda item: item.position, default=None)
        if other and other.position != override_position and other.kind != "restore":
            # The ledger reports the conflict.
            return known_position
        return max([known_position, *positions])

    def _send_grant(self, signed: SignedPayload) -> Receipt:
        try:
            receipt = send_write(self.client, signed)
        except RejectionError:
            self.store.apply_update(lambda state: state.remove_unacknowledged(signed))
            self.store.save_or_warn()
            raise
        self.store.apply_update(lambda state: state.record_grant(signed, receipt.position, receipt.mandate_index or 0))
        self.store.save_changes(self.client.timeout_seconds)
        return receipt

    def _recover_grant_receipt(self, earlier_grants: list[SignedPayload], position: int) -> bool:
        """Return whether the write at `position` is one of `earlier_grants`, whose receipt was lost.

        A grant that names an outdated position cannot commit now, so resending it only retrieves its receipt.
        """
        for signed in earlier_grants:
            with suppress(RejectionError):
                if self._send_grant(signed).position == position:
                    return True
        return False

    def _apply_request(self, request: RevocationRequest) -> RevocationRequest:
        self.store.apply_request(request)
        if not request.needs_lookup():
            self._sign_request(request)
        return request

    def _sign_request(self, request: RevocationRequest) -> SignedPayload:
        """Also add the write to the state in memory, because earlier releases read only that from a shared file."""
        header = replace(self._identity.build_header(), nonce=request.nonce)
        signed = self._identity.sign_payload(Revocation(header, request.study_id).encode_bytes())

        def add_write(state: ConsentState) -> None:
            if request.nonce in state.requests:
                state.add_unacknowledged(signed)

        self.store.apply_update(add_write)
        return signed

    def _send_new_request(self, request: RevocationRequest, decision_state: ConsentState) -> list[Receipt]:
        """Return the receipt of `request`, or of a revocation that replaced it. `decision_state` precedes `request`."""
        with suppress(NotPendingError):
            return self._send_request(request)
        if later := self.store.load_pending_request(request):
            return self._send_new_request(self._look_up_study(later), decision_state)
        end_position = self.store.load_state(skips_errors=True).get_position(request.study_id)
        positions = range(decision_state.get_position(request.study_id) + 1, end_position + 1)
        if positions and (receipt := self._fetch_covering_receipt(request, positions)):
            return [receipt]
        # No receipt was recorded, so the request was rejected or its file was lost.
        return self._send_request(request, requires_pending=False)

    def _fetch_covering_receipt(self, request: RevocationRequest, positions: range) -> Receipt | None:
        """Return the receipt of `request`, or else of the last revocation that covers it, within `positions`."""
        history = fetch_consent_history(self.client, self._identity)
        study_ids = request.study_id, ALL_STUDIES
        covering = [item for item in history.revocations if item.study_id in study_ids and item.position in positions]
        if not covering:
            return None
        listed = max(covering, key=lambda item: (item.nonce == request.nonce, item.position))
        ended_count = sum(mandate.end_position == listed.position for mandate in history.mandates)
        return Receipt(listed.position, listed.time_ms, None, ended_count)

    def _send_request(self, request: RevocationRequest, *, requires_pending: bool = True) -> list[Receipt]:
        def check_pending() -> None:
            pending = self.store.load_pending_request(request)
            if not pending or pending.nonce != request.nonce:
                raise NotPendingError

        def record_receipt(state: ConsentState) -> None:
            state.record_revocation(request.study_id, receipt.position)
            state.remove_revocation(request)

        try:
            receipt = send_write(self.client, self._sign_request(request), check_pending if requires_pending else None)
        except RejectionError as error:
            if error.reason in FINAL_REASONS:
                # Training stays stopped for these.
                mandates = self.store.load_state(skips_errors=True).list_revoked_mandates(request.study_id)
                self._record_answer(replace(request, mandates=mandates))
            raise
        self.store.apply_update(record_receipt)
        return [receipt]
