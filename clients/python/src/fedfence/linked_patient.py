"""A device whose patient signs elsewhere, such as in the portal."""

import math
import threading
import time
from pathlib import Path

from fedfence.client import Client, Study
from fedfence.codes import format_device_key, format_pairing_code, parse_pairing_code
from fedfence.consent import ALL_STUDIES, Grant, Header, Mandate, SignedPayload, encode_device_revocation
from fedfence.consent_state import ConsentState, StudyConsent
from fedfence.encoding import JsonObject, decode_base64, get_integer
from fedfence.errors import InvalidDataError, RejectionError, check_range, report_malformed
from fedfence.files import FORMAT_VERSION, FilePath, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey, compute_fingerprint, verify_signature
from fedfence.mandates_file import LinkedState, MandatesFile
from fedfence.receipt import Receipt, send_write
from fedfence.schedule_file import ScheduleFile
from fedfence.spending import SpendingFile, list_device_mandates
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
        write_json_file(path, content | pairing)
    return format_device_key(key.public_key)


class LinkedPatient:
    """The mandates that name a linked device. It cannot grant or audit. It is safe for concurrent use."""

    def __init__(self, client: Client, device_file: FilePath) -> None:
        """Ask the ledger only if the device has never stored its mandates."""
        self.client, self.path = client, Path(device_file).resolve()
        with report_malformed(f"device file {device_file}"):
            content = read_json_file(self.path, _VERSION_KEY)
            self.device_key = PrivateKey.parse_text(content["device_key"])
            self.id, self._key_fingerprint = pairing = parse_pairing_code(content["pairing_code"])
        self.spending_file = SpendingFile(self.path, client, self.id, self.device_key)
        self.schedule_file = ScheduleFile(self.path, client.cluster_id, *pairing, self.device_key.public_key)
        # The start of the latest sync_mandates, on the monotonic clock.
        self.sync_time = -math.inf
        self._file = MandatesFile(self.path, f"{client.cluster_id.hex()}/{format_pairing_code(*pairing)}")
        # By grant position. A repeated write gets the receipt of the first.
        self._revocations: dict[int, SignedPayload] = {}
        # Keeps an older list from replacing a newer one.
        self._mutex = threading.Lock()
        if not self._file.has_state():
            self.sync_mandates()

    def find_study_id(self, study: Study | str | int) -> int:
        """Ask the ledger only about a name that the device has not looked up before."""
        if not isinstance(study, str):
            return study.id if isinstance(study, Study) else study
        if not isinstance(study_id := self.schedule_file.read_entries().get(key := f"study_id/{study}"), int):
            study_id = self.client.get_study(study).id
            self.schedule_file.update_entries({key: study_id})
        return study_id

    def get_mandate(self, study_id: int) -> Mandate | None:
        """Return the study's mandate from the stored list, unless the device has revoked it."""
        return next((mandate for mandate in self.list_mandates() if mandate.grant.study_id == study_id), None)

    def list_mandates(self) -> list[Mandate]:
        state = self._file.load_state()
        return [mandate for mandate in state.mandates if not state.is_revoking(mandate)]

    def has_pending_revocations(self) -> bool:
        return bool(self._file.load_state().revoking_ids)

    def revoke_mandates(self, study: Study | str | int = ALL_STUDIES) -> list[Receipt]:
        """End the mandates that name this device, for one study or for all. Training stops before anything is sent.

        Each mandate ends for all of its devices, and only the patient can grant it again.
        After an UnavailableError, some mandates may be in force until a later call or session finishes the work.
        """
        study_id = self.find_study_id(study)
        check_range("study ID", study_id, ALL_STUDIES, 2**32 - 1)
        self._file.update_state(lambda state: state.revoking_ids.add(study_id))
        return self._finish_revocations({study_id})

    def resend_revocations(self) -> list[Receipt]:
        """Finish the calls of revoke_mandates that an error or the end of a process interrupted."""
        study_ids = set(self._file.load_state().revoking_ids)
        return self._finish_revocations(study_ids) if study_ids else []

    def _finish_revocations(self, study_ids: set[int]) -> list[Receipt]:
        """Also end the mandates of which the device learns only from the ledger."""

        def list_targets() -> list[Mandate]:
            mandates = self._file.load_state().mandates
            return [mandate for mandate in mandates if study_ids & {mandate.grant.study_id, ALL_STUDIES}]

        receipts = []
        while True:
            receipts += [receipt for mandate in list_targets() if (receipt := self._send_revocation(mandate))]
            self.sync_mandates()
            if not list_targets():
                self._file.update_state(lambda state: state.revoking_ids.difference_update(study_ids))
                return receipts

    def _send_revocation(self, mandate: Mandate) -> Receipt | None:
        header, study_id = (
            Header(self.client.cluster_id, self.id, mandate.grant.header.key_generation),
            mandate.grant.study_id,
        )
        payload = encode_device_revocation(header, study_id, mandate.position)
        signed = SignedPayload.sign_payload(payload, self.device_key, is_patient_key=False)
        try:
            receipt = send_write(self.client, self._revocations.setdefault(mandate.position, signed))
        except RejectionError as error:
            # These mean that the mandate has ended. The next list has the one that superseded it, if any.
            if error.reason not in ("not_found", "stale_key_generation"):
                raise
            return None
        self._file.update_state(lambda state: state.consent.advance_study(study_id, StudyConsent(receipt.position)))
        return receipt

    def sync_mandates(self, **limits: float) -> list[Mandate]:
        """Fetch and store the active mandates that name this device, after checking each against the paired key.

        Sessions do this when needed, so call it only when the patient asks. `limits` are those of Client.call_ledger.
        """
        verified = ConsentState()

        def replace_mandates(state: LinkedState) -> None:
            for study_id, known in state.consent.studies.items():
                # The receipt of a revocation may have overtaken the list.
                if known.grant is None:
                    verified.advance_study(study_id, known)
            state.consent = verified

        with self._mutex:
            self.sync_time = time.monotonic()
            known_terms = {terms.compute_hash(): terms for terms in self._file.load_state().consent.round_ms_by_terms}
            response = list_device_mandates(self.client, self.id, self.device_key, known_terms, **limits)
            try:
                listed = response.get("mandates", [])
                signers = self._verify_signers(response) if listed else {}
                for item in listed:
                    self._verify_mandate(item, signers, known_terms, verified)
            except InvalidDataError:
                verified = ConsentState()
                if self._file.has_state():
                    self._file.update_state(replace_mandates)
                raise
            self._file.update_state(replace_mandates)
        return self.list_mandates()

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
        grant = signed.verify_write(self.client.cluster_id, self.id, signers[signed.signer_key])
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
        if terms:
            verified.round_ms_by_terms[terms] = get_integer(listed, "roundDurationMs")
