"""A patient's audit: mandates, revocations, and the versions that include them."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import TypeVar

from fedfence.client import Client
from fedfence.consent import Validity, encode_audit_request
from fedfence.encoding import JsonObject, decode_base64, get_integer
from fedfence.errors import InvalidDataError, RejectionError
from fedfence.identity import Identity
from fedfence.privacy import compute_epsilon
from fedfence.receipt import Receipt
from fedfence.scope import Scope
from fedfence.terms import Terms

_VALIDITY_CLUSTER_VERSION = 4
_WRITE_LIFETIME_MS = 10 * 60 * 1000

_OptionalValidity = TypeVar("_OptionalValidity", Validity, Validity | None)


@dataclass(frozen=True)
class AuditMandate:
    study_id: int
    mandate_index: int
    study_name: str
    state: str
    """"active", "revoked", "superseded", "expired" or "suspended"."""
    scope: Scope
    expiry_ms: int
    device_keys: tuple[bytes, ...]
    grant_position: int
    grant_time_ms: int
    end_position: int
    contribution_count: int
    earned: int
    """Minor units of the scope's currency."""
    terms_version: int
    """The signed terms, as a key of the AuditStudy's `terms`."""
    coverage: str
    """"covering", "signature_required", "budget_exhausted" or "excluded". Empty unless the mandate is active."""


@dataclass(frozen=True)
class AuditStudy:
    terms: dict[int, Terms]
    """By version, from the first that the patient signed through every amendment."""
    spent: int
    """The sum of the patient's privacy charges. Contributions without noise are not counted."""

    @property
    def spent_epsilon(self) -> float:
        return compute_epsilon(self.spent)


@dataclass(frozen=True)
class AuditRevocation:
    kind: str
    """"patient", "device", "registrar", "key_disabled", "key_rotation", "account_closure", "restore" or
    "device_removal"."""
    study_id: int
    """0 means all studies."""
    position: int
    time_ms: int
    nonce: bytes = b""
    """That of a signed revocation."""


@dataclass(frozen=True)
class AuditDevice:
    public_key: bytes
    link_position: int
    """0 for a device that only a mandate names."""
    removal_position: int
    """0 unless the patient has removed the device."""


@dataclass(frozen=True)
class Contribution:
    study_id: int
    mandate_index: int
    version: int
    pinned_position: int
    publish_time_ms: int
    compensation: int
    currency: str


@dataclass(frozen=True)
class Audit:
    position: int
    """The audit is complete through this position."""
    mandates: list[AuditMandate]
    revocations: list[AuditRevocation]
    contributions: list[Contribution]
    """Newest first."""
    notice: str
    studies: dict[int, AuditStudy]
    """By study ID."""
    closure_time_ms: int = 0
    """When the registrar closed the account, or 0."""
    spent_is_lower_bound: bool = False
    """Set after a restore, which loses the charges that follow its backup."""
    devices: list[AuditDevice] = field(default_factory=list)

    @property
    def spent_epsilon(self) -> float:
        """The total over all studies."""
        return compute_epsilon(sum(study.spent for study in self.studies.values()))


def _call_at_time(client: Client, identity: Identity, procedure: str, request: JsonObject, time_ms: int) -> JsonObject:
    def sign_and_send() -> JsonObject:
        signed = identity.sign_payload(encode_audit_request(identity.build_header(client), time_ms))
        return client.call_ledger(procedure, request | {"signedRequest": signed.format_json()})

    return client.call_current_cluster(sign_and_send)


def call_as_patient(client: Client, identity: Identity, procedure: str, request: JsonObject) -> JsonObject:
    """Add a signed audit request. If the local clock is wrong, sign it again with the ledger's time."""
    try:
        return _call_at_time(client, identity, procedure, request, int(1000 * time.time()))
    except RejectionError as error:
        if error.reason != "request_expired":
            raise
        return _call_at_time(client, identity, procedure, request, error.time_ms)


def fetch_ledger_time(client: Client, identity: Identity) -> int:
    """Return Unix milliseconds. A ledger of any version names them when it rejects an expired request."""
    try:
        _call_at_time(client, identity, "PatientService/GetAudit", {}, 1)
    except RejectionError as error:
        if error.reason != "request_expired":
            raise
        return error.time_ms
    raise InvalidDataError("ledger accepted an expired audit request")


def fetch_validity(client: Client, identity: Identity) -> Validity | None:
    """Return that of a write that `identity` signs now, or None below cluster version 4."""
    try:
        response = call_as_patient(client, identity, "PatientService/GetKeyPosition", {})
    except RejectionError as error:
        # Only a replica below cluster version 4 lacks the call.
        if error.reason != "unimplemented":
            raise
        return None
    cluster = response["cluster"]
    if (version := get_integer(cluster, "clusterVersion")) < _VALIDITY_CLUSTER_VERSION:
        return None
    return Validity(get_integer(response, "keyPosition"), version, get_integer(cluster, "timeMs") + _WRITE_LIFETIME_MS)


