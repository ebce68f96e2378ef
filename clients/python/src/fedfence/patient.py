"""A patient's grants, revocations and audits."""

import logging
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta
from pathlib import Path

from fedfence.audit import Audit, call_as_patient, fetch_audit, fetch_ledger_time
from fedfence.client import Client, Study
from fedfence.codes import encode_recovery_code
from fedfence.consent import ALL_STUDIES, Grant, Mandate, Revocation, SignedPayload, encode_key_authorization
from fedfence.enrollment import enroll_identity
from fedfence.errors import InvalidDataError, RejectionError
from fedfence.files import FilePath, lock_file
from fedfence.identity import Identity
from fedfence.keys import PrivateKey
from fedfence.receipt import Receipt, send_write
from fedfence.schedule_file import ScheduleFile
from fedfence.spending import SpendingFile

# A stuck process that holds the identity file's lock delays a revocation by this much.
_REVOCATION_LOCK_TIMEOUT_SECONDS = 1.0
_DEFAULT_LIFETIME_MS = 365 * 24 * 3600 * 1000

_logger = logging.getLogger("fedfence")


class Patient:
    """Acts with the keys in an identity file, which holds all of the patient's state.

    It is safe for concurrent use, also beside other processes that use the same file.
    """

    def __init__(self, client: Client, identity_file: FilePath) -> None:
        self.client = client
        self.path = Path(identity_file).resolve()
        self._identity = Identity.load_file(self.path, client)
        if self._identity.state.key_generation == 0:
            raise InvalidDataError(f"the ledger has not acknowledged the key in {self.path}: repeat the enrollment")
        self.id = self._identity.patient_id
        self.device_key = self._identity.device_key
        self.spending_file = SpendingFile(self.path, client, self.id, self.device_key)
        self.schedule_file = ScheduleFile(self.path, client.cluster_id, self.id, self.device_key.public_key)
        # Revocations that are not in the file yet. They stop training even if the file cannot be written.
        self._pending_revocations: list[SignedPayload] = []
        self._mutex = threading.Lock()
        # The content of the identity file, its verified mandates, and whether it has a pending revocation.
        self._cache: tuple[bytes | None, list[Mandate], bool] = None, [], False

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
            return self._identity.study_ids.get(study) or self.client.get_study(study).id
        return study.id if isinstance(study, Study) else study

    def get_mandate(self, study_id: int) -> Mandate | None:
        """Return the study's mandate, unless the file has a revocation or a later write. It may have expired."""
        return next((mandate for mandate in self.list_mandates() if mandate.grant.study_id == study_id), None)

    def list_mandates(self) -> list[Mandate]:
        return list(self._read_consent()[0])

    def has_pending_revocations(self) -> bool:
        return self._read_consent()[1]

    def _read_consent(self) -> tuple[list[Mandate], bool]:
        # A waiting Participant polls this. A modification time is too coarse to reveal every revocation.
        has_unsaved_revocation, content = bool(self._pending_revocations), self.path.read_bytes()
        cached_content, mandates, is_revoking = self._cache
        if content != cached_content or has_unsaved_revocation:
            state = self._load_identity().state
            mandates, is_revoking = state.list_mandates(), bool(state.list_unacknowledged_revocations())
            if self.path.read_bytes() == content:
                self._cache = content, mandates, is_revoking
        return mandates, is_revoking

    def grant_consent(
        self,
        study: Study,
        *,
        expiry: datetime | timedelta | None = None,
        device_keys: Sequence[bytes] = (),
        override_position: int | None = None,
    ) -> Receipt:
        """Grant a mandate for exactly `study.terms`, to this device and to those of `device_keys`.

        By default it keeps the expiry of an active mandate, and otherwise lasts 365 days.

        If a write that is not in the identity file has affected the study, such as a revocation from another device,
        this raises a RejectionError with the reason "grant_conflict". Only if the patient still consents, repeat the
        call with the error's `current_position` as `override_position`.
        """
        # The device's clock may be wrong.
        now_ms = fetch_ledger_time(self.client, self._identity)
        if isinstance(expiry, timedelta):
            expiry_ms = now_ms + int(1000 * expiry.total_seconds())
        elif isinstance(expiry, datetime):
            expiry_ms = int(1000 * expiry.timestamp())
        else:
            earlier = self.get_mandate(study.id)
            expiry_ms = (
                earlier.grant.expiry_ms
                if earlier and earlier.grant.expiry_ms > now_ms
                else now_ms + _DEFAULT_LIFETIME_MS
            )
        if expiry_ms <= now_ms:
            raise InvalidDataError(f"expiry is {expiry}, expected a time in the future")
        terms_hash = study.terms.compute_hash() if study.terms else b""
        keys = tuple(dict.fromkeys([self.device_key.public_key, *device_keys]))

        def sign_and_send(minimum_position: int) -> Receipt:
            with self._update_identity(self.client.timeout_seconds) as identity:
                position = max(identity.state.get_position(study.id), minimum_position)
                grant = Grant(identity.build_header(), study.id, position, study.scope, expiry_ms, keys, terms_hash)
                signed = identity.sign_payload(grant.encode_bytes())
                identity.state.unacknowledged.append(signed)
                identity.study_ids[study.name] = study.id
                if study.terms:
                    identity.state.round_ms_by_terms[study.terms] = study.round_ms
            return self._send_grant(signed)

        # A delayed revocation would end the new mandate.
        self.resend_revocations(study.id)
        try:
            return sign_and_send(0)
        except RejectionError as error:
            position = error.current_position
            if error.reason == "grant_conflict" and (
                position == override_position or self._recover_grant_receipt(study.id, position)
            ):
                return sign_and_send(position)
            raise

    def revoke_consent(self, study: Study | str | int) -> Receipt:
        """Stop this device's training at once, and return when the ledger has acknowledged the revocation.

        No version published after the receipt includes the mandate. Earlier versions remain.
        After an UnavailableError, consent may still be in force: call resend_revocations.
        """
        revocation = Revocation(self._identity.build_header(), self.find_study_id(study))
        signed = self._identity.sign_payload(revocation.encode_bytes())
        with self._mutex:
            self._pending_revocations.append(signed)
        self._save_revocation(signed, None)
        return self._send_revocation(signed)

    def revoke_all_consent(self) -> Receipt:
        return self.revoke_consent(ALL_STUDIES)

    def resend_revocations(self, study_id: int | None = None) -> list[Receipt]:
        """Send the revocations that have no receipt, of one study or of all. Every session does this too."""
        writes = self._load_identity().state.list_unacknowledged_revocations(study_id)
        return [self._send_revocation(signed) for signed in writes]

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

    def _load_identity(self) -> Identity:
        with self._mutex:
            identity = Identity.load_file(self.path, self.client)
            if identity.patient_key.public_key != self._identity.patient_key.public_key:
                raise InvalidDataError(f"{self.path} now holds the keys of another identity")
            identity.state.remove_unacknowledged(*self._pending_revocations)
            identity.state.unacknowledged += self._pending_revocations
            self._identity = identity
            return identity

    @contextmanager
    def _update_identity(self, lock_timeout_seconds: float) -> Iterator[Identity]:
        with lock_file(self.path, lock_timeout_seconds):
            identity = self._load_identity()
            yield identity
            identity.save_file(self.path)

    def _send_grant(self, signed: SignedPayload) -> Receipt:
        try:
            receipt = send_write(self.client, signed)
        except RejectionError:
            # A rejected grant that remains in the file is harmless, so the rejection matters more.
            with suppress(OSError), self._update_identity(self.client.timeout_seconds) as identity:
                identity.state.remove_unacknowledged(signed)
            raise
        with self._update_identity(self.client.timeout_seconds) as identity:
            identity.state.record_receipt(signed, receipt.position, receipt.mandate_index or 0)
        return receipt

    def _recover_grant_receipt(self, study_id: int, position: int) -> bool:
        """Return whether the write at `position` is the patient's own grant whose receipt was lost.

        A grant that names an outdated position cannot commit now, so resending it only retrieves its receipt.
        """
        for signed in self._load_identity().state.list_unacknowledged_grants(study_id, position):
            with suppress(RejectionError):
                if self._send_grant(signed).position == position:
                    return True
        return False

    def _send_revocation(self, signed: SignedPayload) -> Receipt:
        receipt = send_write(self.client, signed)
        self._save_revocation(signed, receipt)
        return receipt

    def _save_revocation(self, signed: SignedPayload, receipt: Receipt | None) -> None:
        """Save the pending revocations, and `receipt` if set. A storage failure must not prevent a revocation."""
        try:
            with self._update_identity(_REVOCATION_LOCK_TIMEOUT_SECONDS) as identity:
                if receipt is not None:
                    identity.state.record_receipt(signed, receipt.position, 0)
        except (OSError, InvalidDataError) as error:
            _logger.warning("identity file was not updated: %s", error)
            return
        with self._mutex, suppress(ValueError):
            self._pending_revocations.remove(signed)
