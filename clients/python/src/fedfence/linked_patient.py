"""A device whose patient signs elsewhere, such as in the portal."""

import math
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from fedfence.client import Client, Study
from fedfence.codes import format_device_key, format_pairing_code, parse_pairing_code
from fedfence.consent import ALL_STUDIES, Grant, Header, Mandate, SignedPayload, encode_device_revocation
from fedfence.consent_state import ConsentState, StudyConsent
from fedfence.encoding import JsonObject, decode_base64, get_integer
from fedfence.errors import (
    FedfenceError,
    InvalidDataError,
    NoMandateError,
    RejectionError,
    UnavailableError,
    report_malformed,
)
from fedfence.files import FORMAT_VERSION, FilePath, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey, compute_fingerprint, verify_signature
from fedfence.mandates_file import MandatesFile
from fedfence.receipt import Receipt, send_write
from fedfence.revocations import Answer, RevocationDirectory, RevocationRequest, RevokedMandate
from fedfence.revoker import DeviceKeyReplacedError, Revoker
from fedfence.schedule_file import ScheduleFile
from fedfence.spending import SpendingFile, list_device_mandates
from fedfence.state_store import StateStore
from fedfence.terms import Terms

_VERSION_KEY = "device_format_version"
_LOCK_TIMEOUT_SECONDS = 10.0


def prepare_device_file(device_file: FilePath, *, pairing_code: str | None = None, algorithm: str = "ed25519") -> str:
    """Create the file unless it exists, and store `pairing_code` if set. Return the device key for the portal."""
    path = Path(device_file).resolve()
    pairing = {} if pairing_code is None else {"pairing_code": "01" + b"".join(parse_pairing_code(pairing_code)).hex()}
    with lock_file(path, _LOCK_TIMEOUT_SECONDS), report_malformed(f"device file {path}"):
        if path.exists():
            content = read_json_file(path, _VERSION_KEY)
        else:
            content = {_VERSION_KEY: FORMAT_VERSION, "device_key": PrivateKey.generate_random(algorithm).format_text()}
        key = PrivateKey.parse_text(content["device_key"])
        if pairing and "pairing_code" in content:
            previous_id, new_id = (parse_pairing_code(item["pairing_code"])[0] for item in (content, pairing))
            if previous_id != new_id:
                _check_unlinking(path, previous_id)
        write_json_file(path, content | pairing)
    return format_device_key(key.public_key)


def _check_unlinking(path: Path, patient_id: bytes) -> None:
    directory = RevocationDirectory(path, patient_id)
    requests, damaged_nonces = directory.list_requests()
    if ConsentState(requests={request.nonce: request for request in requests}).list_revocations():
        raise FedfenceError(f"the previous patient has a pending revocation in {path}.revocations: send it first")
    directory.report_damage(damaged_nonces)


def _is_intact(write: SignedPayload) -> bool:
    return verify_signature(write.signer_key, write.payload, write.signature)


class _UnlinkedUnavailableError(NoMandateError, UnavailableError):
    """The revocation of the device's previous patient is still pending."""


