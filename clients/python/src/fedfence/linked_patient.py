"""A device whose patient signs elsewhere, such as in the portal."""

import math
import re
import threading
import time
from contextlib import suppress
from pathlib import Path

from fedfence.client import Client, Study
from fedfence.consent import Grant, Mandate, SignedPayload
from fedfence.encoding import ID_SIZE, JsonObject, decode_base64, get_integer
from fedfence.errors import InvalidDataError, UnavailableError, report_malformed
from fedfence.files import FORMAT_VERSION, FilePath, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey, compute_fingerprint
from fedfence.spending import SpendingFile, list_device_mandates
from fedfence.terms import Terms

_VERSION_KEY = "device_format_version"
_LOCK_TIMEOUT_SECONDS = 10.0


def parse_pairing_code(code: str) -> tuple[bytes, bytes]:
    """Return the patient ID and the fingerprint of the patient key."""
    digits = re.sub(r"[\s-]", "", code)
    if not re.fullmatch(r"01[0-9a-fA-F]{64}", digits):
        raise InvalidDataError("pairing code is malformed, expected 66 hexadecimal digits that begin with 01")
    data = bytes.fromhex(digits[2:])
    return data[:ID_SIZE], data[ID_SIZE:]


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
    return key.public_key.hex()


class LinkedPatient:
    """The mandates that name a linked device. It cannot grant, revoke or audit. It is safe for concurrent use."""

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
        return self._mandates.get(study_id)

    def sync_mandates(self) -> list[Mandate]:
        """Fetch the active mandates that name this device, and check each against the paired key."""
        with self._mutex:
            try:
                response = list_device_mandates(self.client, self.id, self.device_key)
            finally:
                self._sync_time = time.monotonic()
            try:
                mandates = [self._verify_mandate(item, response) for item in response.get("mandates", [])]
            except InvalidDataError:
                self._mandates = {}
                raise
            self._mandates = {mandate.grant.study_id: mandate for mandate in mandates}
        return mandates

    def _verify_mandate(self, listed: JsonObject, response: JsonObject) -> Mandate:
        patient_key = decode_base64(response.get("patientKey", ""))
        if compute_fingerprint(patient_key) != self._key_fingerprint:
            raise InvalidDataError("patient's key does not match the pairing code: link the device again")
        grant = SignedPayload.parse_json(listed["grant"]).verify_write(self.client.cluster_id, self.id, patient_key)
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
