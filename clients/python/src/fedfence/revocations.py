"""Pending revocations, and the directory PATH.revocations, which the Go library uses too."""

import json
import re
import secrets
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from fedfence.consent import ALL_STUDIES
from fedfence.encoding import ID_SIZE, JsonObject, decode_id
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import FORMAT_VERSION, read_json_file, sync_directory, write_file


@dataclass(frozen=True)
class RevokedMandate:
    """What a device revocation names."""

    study: int
    position: int
    key_generation: int


@dataclass(frozen=True)
class RevocationRequest:
    """A patient's decision to revoke, until the ledger has answered it.

    Every write for it has its nonce, so any process can sign it again, also for a restored cluster.
    """

    # The cluster whose IDs and positions `study_id` and `mandates` have.
    cluster_id: bytes
    # 0 for all studies, or if only `study_name` is known.
    study_id: int
    study_name: str
    nonce: bytes = field(default_factory=lambda: secrets.token_bytes(ID_SIZE))
    # Those of the earlier pending requests that this one covers. They are not sent again.
    replaced_nonces: tuple[bytes, ...] = ()
    # Those that a linked device has found for the request.
    mandates: tuple[RevokedMandate, ...] = ()
    # Marks an entry that is never sent. It records, without a lock, that the ledger
    # has answered the requests of `replaced_nonces`, and that `mandates` have ended.
    is_answer: bool = False

    @classmethod
    def parse_json(cls, message: JsonObject) -> "RevocationRequest":
        return cls(
            decode_id(message["cluster_id"]),
            int(message["study"]),
            message.get("study_name", ""),
            decode_id(message["nonce"]),
            tuple(map(decode_id, message.get("replaced_nonces", []))),
            tuple(RevokedMandate(**mandate) for mandate in message.get("mandates", [])),
            bool(message.get("is_answer")),
        )

    def format_json(self) -> JsonObject:
        return {
            "nonce": self.nonce.hex(),
            "cluster_id": self.cluster_id.hex(),
            "study": self.study_id,
            "study_name": self.study_name,
            "replaced_nonces": [nonce.hex() for nonce in self.replaced_nonces],
            "mandates": [asdict(mandate) for mandate in self.mandates],
            "is_answer": self.is_answer,
        }

    def needs_lookup(self) -> bool:
        return not self.study_id and bool(self.study_name)

    def may_affect_study(self, study_id: int, name: str) -> bool:
        """Return True in doubt: for a request with only a name, if `name` is empty."""
        if self.needs_lookup():
            return name in ("", self.study_name)
        return self.study_id in (ALL_STUDIES, study_id)

    def covers_request(self, other: "RevocationRequest") -> bool:
        if self.study_name and self.study_name == other.study_name:
            return True
        return not self.needs_lookup() and self.study_id in (ALL_STUDIES, other.study_id)

    def list_nonces(self) -> tuple[bytes, ...]:
        return *self.replaced_nonces, self.nonce

    def bind_cluster(self, cluster_id: bytes) -> "RevocationRequest":
        """A request from before a restore finds its study by name, because a restore reuses study IDs."""
        if cluster_id == self.cluster_id:
            return self
        return replace(self, cluster_id=cluster_id, study_id=0 if self.study_name else self.study_id, mandates=())


class RevocationDirectory:
    """It has one file for each request, so that storing one needs no lock."""

    def __init__(self, path: Path, patient_id: bytes, cluster_ids: list[bytes] | None = None) -> None:
        """Without `cluster_ids`, the requests of any cluster are listed."""
        self._path, self._patient_id, self._cluster_ids = Path(f"{path}.revocations"), patient_id.hex(), cluster_ids

    def has_directory(self) -> bool:
        return self._path.is_dir()

    def list_requests(self, *, skips_errors: bool = False) -> tuple[list[RevocationRequest], list[bytes]]:
        """Also return the nonces of the damaged files. Those are not JSON, so no process can send them."""
        ignored = (OSError, InvalidDataError) if skips_errors else (FileNotFoundError,)
        requests, damaged_nonces, paths = [], [], []
        with suppress(*ignored):
            paths = sorted(path for path in self._path.iterdir() if re.fullmatch(r"[0-9a-f]{32}\.json", path.name))
        for path in paths:
            # A file is missing once another process has recorded the ledger's answer.
            with suppress(*ignored), report_malformed(f"revocation file {path}"):
                try:
                    content = read_json_file(path)
                except (json.JSONDecodeError, UnicodeDecodeError):
                    damaged_nonces.append(decode_id(path.stem))
                    continue
                request = RevocationRequest.parse_json(content)
                is_for_cluster = self._cluster_ids is None or request.cluster_id in self._cluster_ids
                if content["patient_id"] == self._patient_id and is_for_cluster:
                    requests.append(request)
        return requests, damaged_nonces

    def report_damage(self, damaged_nonces: list[bytes]) -> None:
        if damaged_nonces:
            raise InvalidDataError(
                f"{self._get_path(damaged_nonces[0])} is damaged, and may be an unsent revocation: "
                "revoke again if the patient did, and delete the file"
            )

    def write_request(self, request: RevocationRequest) -> None:
        self._path.mkdir(0o700, exist_ok=True)
        content = {"format_version": FORMAT_VERSION, "patient_id": self._patient_id} | request.format_json()
        write_file(self._get_path(request.nonce), json.dumps(content).encode())
        sync_directory(self._path.parent)

    def remove_requests(self, requests: list[RevocationRequest]) -> None:
        # A replaced request has fewer replaced_nonces than its replacement, and must not outlast it.
        for request in sorted(requests, key=lambda request: len(request.replaced_nonces)):
            self.remove_files(request.list_nonces())

    def remove_files(self, nonces: Iterable[bytes]) -> None:
        for nonce in nonces:
            self._get_path(nonce).unlink(missing_ok=True)

    def _get_path(self, nonce: bytes) -> Path:
        return self._path / f"{nonce.hex()}.json"
