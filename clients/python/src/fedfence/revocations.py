"""The outbox of revocations and device removals, in the directory PATH.revocations, which the Go library uses too."""

import json
import re
import secrets
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from fedfence.client import Client
from fedfence.consent import ALL_STUDIES, Grant, SignedPayload
from fedfence.encoding import ID_SIZE, JsonObject, decode_base64, decode_id, encode_base64
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FORMAT_VERSION, create_directory, read_json_file, sync_directory, write_file

# It keeps an earlier release from taking a device removal for a revocation of all studies.
_REMOVAL_FORMAT_VERSION = 2
_READ_ERRORS = (OSError, ValueError, TypeError, KeyError, AttributeError, InvalidDataError)


@dataclass(frozen=True)
class RevokedMandate:
    """What a device revocation names."""

    study: int
    position: int
    key_generation: int


@dataclass(frozen=True)
class Answer:
    """The ledger's final answer to a RevocationRequest."""

    cluster_id: bytes
    # That of the receipt. It is 0 after a rejection, and for a linked device.
    position: int

    @classmethod
    def parse_json(cls, message: JsonObject | None) -> "Answer | None":
        return cls(decode_id(message["cluster_id"]), int(message["position"])) if message else None

    def format_json(self) -> JsonObject:
        return {"cluster_id": self.cluster_id.hex(), "position": self.position}


@dataclass(frozen=True)
class RevocationRequest:
    """An entry of the outbox: a patient's decision to revoke, or to remove a device. No entry is replaced or deleted.

    The ledger identifies it by its nonce, also after a restore, so any process may send it again.
    """

    # The cluster whose IDs and positions `study_id` and `mandates` have.
    cluster_id: bytes
    # 0 for all studies, or if only `study_name` is known.
    study_id: int = ALL_STUDIES
    study_name: str = ""
    nonce: bytes = field(default_factory=lambda: secrets.token_bytes(ID_SIZE))
    # 0 in a request of an earlier release, which has that of the state.
    key_generation: int = 0
    # It selects the removal of that device.
    device_key: bytes = b""
    # Those that a linked device has found for the request, or that a rejected request stopped.
    mandates: tuple[RevokedMandate, ...] = ()
    answer: Answer | None = None
    # Only release 1716145b set these. Their requests are never sent.
    replaced_nonces: tuple[bytes, ...] = ()
    # A removal that a ledger below cluster version 4 has answered. It is sent with each later grant or revocation.
    is_deferred: bool = False
    # A linked device's revocations of `mandates` while they have no answer. They outlast a loss of its key.
    signed_writes: tuple[SignedPayload, ...] = ()
    # The latest of the `mandates` that a linked device has ended. A restored cluster must end those up to it again.
    last_ended_grant: Answer | None = None
    # That of the linked device's key that made the request. A request of an earlier release has none.
    signer_fingerprint: bytes = b""

    @classmethod
    def parse_json(cls, message: JsonObject) -> "RevocationRequest":
        # Release 1716145b stored an answer as a request of its own.
        answer = message | {"position": 0} if message.get("is_answer") else message.get("answer")
        return cls(
            decode_id(message["cluster_id"]),
            int(message["study"]),
            message.get("study_name", ""),
            decode_id(message["nonce"]),
            int(message.get("key_generation", 0)),
            decode_base64(message.get("device_key", "")),
            tuple(RevokedMandate(**mandate) for mandate in message.get("mandates", [])),
            Answer.parse_json(answer),
            tuple(map(decode_id, message.get("replaced_nonces", []))),
            bool(message.get("is_deferred")),
            tuple(map(SignedPayload.parse_json, message.get("signed_writes", []))),
            Answer.parse_json(message.get("last_ended_grant")),
            bytes.fromhex(message.get("signer_fingerprint", "")),
        )

    def format_json(self) -> JsonObject:
        optional = {
            "study_name": self.study_name,
            "key_generation": self.key_generation,
            "device_key": encode_base64(self.device_key),
            "mandates": [asdict(mandate) for mandate in self.mandates],
            "answer": self.answer and self.answer.format_json(),
            "replaced_nonces": [nonce.hex() for nonce in self.replaced_nonces],
            "is_deferred": self.is_deferred,
            "signed_writes": [write.format_json() for write in self.signed_writes],
            "last_ended_grant": self.last_ended_grant and self.last_ended_grant.format_json(),
            "signer_fingerprint": self.signer_fingerprint.hex(),
        }
        required = {"nonce": self.nonce.hex(), "cluster_id": self.cluster_id.hex(), "study": self.study_id}
        return required | {key: value for key, value in optional.items() if value}

    def needs_lookup(self) -> bool:
        return not self.study_id and bool(self.study_name)

    def is_for_all_studies(self) -> bool:
        return not (self.study_id or self.study_name or self.device_key)

    def needs_sending(self) -> bool:
        """Return True also for a request that only a replaced cluster has acknowledged."""
        if not self.answer:
            return True
        return bool(self.answer.position or self.last_ended_grant) and self.answer.cluster_id != self.cluster_id

    def has_ended_grant(self, grant: Grant, position: int, study_name: str, cluster_ids: list[bytes]) -> bool:
        """Return whether an answered request of a linked device follows `grant`, which a restore may have revived.

        A restore keeps the positions and study IDs of the grants that it replays, and a later grant signs a later ID.
        """
        last = self.last_ended_grant
        if not last or last.cluster_id not in cluster_ids or position > last.position:
            return False
        is_earlier = grant.header.cluster_id in cluster_ids[: cluster_ids.index(last.cluster_id) + 1]
        return is_earlier and self.may_end_mandate(grant.study_id, study_name, ())

    def may_end_mandate(self, study_id: int, name: str, device_keys: tuple[bytes, ...]) -> bool:
        """Return True in doubt: for a request with only a name, if `name` is empty."""
        if self.device_key:
            return self.device_key in device_keys
        if self.needs_lookup():
            return name in ("", self.study_name)
        return self.study_id in (ALL_STUDIES, study_id)

    def bind_cluster(self, cluster_id: bytes) -> "RevocationRequest":
        """A request from before a restore finds its study by name, because a restore reuses study IDs."""
        if cluster_id == self.cluster_id:
            return self
        study_id = 0 if self.study_name else self.study_id
        return replace(self, cluster_id=cluster_id, study_id=study_id, mandates=(), signed_writes=())


