"""The cosignatures of the exchange's witness in a receipt file."""

import hashlib
import json
from contextlib import suppress
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from fedfence.encoding import JsonObject, Reader, decode_base64, read_protobuf_fields
from fedfence.errors import InvalidDataError, report_malformed

_PROOF_HEADER = "c2sp.org/tlog-proof@v1"
_LIST_NAME = "fedfence/witness-replicas/1"
_BINDING_DOMAIN = "fedfence/witness-binding/1"
_MAJORITY = 2
_KEY_ID_SIZE, _TIMESTAMP_SIZE, _SIGNATURE_SIZE, _ID_SIZE = 4, 8, 64, 16
# Field numbers in fedfence.v1.Command. Field 1 of each is a signed payload, or a patient ID.
_SIGNED_KINDS = {4: "grant", 5: "revocation", 50: "key_authorization", 100: "device_link", 101: "device_removal"}
_REGISTRAR_KINDS = {6: "registrar_revoke", 7: "rotate_key"}
_RESTORE_FIELD = 15


@dataclass(frozen=True)
class Cosigning:
    """The replicas of the witness that have cosigned a checkpoint with a record."""

    witness: str
    replicas: tuple[str, ...]
    kind: str
    """The record's command, such as "revocation" or "grant"."""

    @property
    def is_cosigned(self) -> bool:
        """Whether the replicas are a majority. Until then, show a revocation as unconfirmed."""
        return len(self.replicas) >= _MAJORITY


def check_cosigning(
    receipt_file: str, witness: JsonObject, cluster_ids: list[bytes], patient_id: bytes, position: int
) -> Cosigning:
    """Verify that the receipt proves the patient's record at `position`. No key of the ledger is trusted."""
    with report_malformed("receipt"):
        proof, checkpoint, signature_lines = receipt_file.split("\n\n")
        header, extra_line, _, *hash_lines = proof.split("\n")
        origin, size, root = checkpoint.split("\n")
        if header != _PROOF_HEADER or origin not in [f"fedfence/{cluster_id.hex()}" for cluster_id in cluster_ids]:
            raise InvalidDataError("it is not a proof in a checkpoint of this exchange")
        content = decode_base64(extra_line.removeprefix("extra ")).decode().split("\n")[1]
        record = _get_bytes(decode_base64(content), 1)
        if _compute_root(record, position - 1, int(size), list(map(decode_base64, hash_lines))) != decode_base64(root):
            raise InvalidDataError(f"its checkpoint does not have its record at position {position}")
        signatures = {name: decode_base64(encoded) for _, name, encoded in map(str.split, signature_lines.splitlines())}
        replicas = _list_cosigners(witness, f"{checkpoint}\n", signatures)
        return Cosigning(witness["name"], replicas, _get_kind(_get_bytes(record, 4), patient_id))


def _get_bytes(message: bytes, number: int) -> bytes:
    value = read_protobuf_fields(message).get(number)
    return value if isinstance(value, bytes) else b""


def _get_kind(command: bytes, patient_id: bytes) -> str:
    for number in read_protobuf_fields(command):
        if number == _RESTORE_FIELD:
            return "restore"
        if number in _REGISTRAR_KINDS and _get_bytes(_get_bytes(command, number), 1) == patient_id:
            return _REGISTRAR_KINDS[number]
        if number in _SIGNED_KINDS:
            # A payload begins with its tag, a cluster ID, a nonce and the patient ID.
            payload = Reader(_get_bytes(_get_bytes(command, number), 1))
            payload.read_prefixed()
            if payload.read_bytes(3 * _ID_SIZE)[-_ID_SIZE:] == patient_id:
                return _SIGNED_KINDS[number]
    raise InvalidDataError("its record is not a write of this patient")


def _compute_root(leaf: bytes, index: int, size: int, siblings: list[bytes]) -> bytes:
    """Follow an inclusion proof of RFC 6962, whose last hash is a child of the root."""
    if not 0 <= index < size or (size == 1) != (not siblings):
        raise InvalidDataError(f"its inclusion proof does not fit index {index} and size {size}")
    if size == 1:
        return hashlib.sha256(b"\0" + leaf).digest()
    left_size = 1 << (size - 1).bit_length() - 1
    if index < left_size:
        children = _compute_root(leaf, index, left_size, siblings[:-1]) + siblings[-1]
    else:
        children = siblings[-1] + _compute_root(leaf, index - left_size, size - left_size, siblings[:-1])
    return hashlib.sha256(b"\1" + children).digest()


def _is_valid(public_key: bytes, signature: bytes, message: bytes) -> bool:
    with suppress(InvalidSignature):
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
        return True
    return False


def _list_cosigners(witness: JsonObject, checkpoint: str, signatures: dict[str, bytes]) -> tuple[str, ...]:
    """Return the listed replicas with a valid c2sp.org/tlog-cosignature, and a valid binding to that list."""
    signed_list = signatures.get(_LIST_NAME, b"")[_KEY_ID_SIZE:]
    signature, content = signed_list[:_SIGNATURE_SIZE], signed_list[_SIGNATURE_SIZE:]
    if not _is_valid(decode_base64(witness["root_key"]), signature, f"{_LIST_NAME} ".encode() + content):
        return ()
    binding_message = f"{_BINDING_DOMAIN}\n{hashlib.sha256(signed_list).hexdigest()}\n{checkpoint}".encode()
    names_by_key = {}
    for replica in json.loads(content)["replicas"]:
        key, key_name = decode_base64(replica["cosigning_key"]), f"{witness['name']}/{replica['name']}"
        key_id, line = hashlib.sha256(key_name.encode() + b"\n\4" + key).digest(), signatures.get(key_name, b"")
        timestamp = int.from_bytes(line[_KEY_ID_SIZE : _KEY_ID_SIZE + _TIMESTAMP_SIZE], "big")
        message = f"cosignature/v1\ntime {timestamp}\n{checkpoint}".encode()
        binding = signatures.get(f"{_BINDING_DOMAIN}/{replica['name']}", b"")[_KEY_ID_SIZE:]
        if (
            line.startswith(key_id[:_KEY_ID_SIZE])
            and _is_valid(key, line[_KEY_ID_SIZE + _TIMESTAMP_SIZE :], message)
            and _is_valid(key, binding, binding_message)
        ):
            names_by_key[key] = replica["name"]
    return tuple(names_by_key.values())