class LinkedPatient(Revoker):
    """The mandates that name a linked device. It cannot grant or audit. It is safe for concurrent use."""

    def __init__(self, client: Client, device_file: FilePath) -> None:
        """Ask the ledger only if the device has never stored its mandates."""
        self.path = Path(device_file).resolve()
        with report_malformed(f"device file {device_file}"):
            content = read_json_file(self.path, _VERSION_KEY)
            self._device_key_text = content["device_key"]
            self.device_key = PrivateKey.parse_text(content["device_key"])
            self.id, self._key_fingerprint = pairing = parse_pairing_code(content["pairing_code"])
        # The start of the latest sync_mandates, on the monotonic clock.
        self.sync_time = -math.inf
        fingerprint = compute_fingerprint(self.device_key.public_key).hex()
        self.mandates_file = MandatesFile(self.path, client, f"{format_pairing_code(*pairing)}/{fingerprint}")
        schedule_file = ScheduleFile(self.path, client.cluster_id, *pairing, self.device_key.public_key)
        super().__init__(client, self.path, StateStore(client, self.mandates_file, self.path, self.id), schedule_file)
        self.spending_file = SpendingFile(self.path, client, self.id, self.device_key, self.store)
        # Keeps an older list from replacing a newer one.
        self._mutex = threading.Lock()
        if not self.mandates_file.has_state():
            # A device without stored mandates must still be able to revoke offline.
            with suppress(UnavailableError):
                self.sync_mandates()

    def find_pairing_error(self) -> NoMandateError | None:
        """Return an error if the device file is unreadable, or no longer has this patient and this device key."""
        try:
            with report_malformed(f"device file {self.path}"):
                content = read_json_file(self.path, _VERSION_KEY)
                has_same_key = content["device_key"] == self._device_key_text
                if has_same_key and parse_pairing_code(content["pairing_code"])[0] == self.id:
                    return None
            cause = f"{self.path} has another pairing_code or device_key"
        except (OSError, InvalidDataError) as error:
            cause = str(error)
        return NoMandateError(f"device is no longer linked to this patient: {cause}")

    def list_mandates(self) -> list[Mandate]:
        """Return none while find_pairing_error returns an error. The stored mandates remain, for revocations."""
        return [] if self.find_pairing_error() else super().list_mandates()

    def find_study_id(self, study: Study | str | int) -> int:
        """Ask the ledger only about a name that the device has not looked up before."""
        if not isinstance(study, str):
            return study.id if isinstance(study, Study) else study
        if known_id := self.store.load_state(skips_errors=True).study_ids.get(study):
            return known_id
        if not isinstance(study_id := self.schedule_file.read_entries().get(key := f"study_id/{study}"), int):
            study_id = self.client.get_study(study).id
            self.schedule_file.update_entries({key: study_id})
        return study_id

    def revoke_mandates(self, study: Study | str | int = ALL_STUDIES) -> list[Receipt]:
        """End the mandates that name this device, for one study or for all. Training stops before anything is sent.

        Each mandate ends for all of its devices, and only the patient can grant it again.
        After an UnavailableError, some mandates may be in force until a later call or session finishes the work.
        After a NoMandateError, the call has affected no mandate of the patient that the device file now names.
        An error can be of both classes.
        """
        try:
            receipts = self._append_request(self._build_request(study))
        except FedfenceError as error:
            if pairing_error := self._find_relinking_error():
                error_type = _UnlinkedUnavailableError if isinstance(error, UnavailableError) else NoMandateError
                raise error_type(f"{error}; {pairing_error}") from error
            raise
        if pairing_error := self._find_relinking_error():
            raise pairing_error
        return receipts

    def _find_relinking_error(self) -> NoMandateError | None:
        # A deleted device file names no other patient.
        error = self.find_pairing_error()
        return error if error and self.path.exists() else None

    def _complete_request(self, request: RevocationRequest) -> RevocationRequest:
        fingerprint = compute_fingerprint(self.device_key.public_key)
        return self._add_stored_mandates(replace(request, signer_fingerprint=fingerprint))

    def _is_rejection_final(self, request: RevocationRequest, error: RejectionError) -> bool:
        """Only that of the lookup is. After any other, the ledger may still list a mandate."""
        return (
            error.reason in ("not_found", "invalid_argument")
            and request.bind_cluster(self.client.cluster_id).needs_lookup()
        )

    def _commit_request(self, request: RevocationRequest) -> list[Receipt]:
        """Also end the mandates that only the ledger lists, except those granted after a receipt of the request."""
        request = self._look_up_study(request)
        receipts, errors, unsent, unknown_mandates = [], [], request.mandates, []
        while True:
            request, writes = self._sign_revocations(request, unsent)
            for mandate, write in zip(unsent, writes, strict=True):
                try:
                    receipts.append(self._send_revocation(write, mandate))
                except RejectionError as error:
                    # Usually the mandate has ended. The next list has the one that superseded it, if any.
                    errors.append(error)
                    if error.reason == "bad_signature":
                        unknown_mandates.append(mandate)
            position_limit = min((receipt.position for receipt in receipts), default=math.inf)
            # A revocation needs no trust in the list, so an outdated pairing does not prevent it.
            listed_state = self._fetch_mandates()[0]
            listed = [
                mandate
                for mandate in listed_state.list_revoked_mandates(request.study_id)
                if not request.answer or self._has_ended_mandate(request, listed_state, mandate.study)
            ]
            if request.cluster_id != self.client.cluster_id:
                return receipts + self._commit_request(request.bind_cluster(self.client.cluster_id))
            if not (active := [mandate for mandate in listed if mandate.position < position_limit]):
                break
            if not self.store.load_state(skips_errors=True).requests.get(request.nonce, request).needs_sending():
                # Another call has finished it, and the list may have a mandate that the patient granted after that.
                return receipts
            if not (unsent := tuple(mandate for mandate in active if mandate not in request.mandates)):
                raise errors[-1] if errors else InvalidDataError("ledger still lists a mandate that it has revoked")
            self.store.apply_request(request := replace(request, mandates=request.mandates + unsent))
        # The ledger has no such grant of this key. A restore may have lost it, and a later grant may get its position.
        request = replace(request, mandates=tuple(item for item in request.mandates if item not in unknown_mandates))
        if not request.answer and request.mandates:
            last_position = max(mandate.position for mandate in request.mandates)
            request = replace(request, last_ended_grant=Answer(request.cluster_id, last_position))
        self._record_success(replace(request, signed_writes=()), 0)
        # A study has one active mandate, so a receipt completes its revocation under any key.
        is_confirmed = request.answer or (receipts and not request.is_for_all_studies())
        if not is_confirmed and self._has_replaced_signer(request, errors):
            raise DeviceKeyReplacedError(request)
        return receipts

    def _has_replaced_signer(self, request: RevocationRequest, rejections: list[RejectionError]) -> bool:
        """The rejections of the request's writes are the only evidence for a request of an earlier release."""
        if not request.signer_fingerprint:
            return any(error.reason == "bad_signature" for error in rejections)
        return request.signer_fingerprint != compute_fingerprint(self.device_key.public_key)

    def _has_ended_mandate(self, request: RevocationRequest, listed: ConsentState, study_id: int) -> bool:
        known, name = listed.studies[study_id], listed.find_study_name(study_id)
        grant, cluster_ids = known.grant and known.grant.parse_write(), self.client.list_cluster_ids()
        return isinstance(grant, Grant) and request.has_ended_grant(grant, known.position, name, cluster_ids)

    def _sign_revocations(
        self, request: RevocationRequest, mandates: tuple[RevokedMandate, ...]
    ) -> tuple[RevocationRequest, list[SignedPayload]]:
        """Return `request` with a write for each of `mandates`, and those writes. It takes its intact ones."""
        stored, writes = {write.payload: write for write in request.signed_writes if _is_intact(write)}, []
        for mandate in mandates:
            header = Header(self.client.cluster_id, self.id, mandate.key_generation, request.nonce)
            if (payload := encode_device_revocation(header, mandate.study, mandate.position)) not in stored:
                stored[payload] = SignedPayload.sign_payload(payload, self.device_key, is_patient_key=False)
            writes.append(stored[payload])
        if tuple(stored.values()) != request.signed_writes and not request.answer:
            self.store.apply_request(request := replace(request, signed_writes=tuple(stored.values())))
        return request, writes

    def _send_revocation(self, write: SignedPayload, mandate: RevokedMandate) -> Receipt:
        receipt = send_write(self.client, write)
        self.store.apply_update(lambda state: state.record_revocation(mandate.study, receipt.position))
        return receipt

    def sync_mandates(self, **limits: Any) -> list[Mandate]:
        """Fetch and store the active mandates that name this device, after checking each against the paired key.

        Sessions do this when needed, so call it only when the patient asks. `limits` are those of Client.call_ledger.
        """
        _, error = self._fetch_mandates(**limits)
        self.store.save_or_warn()
        if error:
            raise error
        if pairing_error := self.find_pairing_error():
            raise pairing_error
        return self.list_mandates()

    def _fetch_mandates(self, **limits: Any) -> tuple[ConsentState, InvalidDataError | None]:
        """Adopt the ledger's list in memory. Return it unverified, with the suspended mandates, and any error."""
        verified = ConsentState()

        def replace_mandates(state: ConsentState) -> None:
            previous = state.studies
            state.studies, state.round_ms_by_terms = dict(verified.studies), dict(verified.round_ms_by_terms)
            state.study_ids |= verified.study_ids
            for study_id, known in previous.items():
                # The receipt of a revocation may have overtaken the list.
                if known.grant is None:
                    state.advance_study(study_id, known)

        with self._mutex:
            self.sync_time = time.monotonic()
            stored_terms = self.store.load_state(skips_errors=True).round_ms_by_terms
            known_terms = {terms.compute_hash(): terms for terms in stored_terms}
            response = self.client.call_current_cluster(
                lambda: list_device_mandates(self.client, self.id, self.device_key, known_terms, **limits)
            )
            listed, unverified = response.get("mandates", []), ConsentState()
            # The portal offers to renew a suspended mandate until it is revoked.
            for item in listed + response.get("suspendedMandates", []):
                with suppress(InvalidDataError):
                    unverified.record_grant(SignedPayload.parse_json(item["grant"]), get_integer(item, "position"), 0)
            try:
                signers = self._verify_signers(response) if listed else {}
                for item in listed:
                    self._verify_mandate(item, signers, known_terms, verified)
            except InvalidDataError as error:
                verified = ConsentState()
                if self.store.load_state(skips_errors=True).studies:
                    self.store.apply_update(replace_mandates)
                return unverified, error
            # A restored cluster lists a revoked mandate until the revocation has been sent again.
            requests = self.store.load_state(skips_errors=True).requests.values()
            for study_id in list(verified.studies):
                if any(self._has_ended_mandate(request, verified, study_id) for request in requests):
                    del verified.studies[study_id]
            self.store.apply_update(replace_mandates)
        return unverified, None

    def _verify_signers(self, response: JsonObject) -> dict[bytes, bytes]:
        """Return the public key for each valid value of `signer_key`."""
        patient_key = decode_base64(response.get("patientKey", ""))
        if compute_fingerprint(patient_key) != self._key_fingerprint:
            raise InvalidDataError("patient's key does not match the pairing code: link the device again")
        signers = {b"": patient_key}
        for signed in map(SignedPayload.parse_json, response.get("keyAuthorizations", [])):
            key, signer = signed.parse_authorized_key(self.id), signers.get(signed.signer_key)
            if key and signer and verify_signature(signer, signed.payload, signed.signature):
                signers[key] = key
        return signers

    def _verify_mandate(
        self, listed: JsonObject, signers: dict[bytes, bytes], known_terms: dict[bytes, Terms], verified: ConsentState
    ) -> None:
        """Add the mandate to `verified`."""
        signed = SignedPayload.parse_json(listed["grant"])
        if signed.signer_key not in signers:
            raise InvalidDataError("listed grant has a signer_key that the patient has not authorized")
        grant = signed.verify_write(self.client.list_cluster_ids(), self.id, signers[signed.signer_key])
        if not isinstance(grant, Grant) or self.device_key.public_key not in grant.device_keys:
            raise InvalidDataError("listed mandate is not a grant for this device")
        terms = (
            (known_terms.get(grant.terms_hash) or Terms.parse_json(listed.get("signedTerms", {})))
            if grant.terms_hash
            else None
        )
        if (terms.compute_hash() if terms else b"") != grant.terms_hash:
            raise InvalidDataError("mandate is listed with terms that its grant does not sign")
        verified.studies[grant.study_id] = StudyConsent(
            get_integer(listed, "position"), get_integer(listed, "index"), signed
        )
        if name := listed.get("studyName"):
            verified.study_ids[name] = grant.study_id
        if terms:
            verified.round_ms_by_terms[terms] = get_integer(listed, "roundDurationMs")
