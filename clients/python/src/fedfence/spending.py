"""A device's own count of the privacy budget, in the file that the Go library uses too."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from fedfence.client import Client
from fedfence.consent import Mandate, SignedPayload
from fedfence.device_messages import MAX_STUDY_COUNT, encode_mandate_request
from fedfence.encoding import JsonObject, encode_base64, get_integer
from fedfence.errors import BudgetExhaustedError, NotPermittedError, report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey
from fedfence.privacy import Privacy
from fedfence.terms import Terms

_LOCK_TIMEOUT_SECONDS = 10.0


def list_device_mandates(
    client: Client, patient_id: bytes, device_key: PrivateKey, known_terms_hashes: Iterable[bytes] = (), **limits: float
) -> JsonObject:
    """The response omits the documents of `known_terms_hashes`. `limits` are those of Client.call_ledger."""
    signature = device_key.sign_message(encode_mandate_request(client.cluster_id, patient_id, device_key.public_key))
    fields = {"patientId": patient_id, "deviceKey": device_key.public_key, "signature": signature}
    request: JsonObject = {key: encode_base64(value) for key, value in fields.items()}
    request["knownTermsHashes"] = list(map(encode_base64, known_terms_hashes))[:MAX_STUDY_COUNT]
    return client.call_ledger("DeviceService/ListDeviceMandates", request, **limits)


@dataclass
class _Spending:
    # Counts every upload until the ledger shows that no version includes it.
    spent: int = 0
    # The part of `spent` that the ledger of `cluster_id` lost in restores from backups.
    unrecorded: int = 0
    cluster_id: str = ""
    # The latest grant for which the device has decided `eligible`, as CLUSTER_ID/POSITION.
    evaluated_grant: str = ""
    eligible: bool = False


class SpendingFile:
    """The file PATH.spent, beside an identity file or a device file."""

    def __init__(self, path: Path, client: Client, patient_id: bytes, device_key: PrivateKey) -> None:
        self._path = Path(f"{path.resolve()}.spent")
        self._client = client
        self._patient_id = patient_id
        self._device_key = device_key

    def decide_eligibility(self, mandate: Mandate, terms: Terms, is_eligible: Callable[[Terms], bool]) -> bool:
        """Call `is_eligible` once per grant, or the round in which a device joins would reveal a change of its records.

        Without criteria, a device may still wait for its first record.
        """
        grant = f"{self._client.cluster_id.hex()}/{mandate.position}"
        with self._update_spending(mandate) as spending:
            if spending.evaluated_grant == grant:
                return spending.eligible
        if (result := bool(is_eligible(terms))) or terms.criteria:
            with self._update_spending(mandate) as spending:
                spending.evaluated_grant, spending.eligible = grant, result
        return result

    def charge_budget(self, mandate: Mandate, privacy: Privacy) -> None:
        """Count a contribution. It follows an assignment, so the ledger's count of earlier rounds is final."""
        cluster_id = self._client.cluster_id.hex()
        with self._update_spending(mandate) as spending:
            is_restored = spending.spent > 0 and spending.cluster_id != cluster_id
            # Aborted rounds cost nothing, so they must not end the patient's participation.
            needs_ledger_count = is_restored or not privacy.allows_contribution(spending.spent)
        recorded = self._fetch_recorded_spending(mandate) if needs_ledger_count else 0
        with self._update_spending(mandate) as spending:
            if is_restored:
                spending.unrecorded = max(spending.unrecorded, spending.spent - recorded)
            if needs_ledger_count:
                spending.spent = recorded + spending.unrecorded
            _check_budget(privacy, spending.spent)
            spending.spent += privacy.charge
            spending.cluster_id = cluster_id

    def refund_charge(self, mandate: Mandate, privacy: Privacy) -> None:
        """Reverse charge_budget for a contribution of which nothing was sent."""
        with self._update_spending(mandate) as spending:
            spending.spent = max(spending.unrecorded, spending.spent - privacy.charge)

    def check_remaining_budget(self, mandate: Mandate, privacy: Privacy) -> None:
        """Raise a BudgetExhaustedError if the ledger confirms the device's own count of that."""
        with self._update_spending(mandate) as spending:
            if privacy.allows_contribution(spending.spent):
                return
        _check_budget(privacy, self._fetch_recorded_spending(mandate) + spending.unrecorded)

    def _fetch_recorded_spending(self, mandate: Mandate) -> int:
        for listed in list_device_mandates(self._client, self._patient_id, self._device_key).get("mandates", []):
            if SignedPayload.parse_json(listed["grant"]).parse_write().study_id == mandate.grant.study_id:
                return get_integer(listed, "spent")
        raise NotPermittedError("ledger has no active mandate for the study that names this device")

    @contextmanager
    def _update_spending(self, mandate: Mandate) -> Iterator[_Spending]:
        key = f"{self._patient_id.hex()}/{mandate.grant.study_id}"
        with lock_file(self._path, _LOCK_TIMEOUT_SECONDS):
            with report_malformed(f"privacy budget file {self._path}"):
                studies = read_json_file(self._path)["studies"] if self._path.exists() else {}
                spending = _Spending(**studies.get(key, {}))
            stored = asdict(spending)
            yield spending
            if asdict(spending) != stored:
                write_json_file(
                    self._path, {"format_version": FORMAT_VERSION, "studies": studies | {key: asdict(spending)}}
                )


def _check_budget(privacy: Privacy, spent: int) -> None:
    if not privacy.allows_contribution(spent):
        raise BudgetExhaustedError("patient's privacy budget for the study is spent")
