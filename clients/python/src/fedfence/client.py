"""The connection to a cluster, and calls to its ledger."""

import json
import math
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar

from fedfence.connection import Connection, Link
from fedfence.encoding import JsonObject, decode_base64, get_integer, read_protobuf_fields
from fedfence.errors import InvalidDataError, RejectionError, UnavailableError, report_malformed
from fedfence.expiry import NO_CHECK_TIME_FLAG
from fedfence.files import FilePath, read_json_file
from fedfence.overload import get_purpose_alpn
from fedfence.revoked_nodes import RevokedNodes
from fedfence.scope import Scope
from fedfence.server_list import ServerDirectory
from fedfence.terms import Terms
from fedfence.transport import RetryableError, RetryBudget, ServerGroup
from fedfence.trust import ClusterDescription, ClusterTrust

# Values of fedfence.v1.RejectionReason that a patient's requests can get.
_REJECTION_REASONS = {
    1: "invalid_argument",
    2: "bad_signature",
    3: "stale_key_generation",
    4: "grant_conflict",
    5: "not_found",
    6: "already_exists",
    8: "study_not_active",
    16: "request_expired",
    17: "terms_changed",
    18: "cluster_version",
    50: "code_cancelled",
    60: "account_closed",
    100: "device_removed",
    120: "awaits_reconciliation",
}
_DISCOVERY_ATTEMPT_COUNT = 3
# This multiple of the attempt timeout exceeds the longest supported round trip.
_STATEMENT_TIMEOUT_FACTOR = 3.5
_CONSENT_WRITES = {"PatientService/Write", "RegistrarService/RevokePatient", "RegistrarService/RotatePatientKey"}
# These Connect codes describe one replica or one connection, not the request.
_RETRYABLE_CODES = {"unavailable", "deadline_exceeded", "canceled", "internal", "data_loss", "unknown"}

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Study:
    """A study with its current terms. Show `terms` to the patient before a grant."""

    id: int
    name: str
    title: str
    owner: str
    state: str
    """"active", "paused" or "closed"."""
    terms_version: int
    scope: Scope
    description: str
    head_version: int
    terms: Terms | None = None
    """None at cluster version 1, where a grant signs only `scope`."""
    round_ms: int = 0
    is_suspended: bool = False
    is_benchmark: bool = False
    """The cluster records its noise for a checker, so no study is private. Tell the patient."""


