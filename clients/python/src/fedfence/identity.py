"""Identity files, in the format of `fedfence patient enroll`."""

import secrets
from dataclasses import dataclass, field
from pathlib import Path

from fedfence.client import Client
from fedfence.consent import Header, SignedPayload
from fedfence.consent_state import ConsentState
from fedfence.encoding import ID_SIZE, JsonObject, decode_id
from fedfence.errors import InvalidDataError, report_malformed
from fedfence.files import read_json_file, write_json_file
from fedfence.keys import PrivateKey

# Version 1 lacks the signed terms.
_FORMAT_VERSION = 2


@dataclass
class Identity:
    cluster_id: bytes
    patient_id: bytes
    patient_key: PrivateKey
    device_key: PrivateKey
    # Names of granted studies, so that a revocation by name needs no lookup.
    study_ids: dict[str, int] = field(default_factory=dict)
    state: ConsentState = field(default_factory=ConsentState)
    # The file as it was read. Saving keeps the keys that this library does not use.
    content: JsonObject = field(default_factory=dict, repr=False)

    @classmethod
    def generate_keys(cls, client: Client, algorithm: str) -> "Identity":
        patient_key, device_key = PrivateKey.generate_random(algorithm), PrivateKey.generate_random(algorithm)
        return cls(client.cluster_id, secrets.token_bytes(ID_SIZE), patient_key, device_key)

    @classmethod
    def load_file(cls, path: Path, client: Client) -> "Identity":
        with report_malformed(f"identity file {path}"):
            content = read_json_file(path, max_version=_FORMAT_VERSION)
            identity = cls(
                decode_id(content["cluster_id"]),
                decode_id(content["patient_id"]),
                PrivateKey.parse_text(content["patient_key"]),
                PrivateKey.parse_text(content["device_key"]),
                dict(content.get("study_ids", {})),
                ConsentState.parse_json(content["state"]),
                content,
            )
            if identity.cluster_id in client.previous_cluster_ids:
                # The restore from a backup ended every mandate.
                identity.cluster_id, identity.study_ids = client.cluster_id, {}
                identity.state = ConsentState(
                    identity.state.key_generation, uses_authorized_key=identity.state.uses_authorized_key
                )
            if identity.cluster_id != client.cluster_id:
                raise InvalidDataError(f"cluster_id is {identity.cluster_id.hex()}, expected {client.cluster_id.hex()}")
            for write in identity.state.list_writes():
                write.verify_write(identity.cluster_id, identity.patient_id, identity.patient_key.public_key)
        return identity

    def save_file(self, path: Path) -> None:
        """The caller must hold the lock from before it loads the identity."""
        content = {
            "format_version": _FORMAT_VERSION,
            "cluster_id": self.cluster_id.hex(),
            "patient_id": self.patient_id.hex(),
            "patient_key": self.patient_key.format_text(),
            "device_key": self.device_key.format_text(),
            "study_ids": self.study_ids,
            "state": self.state.format_json(),
        }
        write_json_file(path, self.content | content)

    def build_header(self) -> Header:
        return Header(self.cluster_id, self.patient_id, self.state.key_generation)

    def sign_payload(self, payload: bytes) -> SignedPayload:
        return SignedPayload.sign_payload(payload, self.patient_key, is_patient_key=not self.state.uses_authorized_key)
