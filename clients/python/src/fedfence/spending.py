"""A device's own count of the privacy budget, in the file that the Go library uses too."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from fedfence.cells import get_compared_value
from fedfence.client import Client
from fedfence.consent import Mandate, SignedPayload
from fedfence.device_messages import MAX_STUDY_COUNT, encode_mandate_request
from fedfence.encoding import ID_SIZE, JsonObject, encode_base64, get_integer
from fedfence.errors import BudgetExhaustedError, NotPermittedError, report_malformed
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey
from fedfence.privacy import Privacy
from fedfence.state_store import StateStore
from fedfence.terms import Terms

_LOCK_TIMEOUT_SECONDS = 10.0


def build_device_request(client: Client, patient_id: bytes, device_key: PrivateKey) -> JsonObject:
    """Return the fields that authenticate a call of DeviceService."""
    signature = device_key.sign_message(encode_mandate_request(client.cluster_id, patient_id, device_key.public_key))
    fields = {"patientId": patient_id, "deviceKey": device_key.public_key, "signature": signature}
    return {key: encode_base64(value) for key, value in fields.items()}


def list_device_mandates(
    client: Client,
    patient_id: bytes,
    device_key: PrivateKey,
    known_terms_hashes: Iterable[bytes] = (),
    **limits: Any,
) -> JsonObject:
    """The response omits the documents of `known_terms_hashes`. `limits` are those of Client.call_ledger."""
    request = build_device_request(client, patient_id, device_key)
    request["knownTermsHashes"] = list(map(encode_base64, known_terms_hashes))[:MAX_STUDY_COUNT]
    return client.call_ledger("DeviceService/ListDeviceMandates", request | {"readsValidity": True}, **limits)


def find_listed_mandate(response: JsonObject, study_id: int) -> JsonObject | None:
    listed: list[JsonObject] = response.get("mandates", [])
    return next(
        (item for item in listed if SignedPayload.parse_json(item["grant"]).parse_write().study_id == study_id), None
    )


def get_earlier_grant_limit(client: Client, mandate: Mandate) -> int:
    """Return an upper bound on the position of the patient's earlier grants for the study, or 0 if there is none.

    The first grant after a restore has the previous position 0, whatever preceded it.
    """
    return mandate.grant.previous_position or (mandate.position if client.previous_cluster_ids else 0)


@dataclass
class _Spending:
    # Counts every upload until the ledger shows that no version includes it.
    spent: int = 0
    # The part of `spent` that the ledger of `cluster_id` lacks.
    # A restore charges the rounds that it loses, unless it loses the whole study.
    unrecorded: int = 0
    cluster_id: str = bytes(ID_SIZE).hex()
    # The latest grant for which the device has decided `eligible`, as CLUSTER_ID/POSITION or CLUSTER_ID/POSITION/codes.
    evaluated_grant: str = ""
    eligible: bool = False


def _parse_spending(entry: JsonObject) -> _Spending:
    """Ignore the key that only earlier releases wrote."""
    return _Spending(**{key: value for key, value in entry.items() if key != "counted_position"})


class SpendingFile:
    """The file PATH.spent, beside an identity file or a device file."""

    def __init__(
        self, path: Path, client: Client, patient_id: bytes, device_key: PrivateKey, store: StateStore
    ) -> None:
        self._path = Path(f"{path.resolve()}.spent")
        self._client = client
        self._patient_id = patient_id
        self._device_key = device_key
        self._store = store

    def decide_eligibility(
        self, mandate: Mandate, terms: Terms, is_eligible: Callable[[Terms], bool | None]
    ) -> bool | None:
        """Call `is_eligible` once per grant, or the round in which a device joins would reveal a change of its records.

        A device may still wait for its first record: without criteria, or while `is_eligible` returns None.
        The result is then None.
        """
        grant = f"{mandate.grant.header.cluster_id.hex()}/{mandate.position}"
        # A device of 1f132b5 has stored that no record has a quoted code, so that decision does not count.
        if any(get_compared_value(comparison, value) != value for _, comparison, value in terms.criteria):
            grant += "/codes"
        with self._update_spending(mandate) as spending:
            if spending.evaluated_grant == grant:
                return spending.eligible
        if (result := is_eligible(terms)) or (terms.criteria and result is not None):
            with self._update_spending(mandate) as spending:
                spending.evaluated_grant, spending.eligible = grant, bool(result)
            return bool(result)
        return None

    def charge_budget(self, mandate: Mandate, privacy: Privacy, **limits: Any) -> None:
        """Count a contribution. It follows an assignment, so the ledger's count of earlier rounds is final.

        `limits` are those of Client.call_ledger.
        """
        cluster_id = self._client.cluster_id.hex()
        with self._update_spending(mandate) as spending:
            may_be_lost = spending.spent > 0 and spending.cluster_id != cluster_id and not self._client.is_log_complete
        # Aborted rounds cost nothing, so they must not end the patient's participation.
        needs_ledger_count = may_be_lost or not privacy.allows_contribution(spending.spent)
        recorded = self._fetch_recorded_spending(mandate, **limits) if needs_ledger_count else 0
        with self._update_spending(mandate) as spending:
            if may_be_lost and spending.cluster_id != cluster_id:
                spending.unrecorded = max(spending.unrecorded, spending.spent - recorded)
            if needs_ledger_count:
                spending.spent = recorded + spending.unrecorded
            spending.cluster_id = cluster_id
            _check_budget(privacy, spending.spent)
            spending.spent += privacy.charge

    def refund_charge(self, mandate: Mandate, privacy: Privacy) -> None:
        """Reverse charge_budget for a contribution of which nothing was sent."""
        with self._update_spending(mandate) as spending:
            spending.spent = max(spending.unrecorded, spending.spent - privacy.charge)

    def may_be_exhausted(self, mandate: Mandate, privacy: Privacy) -> bool:
        with self._update_spending(mandate) as spending:
            return not privacy.allows_contribution(spending.spent)

    def check_remaining_budget(self, mandate: Mandate, privacy: Privacy, recorded: int) -> None:
        """Raise a BudgetExhaustedError if `recorded`, which is the ledger's count, confirms the device's own."""
        with self._update_spending(mandate) as spending:
            _check_budget(privacy, recorded + spending.unrecorded)

    def _fetch_recorded_spending(self, mandate: Mandate, **limits: Any) -> int:
        known_hashes = [terms.compute_hash() for terms in self._store.load_state(skips_errors=True).round_ms_by_terms]
        response = list_device_mandates(self._client, self._patient_id, self._device_key, known_hashes, **limits)
        if listed := find_listed_mandate(response, mandate.grant.study_id):
            return get_integer(listed, "spent")
        raise NotPermittedError("ledger has no active mandate for the study that names this device")

    def _build_keys(self, study_id: int) -> tuple[str, str]:
        """The key has the study's name, because a restore reuses IDs. A count under the ID moves to the name."""
        name = self._store.load_state(skips_errors=True).find_study_name(study_id)
        key, id_key = (f"{self._patient_id.hex()}/{study}" for study in (name or study_id, study_id))
        return key, id_key

    @contextmanager
    def _update_spending(self, mandate: Mandate) -> Iterator[_Spending]:
        key, id_key = self._build_keys(mandate.grant.study_id)
        with lock_file(self._path, _LOCK_TIMEOUT_SECONDS):
            with report_malformed(f"privacy budget file {self._path}"):
                stored = read_json_file(self._path)["studies"] if self._path.exists() else {}
                entries = [_parse_spending(stored[known]) for known in (key, id_key) if known in stored]
            yield (spending := max(entries, key=lambda entry: entry.spent, default=_Spending()))
            studies = {other: entry for other, entry in stored.items() if other not in (key, id_key)}
            if spending != _Spending():
                studies[key] = asdict(spending)
            if studies != stored:
                write_json_file(self._path, {"format_version": FORMAT_VERSION, "studies": studies})


def _check_budget(privacy: Privacy, spent: int) -> None:
    if not privacy.allows_contribution(spent):
        raise BudgetExhaustedError("patient's privacy budget for the study is spent")