def send_until_unexpired(validity: _OptionalValidity, send: Callable[[_OptionalValidity], Receipt]) -> Receipt:
    """Call `send` again, with a later expiry, if the ledger finds `validity` expired, which is final.

    A read can return the time of an idle ledger's last entry.
    """
    while True:
        try:
            return send(validity)
        except RejectionError as error:
            if error.reason != "request_expired" or validity is None or error.time_ms < validity.expiry_ms:
                raise
            validity = replace(validity, expiry_ms=error.time_ms + _WRITE_LIFETIME_MS)


def fetch_audit(client: Client, identity: Identity, page_size: int = 0) -> Audit:
    return _fetch_pages(client, identity, {"pageSize": page_size})


def fetch_consent_history(client: Client, identity: Identity) -> Audit:
    """Return an audit that may lack the contributions and their totals. It needs no bucket."""
    return _fetch_pages(client, identity, {"omitsContributions": True})


def _fetch_pages(client: Client, identity: Identity, options: JsonObject) -> Audit:
    pages: list[JsonObject] = []
    page_token = ""
    while not pages or page_token:
        request = options | {"pageToken": page_token}
        pages.append(call_as_patient(client, identity, "PatientService/GetAudit", request))
        page_token = pages[-1].get("nextPageToken", "")
    contributions = [_parse_contribution(item) for page in pages for item in page.get("contributions", [])]
    return Audit(
        position=get_integer(pages[0], "position"),
        mandates=[_parse_mandate(item) for page in pages for item in page.get("mandates", [])],
        revocations=[_parse_revocation(item) for page in pages for item in page.get("revocations", [])],
        contributions=sorted(contributions, key=lambda contribution: -contribution.pinned_position),
        notice=pages[0]["notice"],
        spent_is_lower_bound=any(item.get("lacksCharges") for page in pages for item in page.get("revocations", [])),
        devices=[_parse_device(item) for item in pages[0].get("devices", [])],
        closure_time_ms=get_integer(pages[0], "closureTimeMs"),
        studies={item["studyId"]: _parse_study(item) for page in pages[::-1] for item in page.get("studies", [])},
    )


def _parse_device(message: JsonObject) -> AuditDevice:
    positions = get_integer(message, "linkPosition"), get_integer(message, "removalPosition")
    return AuditDevice(decode_base64(message["publicKey"]), *positions)


def _parse_study(message: JsonObject) -> AuditStudy:
    versions = {item["version"]: terms for item in message.get("terms", []) if (terms := Terms.parse_json(item))}
    return AuditStudy(versions, get_integer(message, "spent"))


def _parse_mandate(message: JsonObject) -> AuditMandate:
    return AuditMandate(
        study_id=message["mandate"]["studyId"],
        mandate_index=get_integer(message["mandate"], "index"),
        study_name=message["studyName"],
        state=message["state"].removeprefix("MANDATE_STATE_").lower(),
        scope=Scope.parse_json(message["scope"]),
        expiry_ms=get_integer(message, "expiryMs"),
        device_keys=tuple(map(decode_base64, message["deviceKeys"])),
        grant_position=get_integer(message, "grantPosition"),
        grant_time_ms=get_integer(message, "grantTimeMs"),
        end_position=get_integer(message, "endPosition"),
        contribution_count=get_integer(message, "contributionCount"),
        earned=get_integer(message, "earned"),
        terms_version=get_integer(message, "termsVersion"),
        coverage=message.get("coverage", "").removeprefix("COVERAGE_").lower(),
    )


def _parse_revocation(message: JsonObject) -> AuditRevocation:
    return AuditRevocation(
        kind=message["kind"].removeprefix("REVOCATION_KIND_").lower(),
        study_id=get_integer(message, "studyId"),
        position=get_integer(message, "position"),
        time_ms=get_integer(message, "timeMs"),
        nonce=decode_base64(message.get("nonce", "")),
    )


def _parse_contribution(message: JsonObject) -> Contribution:
    return Contribution(
        study_id=message["mandate"]["studyId"],
        mandate_index=get_integer(message["mandate"], "index"),
        version=get_integer(message, "version"),
        pinned_position=get_integer(message, "pinnedPosition"),
        publish_time_ms=get_integer(message, "publishTimeMs"),
        compensation=get_integer(message, "compensation"),
        currency=message["currency"],
    )