class RevocationDirectory:
    """It has one file for each request, so that storing one needs no lock. An answered one moves to a subdirectory.

    Another subdirectory has a copy of each request, which is read only in place of a damaged file.
    """

    def __init__(self, path: Path, patient_id: bytes, client: Client | None = None) -> None:
        """Without `client`, the requests of any exchange are listed."""
        self._path, self._patient_id, self._client = Path(f"{path}.revocations"), patient_id.hex(), client
        self._answered_path, self._copy_path = self._path / "answered", self._path / "copies"

    def list_requests(self, *, skips_errors: bool = False) -> tuple[list[RevocationRequest], list[bytes]]:
        """Also return the nonces of the damaged files. Those are not JSON and have no copy, so nobody can send them."""
        # A pending file is removed after its answer is stored, so this order misses neither.
        pending, damaged_nonces = self._read_files(self._path, skips_errors)
        answered, damaged_answers = self._read_files(self._answered_path, skips_errors)
        return list(
            {request.nonce: request for request in pending + answered}.values()
        ), damaged_nonces + damaged_answers

    def _read_files(self, directory: Path, skips_errors: bool) -> tuple[list[RevocationRequest], list[bytes]]:
        ignored = (OSError, InvalidDataError) if skips_errors else (FileNotFoundError,)
        requests, damaged_nonces, paths = [], [], []
        with suppress(*ignored):
            paths = sorted(path for path in directory.iterdir() if re.fullmatch(r"[0-9a-f]{32}\.json", path.name))
        for path in paths:
            # A file is missing once another process has recorded the ledger's answer.
            with suppress(*ignored), report_malformed(f"revocation file {path}"):
                try:
                    content = self._read_file_or_copy(path)
                except (json.JSONDecodeError, UnicodeDecodeError):
                    damaged_nonces.append(decode_id(path.stem))
                    continue
                request = RevocationRequest.parse_json(content)
                is_for_exchange = not self._client or request.cluster_id in self._client.list_cluster_ids()
                if content["patient_id"] == self._patient_id and is_for_exchange:
                    requests.append(request)
        return requests, damaged_nonces

    def _read_file_or_copy(self, path: Path) -> JsonObject:
        try:
            return read_json_file(path, max_version=_REMOVAL_FORMAT_VERSION)
        except FileNotFoundError:
            raise
        except _READ_ERRORS:
            with suppress(*_READ_ERRORS):
                return read_json_file(self._copy_path / path.name, max_version=_REMOVAL_FORMAT_VERSION)
            raise

    def report_damage(self, damaged_nonces: list[bytes]) -> None:
        if damaged_nonces:
            path = self._get_path(damaged_nonces[0])
            raise InvalidDataError(
                f"{path if path.exists() else self._answered_path / path.name} is damaged, "
                "and may be an unsent revocation: revoke again if the patient did, and delete the file"
            )

    def write_request(self, request: RevocationRequest) -> None:
        directory = self._answered_path if request.answer else self._path
        version = _REMOVAL_FORMAT_VERSION if request.device_key else FORMAT_VERSION
        content = {"format_version": version, "patient_id": self._patient_id} | request.format_json()
        self._write_file(directory, request.nonce, content)
        if request.answer:
            self.remove_pending_request(request)
        self._write_file(self._copy_path, request.nonce, content)

    def _write_file(self, directory: Path, nonce: bytes, content: JsonObject) -> None:
        paths = dict.fromkeys([self._path, directory])
        for path in paths:
            create_directory(path)
        write_file(directory / self._get_path(nonce).name, json.dumps(content).encode())
        for path in paths:
            sync_directory(path.parent)

    def remove_pending_request(self, request: RevocationRequest) -> None:
        for nonce in *request.replaced_nonces, request.nonce:
            self._get_path(nonce).unlink(missing_ok=True)

    def remove_damaged_files(self) -> None:
        for directory in self._path, self._answered_path:
            for nonce in self._read_files(directory, skips_errors=True)[1]:
                (directory / self._get_path(nonce).name).unlink(missing_ok=True)

    def _get_path(self, nonce: bytes) -> Path:
        return self._path / f"{nonce.hex()}.json"
