"""A patient's grants, revocations and audits."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path

from fedfence.audit import (
    Audit,
    call_as_patient,
    fetch_audit,
    fetch_consent_history,
    fetch_ledger_time,
    fetch_validity,
    send_until_unexpired,
)
from fedfence.client import Client, Study
from fedfence.codes import encode_recovery_code
from fedfence.consent import (
    ALL_STUDIES,
    STUDY_NAME_PATTERN,
    Grant,
    Header,
    Revocation,
    SignedPayload,
    Validity,
    check_device_key,
    encode_device_link,
    encode_device_removal,
    encode_key_authorization,
    encode_named_revocation,
)
from fedfence.consent_state import ConsentState
from fedfence.cosigning import Cosigning, check_cosigning
from fedfence.enrollment import enroll_identity
from fedfence.errors import InvalidDataError, RejectionError
from fedfence.files import FilePath
from fedfence.identity import Identity, IdentityFile
from fedfence.keys import PrivateKey
from fedfence.receipt import Receipt, send_write
from fedfence.revocations import RevocationRequest
from fedfence.revoker import DeferredRemovalError, Revoker, select_error
from fedfence.schedule_file import ScheduleFile
from fedfence.spending import SpendingFile
from fedfence.state_store import StateStore

_DEFAULT_LIFETIME_MS = 365 * 24 * 3600 * 1000
# The answers of a ledger below cluster version 4. A replica of an earlier release reports an unknown domain tag.
_FORMAT_REASONS = ("cluster_version", "invalid_argument")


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
        super().__init__(client, self.path, StateStore(client, file, self.path, self.id), schedule_file)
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
        It first sends the outbox, so that no earlier revocation can end the new mandate.

        If the study has a write that was not in the identity file when the call began, such as a revocation from
        another device, this raises a RejectionError with the reason "grant_conflict". Only if the patient still
        consents, repeat the call with the error's `current_position` as `override_position`.
        """
        cluster_id, decision_state = self.client.cluster_id, self.store.load_state(skips_damage=True)
        expiry_ms = self._select_expiry(study, expiry, decision_state)
        terms_hash = study.terms.compute_hash() if study.terms else b""
        keys = tuple(dict.fromkeys([self.device_key.public_key, *device_keys]))

        def sign_and_send(position: int, validity: Validity | None) -> Receipt:
            if self.store.load_state(skips_damage=True).list_revocations(study.id, study.name):
                raise RejectionError("grant_conflict", "the patient revoked the study after this grant began")
            if not self.client.keeps_mandates_of(cluster_id):
                raise RejectionError(
                    "grant_conflict", "the ledger was restored after this grant began: read the study again"
                )
            if any(removal.device_key in keys for removal in self._list_deferred_removals()):
                raise RejectionError("device_removed", "the patient has removed a device that the grant names")
            header = self._identity.build_header(self.client).mark_nonce(validity)
            grant = Grant(header, study.id, position, study.scope, expiry_ms, keys, terms_hash, validity)
            signed = self._identity.sign_payload(grant.encode_bytes(), replace(grant, validity=None).encode_bytes())

            def add_grant(state: ConsentState) -> None:
                state.add_unacknowledged(signed)
                state.study_ids[study.name] = study.id
                if study.terms:
                    state.round_ms_by_terms[study.terms] = study.round_ms

            self.store.apply_update(add_grant)
            self.store.save_changes(self.client.timeout_seconds)
            return self._send_grant(signed)

        self._empty_outbox()
        validity = fetch_validity(self.client, self._identity)
        position = self._fetch_previous_position(study, decision_state, override_position)
        try:
            return send_until_unexpired(validity, partial(sign_and_send, position))
        except RejectionError as error:
            position = error.current_position
            earlier_grants = decision_state.list_unacknowledged_grants(study.id, position)
            if position and (position == override_position or self._recover_grant_receipt(earlier_grants, position)):
                return send_until_unexpired(validity, partial(sign_and_send, position))
            raise

    def revoke_consent(self, study: Study | str | int) -> Receipt:
        """Stop this device's training at once, and return when the ledger has acknowledged the revocation.

        No version published after the receipt includes the mandate. Earlier versions remain.
        After an UnavailableError, consent may still be in force: call resend_revocations.
        """
        return self._append_request(self._build_request(study))[0]

    def revoke_all_consent(self) -> Receipt:
        return self.revoke_consent(ALL_STUDIES)

    def link_device(self, device_key: bytes) -> Receipt:
        """Add the device to the audit's `devices`, from which the portal offers it. A grant needs no link."""
        check_device_key(device_key)
        if not (validity := fetch_validity(self.client, self._identity)):
            raise RejectionError("cluster_version", "linking a device needs cluster version 4")
        header = self._identity.build_header(self.client)
        return send_until_unexpired(
            validity, lambda current: self._send_payload(encode_device_link(header, current, device_key))
        )

    def remove_device(self, device_key: bytes) -> Receipt:
        """End every mandate that names the device. No later grant can name its key. It is stored like a revocation.

        Below cluster version 4 it revokes those mandates' studies, and raises a RejectionError with the reason
        "cluster_version". The first grant or revocation at that version then makes the removal permanent.
        """
        check_device_key(device_key)
        return self._append_request(RevocationRequest(self.client.cluster_id, device_key=device_key))[0]

    def create_recovery_code(self) -> str:
        """Return a new code for the portal or `fedfence patient recover`. Whoever has it can act as the patient."""
        validity, key = fetch_validity(self.client, self._identity), PrivateKey.generate_random("p256")
        header = self._identity.build_header(self.client).mark_nonce(validity)
        encode_payload = partial(encode_key_authorization, header, key.public_key)
        send_until_unexpired(
            validity, lambda current: self._send_payload(encode_payload(current), encode_payload(None))
        )
        return encode_recovery_code(self.id, header.key_generation, key)

    def get_audit(self, *, page_size: int = 0) -> Audit:
        """Return the whole audit, read in pages of `page_size` contributions. 0 selects the ledger's default."""
        return fetch_audit(self.client, self._identity, page_size)

    def fetch_receipt_file(self, position: int) -> str:
        """Return the proof of the patient's grant or revocation at `position`, which `fedfence verify` checks."""
        return str(
            call_as_patient(self.client, self._identity, "ReceiptService/GetReceipt", {"position": position})["receipt"]
        )

    def fetch_cosigning(self, position: int) -> Cosigning | None:
        """Verify the witness's cosignatures in the receipt of the write at `position`. Return None without a witness.

        Show a revocation as unconfirmed until `is_cosigned` is true, which usually takes less than a second.
        """
        receipt_file, witness = self.fetch_receipt_file(position), self.client.get_witness()
        if witness is None:
            return None
        return check_cosigning(receipt_file, witness, self.client.list_cluster_ids(), self.id, position)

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

    def _empty_outbox(self) -> None:
        """Return once the current cluster has answered every request. A final rejection is an answer."""
        requests = self.store.load_state(skips_damage=True).list_unsent_requests() + self._list_deferred_removals()
        while requests:
            _, errors = self._send_requests(requests)
            if (requests := self.store.load_state(skips_damage=True).list_unsent_requests()) and errors:
                raise select_error(errors)

    def _fetch_previous_position(
        self, study: Study, decision_state: ConsentState, override_position: int | None
    ) -> int:
        """Return the position that the grant must name: that of the last write which preceded the patient's decision.

        An earlier revocation can commit after a later one, from any device, and the ledger compares only the last
        position. So the audit must show no other in between.
        """
        decision_state.study_ids[study.name] = study.id
        decision_state.apply_answers()
        known_position = decision_state.get_position(study.id)
        requests = self.store.load_state(skips_damage=True).requests
        answers = [request.answer for nonce, request in requests.items() if nonce in decision_state.requests]
        own_positions = {answer.position for answer in answers if answer and answer.position > known_position}
        if not own_positions and not self.client.previous_cluster_ids:
            return known_position
        history = fetch_consent_history(self.client, self._identity).revocations
        restore_position = max((item.position for item in history if item.kind == "restore"), default=0)
        # The first grant after a restore names position 0.
        known_position = known_position if known_position > restore_position else 0
        later = [item for item in history if item.position > restore_position]
        listed = {item.position for item in later if item.study_id in (study.id, ALL_STUDIES)}
        if max([known_position, *listed - own_positions]) not in (known_position, override_position):
            # The ledger reports the conflict.
            return known_position
        return max([known_position, *listed & own_positions])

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

    def _send_payload(self, payload: bytes, earlier_payload: bytes = b"") -> Receipt:
        return send_write(self.client, self._identity.sign_payload(payload, earlier_payload))

    def _complete_request(self, request: RevocationRequest) -> RevocationRequest:
        return replace(request, key_generation=self._identity.state.key_generation)

    def _commit_request(self, request: RevocationRequest) -> list[Receipt]:
        receipt = self._send_encodings(request)

        def record_receipt(state: ConsentState) -> None:
            for study_id in receipt.ended_study_ids:
                state.record_revocation(study_id, receipt.position)

        self._record_success(request, receipt.position)
        self.store.apply_update(record_receipt)
        return [receipt]

    def _send_encodings(self, request: RevocationRequest) -> Receipt:
        """Use format 1 without a study name, or below cluster version 4. The ledger takes both for one write."""
        key_generation = request.key_generation or self._identity.state.key_generation
        header = Header(self.client.list_cluster_ids()[0], self.id, key_generation, request.nonce)
        if request.device_key:
            return self._send_removal(header, request.device_key)
        if request.is_for_all_studies() or STUDY_NAME_PATTERN.fullmatch(request.study_name):
            try:
                return self._send_payload(encode_named_revocation(header, request.study_name))
            except RejectionError as error:
                if error.reason not in _FORMAT_REASONS:
                    raise
        revocation = Revocation(replace(header, cluster_id=request.cluster_id), self._look_up_study(request).study_id)
        return self._send_payload(revocation.encode_bytes())

    def _send_removal(self, header: Header, device_key: bytes) -> Receipt:
        """If the ledger has no such write yet, revoke each study whose active mandate names the device."""
        try:
            return self._send_payload(encode_device_removal(header, device_key))
        except RejectionError as error:
            if error.reason not in _FORMAT_REASONS:
                raise
        revocations = [
            self._complete_request(RevocationRequest(self.client.cluster_id, mandate.study_id, mandate.study_name))
            for mandate in fetch_consent_history(self.client, self._identity).mandates
            if mandate.state == "active" and device_key in mandate.device_keys
        ]
        for request in revocations:
            self.store.apply_request(request)
        self.store.save_before_sending()
        if errors := self._send_requests(revocations)[1]:
            raise select_error(errors)
        raise DeferredRemovalError(
            "cluster_version",
            f"no active mandate names the device ({len(revocations)} ended now), "
            "and the next grant or revocation at cluster version 4 makes its removal permanent",
        )
