"""The commit of a signed write."""

from dataclasses import dataclass, field

from fedfence.client import Client
from fedfence.consent import SignedPayload
from fedfence.encoding import get_integer


@dataclass(frozen=True)
class Receipt:
    """The ledger's acknowledgement of a write."""

    position: int
    time_ms: int
    mandate_index: int | None
    """Set for a grant."""
    ended_count: int
    """Number of mandates that the write revoked or superseded."""
    ended_study_ids: tuple[int, ...] = field(default=(), compare=False)


def send_write(client: Client, signed: SignedPayload) -> Receipt:
    receipt = client.call_ledger("PatientService/Write", {"write": signed.format_json()})["receipt"]
    return Receipt(
        position=int(receipt["position"]),
        time_ms=get_integer(receipt, "timeMs"),
        mandate_index=get_integer(receipt["granted"], "index") if "granted" in receipt else None,
        ended_count=len(receipt.get("ended", [])),
        ended_study_ids=tuple(mandate["studyId"] for mandate in receipt.get("ended", [])),
    )
