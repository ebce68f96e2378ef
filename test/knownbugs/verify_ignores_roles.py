"""`verify` must reject a signed export with a command whose recorded credential has a role that may not send it."""

import base64
import hashlib
import json
import os
import struct

from api_harness import Key, Patient, SetupError, build_terms, run_case
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

APPROVE, REINSTATE = 1, 4


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(fields):
    """fields maps Protobuf field numbers to integers, bytes or nested dictionaries."""
    encoded = b""
    for number, value in fields.items():
        if isinstance(value, int):
            encoded += encode_varint(number << 3) + encode_varint(value)
        else:
            value = encode_message(value) if isinstance(value, dict) else value
            encoded += encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
    return encoded


def compute_root(leaves):
    if len(leaves) == 1:
        return hashlib.sha256(b"\0" + leaves[0]).digest()
    left_count = 1 << (len(leaves) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + compute_root(leaves[:left_count]) + compute_root(leaves[left_count:])).digest()


def read_leaves(path):
    with open(path, "rb") as file:
        file.readline(), file.read(struct.unpack(">I", file.read(4))[0])
        return [file.read(struct.unpack(">I", length)[0] + 32)[:-32] for length in iter(lambda: file.read(4), b"")]


def write_export(cluster, path, leaves):
    """Signs the export with the test cluster's own checkpoint key, as a ledger without the role check would."""
    with open(os.path.join(cluster.path, "nodes", "ledger-0", "node.json")) as file:
        _, _, origin, key_hash, encoded_key = json.load(file)["checkpoint_signing_key"].split("+", 4)
    text = f"{origin}\n{len(leaves)}\n{base64.b64encode(compute_root(leaves)).decode()}\n"
    signature = Ed25519PrivateKey.from_private_bytes(base64.b64decode(encoded_key)[1:]).sign(text.encode())
    checkpoint = f"{text}\n\u2014 {origin} {base64.b64encode(bytes.fromhex(key_hash) + signature).decode()}\n".encode()
    with open(path, "wb") as file:
        file.write(b"fedfence/export/1\n" + struct.pack(">I", len(checkpoint)) + checkpoint)
        file.writelines(struct.pack(">I", len(leaf)) + leaf + compute_root([leaf]) for leaf in leaves)


def check_roles(cluster, is_control):
    cluster.start_nodes()
    config, pending_terms = {"durationMs": 1000, "cohortSize": 10, "clipNorm": 1}, build_terms(title="Pending")
    suspended = cluster.create_study("suspended", build_terms(), config)
    cluster.review_study(suspended["id"], "SUSPEND")
    pending = cluster.create_study("pending", pending_terms, config, is_approved=False)
    patient = Patient(cluster)
    time_ms = int(patient.revoke_consent(0)["timeMs"])
    cluster.run_command("ledger", "export", "-o", "honest.export")
    leaves = read_leaves(os.path.join(cluster.directory, "honest.export"))
    format_version = leaves[-1][1]  # The value of field 1, which is the first.
    credentials = {
        entry["role"]: entry for entry in json.loads(cluster.run_command("credential", "list", "--json").stdout)
    }

    def verify_with_record(role, command, effects):
        """Returns the result of `verify` for the export with one more record, from the default credential of role."""
        entry = credentials[role]
        credential = {
            1: bytes.fromhex(entry["serial_number"]),
            2: f"{role}/{entry['name']}".encode(),
            3: entry["expiry_ms"],
        }
        record = {
            1: format_version,
            2: len(leaves) + 1,
            3: time_ms,
            4: {1: os.urandom(16), 2: entry["name"].encode(), 20: credential, **command},
            **effects,
        }
        write_export(cluster, os.path.join(cluster.directory, "extended.export"), [*leaves, encode_message(record)])
        return cluster.run_command("verify", "extended.export", check=False)

    commands = [
        ("approval", "reviewer", {17: {1: pending["id"], 2: APPROVE, 3: hashlib.sha256(pending_terms).digest()}}, {}),
        ("reinstatement", "reviewer", {17: {1: suspended["id"], 2: REINSTATE}}, {}),
        ("key rotation", "registrar", {7: {1: patient.id, 2: Key().public_key}}, {8: 2}),
        ("credential revocation", "operator", {16: {2: b"auditor/auditor"}}, {}),
    ]
    accepted_names = []
    for name, permitted_role, command, effects in commands:
        if (result := verify_with_record(permitted_role, command, effects)).returncode != 0:
            raise SetupError(f"`verify` refused the {name} from the role {permitted_role}: {result.stderr.strip()}")
        if not is_control and verify_with_record("researcher", command, effects).returncode == 0:
            accepted_names.append(name)
    return (
        not accepted_names,
        f"`verify` exited with 0 for these records with the credential researcher/researcher: {accepted_names}, expected none",
    )


run_case(check_roles, ledger_count=1, aggregator_count=0)
