"""A device's own count of the privacy budget, in the file that the Go library uses too."""

import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from fedfence.cells import get_compared_value
from fedfence.client import Client
from fedfence.columns_file import FieldColumns, record_columns
from fedfence.consent import Mandate, SignedPayload
from fedfence.device_messages import MAX_STUDY_COUNT, encode_mandate_request
from fedfence.encoding import ID_SIZE, JsonObject, encode_base64, get_integer
from fedfence.errors import (
    BudgetExhaustedError,
    FedfenceError,
    NotPermittedError,
    RejectionError,
    UnavailableError,
    report_malformed,
)
from fedfence.files import FORMAT_VERSION, lock_file, read_json_file, write_json_file
from fedfence.keys import PrivateKey
from fedfence.privacy import Privacy
from fedfence.state_store import StateStore
from fedfence.terms import Terms
from fedfence.transport import start_thread

_LOCK_TIMEOUT_SECONDS = 10.0


def list_device_mandates(
    client: Client,
    patient_id: bytes,
    device_key: PrivateKey,
    known_terms_hashes: Iterable[bytes] = (),
    counted_cluster_id: bytes = b"",
    **limits: Any,
) -> JsonObject:
    """The response omits the documents of `known_terms_hashes`. `limits` are those of Client.call_ledger."""
    signature = device_key.sign_message(encode_mandate_request(client.cluster_id, patient_id, device_key.public_key))
    fields = {"patientId": patient_id, "deviceKey": device_key.public_key, "signature": signature}
    if counted_cluster_id:
        fields["countedClusterId"] = counted_cluster_id
    request: JsonObject = {key: encode_base64(value) for key, value in fields.items()}
    request["knownTermsHashes"] = list(map(encode_base64, known_terms_hashes))[:MAX_STUDY_COUNT]
    return client.call_ledger("DeviceService/ListDeviceMandates", request, **limits)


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
    # Counts every upload until the ledger shows that no version includes it. It also has
    # the charges of the patient's other devices, or those would cancel this device's in `unrecorded`.
    spent: int = 0
    # The part of `spent` that the ledger of `cluster_id` lost in restores from backups.
    unrecorded: int = 0
    cluster_id: str = bytes(ID_SIZE).hex()
    # The latest grant for which the device has decided `eligible`, as CLUSTER_ID/POSITION or CLUSTER_ID/POSITION/codes.
    evaluated_grant: str = ""
    eligible: bool = False
    # The position of the mandate under which the device last read the ledger's count.
    counted_position: int = 0

    def may_lack_charges(self, client: Client, mandate: Mandate) -> bool:
        """Return whether another device can have contributed since the last read of the ledger's count."""
        may_follow_grant = get_earlier_grant_limit(client, mandate) > 0
        return len(mandate.grant.device_keys) > 1 or (may_follow_grant and self.counted_position != mandate.position)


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

    def decide_eligibility(self, mandate: Mandate, terms: Terms, is_eligible: Callable[[Terms], bool]) -> bool:
        """Call `is_eligible` once per grant, or the round in which a device joins would reveal a change of its records.

        Without criteria, a device may still wait for its first record.
        """
        grant = f"{self._client.cluster_id.hex()}/{mandate.position}"
        # A device of 1f132b5 has stored that no record has a quoted code, so that decision does not count.
        if any(get_compared_value(comparison, value) != value for _, comparison, value in terms.criteria):
            grant += "/codes"
        with self._update_spending(mandate) as spending:
            if spending.evaluated_grant == grant:
                return spending.eligible
        if (result := bool(is_eligible(terms))) or terms.criteria:
            with self._update_spending(mandate) as spending:
                spending.evaluated_grant, spending.eligible = grant, result
        return result

    def charge_budget(self, mandate: Mandate, privacy: Privacy, **limits: Any) -> None:
        """Count a contribution. It follows an assignment, so the ledger's count of earlier rounds is final.

        `limits` are those of Client.call_ledger. A read that the contribution requires uses only `check_cancellation`.
        """
        cluster_id = self._client.cluster_id.hex()
        with self._update_spending(mandate) as spending:
            is_restored = spending.spent > 0 and spending.cluster_id != cluster_id
            # Aborted rounds cost nothing, so they must not end the patient's participation.
            needs_ledger_count = is_restored or not privacy.allows_contribution(spending.spent)
        recorded, spent_since_restore, has_ledger_count = 0, 0, needs_ledger_count
        check_cancellation = limits.get("check_cancellation", lambda: None)
        late_read: Future[tuple[int, int]] | None = None
        if needs_ledger_count:
            with report_malformed(f"privacy budget file {self._path}"):
                counted_cluster_id = bytes.fromhex(spending.cluster_id) if is_restored else b""
            recorded, spent_since_restore = self._fetch_recorded_spending(
                mandate, counted_cluster_id, check_cancellation=check_cancellation
            )
        elif spending.may_lack_charges(self._client, mandate):
            # The ledger enforces its own count, so a failure must not skip the round. The next charge repeats the read.
            # Client.call_ledger continues a running attempt after `deadline`, so another thread makes the call.
            future = start_thread(lambda: self._fetch_recorded_spending(mandate, **limits))
            if wait([future], limits["deadline"] - time.monotonic() if "deadline" in limits else None).done:
                with suppress(UnavailableError, RejectionError):
                    (recorded, _), has_ledger_count = future.result(), True
            else:
                late_read = future
            check_cancellation()
        with self._update_spending(mandate) as spending:
            if is_restored and spending.cluster_id != cluster_id:
                # `spent` lacks the charges of other devices since the restore, so they must not cancel lost ones.
                spent_at_restore = max(0, recorded - spent_since_restore)
                spending.unrecorded = max(spending.unrecorded, spending.spent - spent_at_restore)
            if needs_ledger_count:
                spending.spent = recorded + spending.unrecorded
            if has_ledger_count:
                spending.spent = max(spending.spent, recorded + spending.unrecorded)
                spending.counted_position = mandate.position
            _check_budget(privacy, spending.spent)
            spending.spent += privacy.charge
            spending.cluster_id = cluster_id
        if late_read:
            late_read.add_done_callback(lambda read: self._apply_late_read(read, mandate, spending, privacy.charge))

    def _apply_late_read(
        self, read: Future[tuple[int, int]], mandate: Mandate, charged: _Spending, charge: int
    ) -> None:
        """Raise the count if it still equals `charged`, its value after the turn's charge."""
        # After a failure, the next charge repeats the read.
        with suppress(FedfenceError, OSError):
            recorded, _ = read.result()
            with self._update_spending(mandate) as spending:
                if spending == charged:
                    spending.spent = max(spending.spent, recorded + spending.unrecorded + charge)
                    spending.counted_position = mandate.position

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

    def _fetch_recorded_spending(
        self, mandate: Mandate, counted_cluster_id: bytes = b"", **limits: Any
    ) -> tuple[int, int]:
        """Return the ledger's count, and its part since the restore that replaced `counted_cluster_id`."""
        known_hashes = [terms.compute_hash() for terms in self._store.load_state(skips_errors=True).round_ms_by_terms]
        response = list_device_mandates(
            self._client, self._patient_id, self._device_key, known_hashes, counted_cluster_id, **limits
        )
        if listed := find_listed_mandate(response, mandate.grant.study_id):
            return get_integer(listed, "spent"), get_integer(listed, "spentSinceRestore")
        raise NotPermittedError("ledger has no active mandate for the study that names this device")

    def record_signed_columns(
        self, study_id: int, columns: FieldColumns, lock_timeout_seconds: float = _LOCK_TIMEOUT_SECONDS
    ) -> FieldColumns:
        """Return the union of `columns` and those that earlier calls stored for the study."""
        path = self._path.with_suffix(".columns")
        return record_columns(path, *self._build_keys(study_id), columns, lock_timeout_seconds)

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
                entries = [_Spending(**stored[known]) for known in (key, id_key) if known in stored]
            yield (spending := max(entries, key=lambda entry: entry.spent, default=_Spending()))
            studies = {other: entry for other, entry in stored.items() if other not in (key, id_key)}
            if spending != _Spending():
                studies[key] = asdict(spending)
                if not spending.counted_position:
                    del studies[key]["counted_position"]
            if studies != stored:
                write_json_file(self._path, {"format_version": FORMAT_VERSION, "studies": studies})


def _check_budget(privacy: Privacy, spent: int) -> None:
    if not privacy.allows_contribution(spent):
        raise BudgetExhaustedError("patient's privacy budget for the study is spent")
