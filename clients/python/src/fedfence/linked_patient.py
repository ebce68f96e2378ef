"""A device whose patient signs elsewhere, such as in the portal."""

import math
import threading
import time
from contextlib import suppress
from pathlib import Path

from fedfence.client import Client, Study
from fedfence.codes import format_device_key, parse_pairing_code
from fedfence.consent import ALL_STUDIES, Grant, Header, Mandate, SignedPayload, encode_device_revocation
from fedfence.encoding import JsonObject, decode_base64, get_integer
from fedfence.errors import InvalidDataError, RejectionError, UnavailableError, report_malformed
from fedfence.files import FORMAT_VERSION, FilePath, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey, compute_fingerprint, verify_signature
from fedfence.receipt import Receipt, send_write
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

    def __init__(self, client: Client, device_file: FilePath, *, sync_interval_seconds: float = 60.0) -> None:
        self.client = client
        with report_malformed(f"device file {device_file}"):
            content = read_json_file(Path(device_file), _VERSION_KEY)
            self.device_key = PrivateKey.parse_text(content["device_key"])
            self.id, self._key_fingerprint = parse_pairing_code(content["pairing_code"])
        self.spending_file = SpendingFile(Path(device_file), client, self.id, self.device_key)
        self._sync_interval_seconds = sync_interval_seconds
        self._sync_time = -math.inf
        self._mandates: dict[int, Mandate] = {}
        # Device revocations by grant position. They stop training before the ledger acknowledges them.
        self._revocations: dict[int, SignedPayload] = {}
        # Keeps an older list from replacing a newer one.
        self._mutex = threading.Lock()
        self.sync_mandates()

    def find_study_id(self, study: Study | str | int) -> int:
        if isinstance(study, str):
            return self.client.get_study(study).id
        return study.id if isinstance(study, Study) else study

    def get_mandate(self, study_id: int) -> Mandate | None:
        """Return the study's mandate from a list that is fetched again after each sync interval."""
        if time.monotonic() >= self._sync_time + self._sync_interval_seconds:
            # The ledger still excludes a revoked mandate while this list is outdated.
            with suppress(UnavailableError):
                self.sync_mandates()
        mandate = self._mandates.get(study_id)
        return None if mandate and mandate.position in self._revocations else mandate

    def revoke_mandates(self, study: Study | str | int = ALL_STUDIES) -> list[Receipt]:
        """End the mandates that name this device, for one study or for all. Training stops before anything is sent.

        Each mandate ends for all of its devices, and only the patient can grant it again.
        After an UnavailableError, some mandates may still be in force: repeat the call.
        """
        study_id = self.find_study_id(study)
        receipts = []
        writes = self._sign_revocations(study_id)
        while True:
            for signed in writes:
                try:
                    receipts.append(send_write(self.client, signed))
                except RejectionError as error:
                    # These mean that the mandate has ended. The next list has the one that superseded it, if any.
                    if error.reason not in ("not_found", "stale_key_generation"):
                        raise
            self.sync_mandates()
            if not (writes := self._sign_revocations(study_id)):
                return receipts

    def _sign_revocations(self, study_id: int) -> list[SignedPayload]:
        mandates = [mandate for key, mandate in self._mandates.items() if study_id in (key, ALL_STUDIES)]
        for mandate in mandates:
            header = Header(self.client.cluster_id, self.id, mandate.grant.header.key_generation)
            payload = encode_device_revocation(header, mandate.grant.study_id, mandate.position)
            signed = SignedPayload.sign_payload(payload, self.device_key, is_patient_key=False)
            self._revocations.setdefault(mandate.position, signed)
        return [self._revocations[mandate.position] for mandate in mandates]

    def sync_mandates(self) -> list[Mandate]:
        """Fetch the active mandates that name this device, and check each against the paired key."""
        with self._mutex:
            try:
                response = list_device_mandates(self.client, self.id, self.device_key)
            finally:
                self._sync_time = time.monotonic()
            try:
                listed = response.get("mandates", [])
                signers = self._verify_signers(response) if listed else {}
                mandates = [self._verify_mandate(item, signers) for item in listed]
            except InvalidDataError:
                self._mandates = {}
                raise
            self._mandates = {mandate.grant.study_id: mandate for mandate in mandates}
        return mandates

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

    def _verify_mandate(self, listed: JsonObject, signers: dict[bytes, bytes]) -> Mandate:
        signed = SignedPayload.parse_json(listed["grant"])
        if signed.signer_key not in signers:
            raise InvalidDataError("listed grant has a signer_key that the patient has not authorized")
        grant = signed.verify_write(self.client.cluster_id, self.id, signers[signed.signer_key])
        if not isinstance(grant, Grant) or self.device_key.public_key not in grant.device_keys:
            raise InvalidDataError("listed mandate is not a grant for this device")
        terms = Terms.parse_json(listed.get("signedTerms", {})) if grant.terms_hash else None
        if (terms.compute_hash() if terms else b"") != grant.terms_hash:
            raise InvalidDataError("mandate is listed with terms that its grant does not sign")
        return Mandate(
            get_integer(listed, "index"),
            get_integer(listed, "position"),
            grant,
            terms,
            get_integer(listed, "roundDurationMs"),
        )