class Client:
    """Reaches the cluster that a cluster.json describes. It is safe for concurrent use."""

    def __init__(
        self,
        cluster_file: FilePath = "fedfence-cluster/cluster.json",
        *,
        credential_file: FilePath | None = None,
        server_list_file: FilePath | None = None,
        state_directory: FilePath | None = None,
        timeout_seconds: float = 30.0,
        attempt_timeout_seconds: float = 1.0,
    ) -> None:
        """A ledger call is retried across replicas for `timeout_seconds`. Only a registrar needs `credential_file`.

        `server_list_file` keeps the server list, which the client learns from responses, across restarts.
        `state_directory` keeps the latest statement of the exchange's root key. The default is ~/.config/fedfence.
        After a restore, any call may change `cluster_id`, `previous_cluster_ids` and `is_log_complete`.
        """
        self.timeout_seconds = timeout_seconds
        self.cluster_file = Path(cluster_file).resolve()
        self._credential_file = Path(credential_file).resolve() if credential_file else None
        self._cache_paths = [Path(server_list_file)] if server_list_file else []
        with report_malformed(f"cluster file {cluster_file}"):
            self._shipped = ClusterDescription.parse_json(read_json_file(Path(cluster_file)))
            self.trust = ClusterTrust(
                self._shipped,
                state_directory,
                _STATEMENT_TIMEOUT_FACTOR * attempt_timeout_seconds,
                self._replace_description,
            )
            self.ledgers, self.aggregators = (
                ServerGroup(link, attempt_timeout_seconds, self.trust)
                for link in self._use_description(self.trust.description)
            )

    def _use_description(self, description: ClusterDescription) -> list[Link]:
        """Return the links to the ledgers and to the aggregators."""
        revoked = RevokedNodes(description.id, description.ca_certificate, description.revoked_nodes)
        self.directory = ServerDirectory(description.servers, None, revoked, description.id)
        for path in self._cache_paths:
            self.directory.add_cache_file(path)
        if description.id != self._shipped.id:
            self.directory.predecessor_servers = self._shipped.servers
        self.previous_cluster_ids, self.is_log_complete = description.previous_ids, description.is_log_complete
        self.cluster_id = description.id
        return [
            Link(
                role,
                self.directory,
                _build_tls_context(description.ca_certificate, credential),
                credential is not None,
                description.sequence,
            )
            for role, credential in [("ledger", self._credential_file), ("aggregator", None)]
        ]

    def _replace_description(self, description: ClusterDescription) -> None:
        previous, is_same_cluster = self.directory, description.id == self.cluster_id
        if is_same_cluster:
            description = replace(description, revoked_nodes=[*description.revoked_nodes, *previous.revoked.names])
        ledger_link, aggregator_link = self._use_description(description)
        if is_same_cluster:
            self.directory.restore_servers(previous.encode_servers())
        self.ledgers.replace_link(ledger_link)
        self.aggregators.replace_link(aggregator_link)

    def add_server_list_file(self, path: Path) -> None:
        """Use `path` as a further `server_list_file`. Each patient does so with the file FILE.servers."""
        if path not in self._cache_paths:
            self._cache_paths.append(path)
            self.directory.add_cache_file(path)

    def get_witness(self) -> JsonObject | None:
        """Return the `witness` of the cluster file, which no statement replaces, or else that of the latest one."""
        return self._shipped.witness or self.trust.description.witness

    def list_cluster_ids(self) -> list[bytes]:
        """Return those of the exchange's line of restores. The first is the exchange ID, and the last is current."""
        return [*self.previous_cluster_ids, self.cluster_id]

    def call_current_cluster(self, sign_and_send: Callable[[], _Result]) -> _Result:
        """Repeat `sign_and_send` if a successor, of which the client learned during the call, rejected it."""
        while True:
            cluster_id = self.cluster_id
            try:
                return sign_and_send()
            except RejectionError:
                if self.cluster_id == cluster_id:
                    raise

    def keeps_mandates_of(self, cluster_id: bytes) -> bool:
        """Return whether `cluster_id` is the current ID, or every restore since it had a complete log."""
        return cluster_id == self.cluster_id or cluster_id in self.trust.description.continued_ids

    def discover_aggregators(self, deadline: float = math.inf) -> None:
        """Get the server list from the ledger after no aggregator has served a check-in."""
        if self.directory.is_discovery_due():
            path, headers = "/fedfence.v1.StudyService/GetClusterInfo", {"Content-Type": "application/json"}
            with suppress(UnavailableError):
                self.ledgers.retry_request(
                    lambda connection: connection.post_request(path, b"{}", headers),
                    min(deadline, time.monotonic() + self.timeout_seconds),
                    retry_budget=RetryBudget(_DISCOVERY_ATTEMPT_COUNT, is_discovery=True),
                )

    def call_ledger(
        self,
        procedure: str,
        request: JsonObject,
        /,
        *,
        deadline: float = math.inf,
        retry_budget: float = math.inf,
        check_cancellation: Callable[[], None] = lambda: None,
    ) -> JsonObject:
        """Call a unary procedure of the control API, such as "StudyService/ListStudies", in Connect JSON.

        An exception of `check_cancellation` ends the retries of a read.
        """
        path, body = f"/fedfence.v1.{procedure}", json.dumps(request).encode()
        purpose_alpn = get_purpose_alpn(procedure, request)

        def send_request(connection: Connection) -> JsonObject:
            connection.purpose_alpn = purpose_alpn
            headers = {"Content-Type": "application/json", "Connection": "close", "Fedfence-Terms-Format": "2"}
            status, response_body = connection.post_request(path, body, headers)
            try:
                response: JsonObject = json.loads(response_body)
                if status == HTTPStatus.OK:
                    return response
                error = _parse_error(response)
            except (KeyError, TypeError, ValueError):
                raise RetryableError(f"response has HTTP status {status} and is not Connect JSON") from None
            raise error

        deadline = min(deadline, time.monotonic() + self.timeout_seconds)
        if procedure in _CONSENT_WRITES:
            return self.ledgers.retry_write(send_request, deadline)
        return self.ledgers.retry_request(
            send_request, deadline, retry_budget=RetryBudget(retry_budget), check_cancellation=check_cancellation
        )

    def list_studies(self) -> list[Study]:
        studies: list[Study] = []
        first_id = 1
        while first_id:
            page = self.call_ledger("StudyService/ListStudies", {"firstId": first_id})
            studies.extend(_parse_study(study) for study in page.get("studies", []))
            first_id = page.get("nextId", 0)
        return studies

    def get_study(self, name_or_id: str | int) -> Study:
        request = {"name" if isinstance(name_or_id, str) else "id": name_or_id}
        return _parse_study(self.call_ledger("StudyService/GetStudy", request)["study"])


def _build_tls_context(ca_certificate: str, credential_file: FilePath | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_flags |= NO_CHECK_TIME_FLAG
    context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(cadata=ca_certificate)
    except ssl.SSLError as error:
        raise InvalidDataError("ca_certificate is not a PEM certificate") from error
    if credential_file is not None:
        try:
            context.load_cert_chain(credential_file)
        except OSError as error:
            raise OSError(f"cannot load the credential {credential_file}: {error}") from error
    return context


def _parse_study(study: JsonObject) -> Study:
    terms = study["terms"]
    return Study(
        id=study["id"],
        name=study["name"],
        title=study.get("title", ""),
        owner=study.get("owner", ""),
        state=study["state"].removeprefix("STUDY_STATE_").lower(),
        terms_version=terms["version"],
        scope=Scope.parse_json(terms["scope"]),
        description=terms.get("description", ""),
        head_version=get_integer(study, "headVersion"),
        terms=Terms.parse_json(terms),
        round_ms=get_integer(study.get("config", {}), "durationMs"),
        is_suspended=study.get("reviewState") == "REVIEW_STATE_SUSPENDED",
        is_benchmark=study.get("benchmarkCluster", False),
    )


def _parse_error(response: JsonObject) -> RejectionError | RetryableError:
    code, message = response["code"], response.get("message", "")
    for detail in response.get("details", []):
        if detail["type"] == "fedfence.v1.Rejection":
            decoded = read_protobuf_fields(decode_base64(detail["value"]))
            fields = {number: value for number, value in decoded.items() if isinstance(value, int)}
            reason = _REJECTION_REASONS.get(fields.get(1, 0)) or code
            return RejectionError(reason, message, current_position=fields.get(3, 0), time_ms=fields.get(5, 0))
    return RetryableError(f"{code}: {message}") if code in _RETRYABLE_CODES else RejectionError(code, message)
