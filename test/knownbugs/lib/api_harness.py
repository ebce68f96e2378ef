"""Starts a fedfence cluster as separate processes on loopback, and calls its control API in JSON."""

import base64
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback

from ports import reserve_ports

FEDFENCE = os.environ.get("FEDFENCE", "fedfence")


class SetupError(Exception):
    """The test could not establish its precondition."""


def encode_base64(data):
    return base64.b64encode(data).decode()


def new_request_id():
    return encode_base64(os.urandom(16))


def wait_until(condition, description, timeout_seconds=40):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.1)
    raise SetupError(f"timeout of {timeout_seconds} s while waiting for {description}")


class Cluster:
    def __init__(self, ledger_count=3, aggregator_count=1):
        self.directory = tempfile.mkdtemp()
        self.path = os.path.join(self.directory, "cluster")
        self.ledger_count, self.aggregator_count = ledger_count, aggregator_count
        self.processes, self.contexts = {}, {}

    def initialize_directory(self):
        self.run_command(
            "init",
            "--ledgers",
            self.ledger_count,
            "--aggregators",
            max(self.aggregator_count, 1),
            "--base-port",
            reserve_ports(24),
        )
        self.load_description()

    def load_description(self):
        with open(os.path.join(self.path, "cluster.json")) as file:
            self.description = json.load(file)
        self.id, self.contexts = bytes.fromhex(self.description["id"]), {}

    def start_nodes(self):
        if not os.path.exists(self.path):
            self.initialize_directory()
        for index in range(self.ledger_count):
            self.start_node(f"ledger-{index}")
        for index in range(self.aggregator_count):
            self.start_node(f"aggregator-{index}")
        self.wait_until_serving()

    def wait_until_serving(self):
        for index in range(self.ledger_count):
            wait_until(
                lambda index=index: (
                    self.call_procedure("StudyService/GetClusterInfo", {}, node=index)[1]
                    .get("cluster", {})
                    .get("clusterVersion", 0)
                    >= 2
                ),
                f"ledger-{index} to serve",
            )

    def start_node(self, name, *arguments, prefix=()):
        role = "aggregator" if name.startswith("aggregator") else "ledger"
        with open(self.get_log_path(name), "ab") as log:
            self.processes[name] = subprocess.Popen(
                [*prefix, FEDFENCE, role, "--node", os.path.join(self.path, "nodes", name), *arguments],
                stdout=log,
                stderr=log,
                env={**os.environ, "GOMAXPROCS": "4"},
            )

    def get_log_path(self, name):
        return os.path.join(self.directory, name + ".log")

    def list_exited_nodes(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def get_memory_mib(self, name, field="VmRSS"):
        with open(f"/proc/{self.processes[name].pid}/status") as file:
            return next((int(line.split()[1]) // 1024 for line in file if line.startswith(field)), 0)

    def stop_nodes(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    def run_command(self, *arguments, check=True, timeout_seconds=120):
        result = subprocess.run(
            [FEDFENCE, "--cluster", self.path, *map(str, arguments)],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
            stdin=subprocess.DEVNULL,
        )
        if check and result.returncode != 0:
            raise SetupError(
                f"fedfence {' '.join(map(str, arguments))} exited with {result.returncode}: {result.stderr.strip()[-400:]!r}"
            )
        return result

    def get_credential_path(self, credential):
        """credential is a role with a default credential, or the path of a PEM file."""
        return (
            credential if credential.endswith(".pem") else os.path.join(self.path, "credentials", credential + ".pem")
        )

    def issue_credential(self, role, name, *arguments):
        path = os.path.join(self.directory, f"{role}-{name}-{os.urandom(3).hex()}.pem")
        self.run_command("credential", "issue", role, name, "-o", path, *arguments)
        return path

    def get_tls_context(self, credential=None):
        if credential not in self.contexts:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname = False
            context.load_verify_locations(cadata=self.description["ca_certificate"])
            if credential:
                context.load_cert_chain(self.get_credential_path(credential))
            self.contexts[credential] = context
        return self.contexts[credential]

    def open_connection(self, credential=None, node=0, timeout_seconds=30, kind="ledgers"):
        host, port = self.description[kind][node]["address"].rsplit(":", 1)
        return http.client.HTTPSConnection(
            host, int(port), context=self.get_tls_context(credential), timeout=timeout_seconds
        )

    def call_procedure(self, procedure, request, credential=None, node=0, connection=None, timeout_seconds=30):
        """Returns the HTTP status and the decoded response body."""
        active = connection or self.open_connection(credential, node, timeout_seconds)
        try:
            active.request(
                "POST", "/fedfence.v1." + procedure, json.dumps(request).encode(), {"Content-Type": "application/json"}
            )
            response = active.getresponse()
            return response.status, json.loads(response.read() or b"{}")
        finally:
            if connection is None:
                active.close()

    def require_call(self, procedure, request, credential=None, **options):
        status, body = self.call_procedure(procedure, request, credential, **options)
        if status != 200:
            raise SetupError(f"{procedure} returned status {status}: {body.get('message')}")
        return body

    def create_study(self, name, terms, config, model=None, credential="researcher", is_approved=True, **fields):
        study = self.require_call(
            "StudyService/CreateStudy",
            {
                "requestId": new_request_id(),
                "name": name,
                "terms": {"document": encode_base64(terms)},
                "config": config,
                "initialModel": encode_base64(model or build_model()),
                **fields,
            },
            credential,
            timeout_seconds=120,
        )["study"]
        return self.review_study(study["id"]) if is_approved else study

    def get_study(self, study_id):
        return self.require_call("StudyService/GetStudy", {"id": study_id}, "reviewer")["study"]

    def review_study(self, study_id, decision="APPROVE", **fields):
        study, review = (
            self.get_study(study_id),
            {"studyId": study_id, "decision": "REVIEW_DECISION_" + decision, **fields},
        )
        if decision in ("APPROVE", "REJECT"):
            review.update(termsHash=study.get("pendingTerms", {}).get("hash", ""), config=study.get("pendingConfig"))
        return self.require_call(
            "StudyService/ReviewStudy", {"requestId": new_request_id(), "review": review}, "reviewer"
        )["study"]


def encode_prefixed(value):
    value = value.encode() if isinstance(value, str) else value
    return bytes([len(value)]) + value


def encode_text(value):
    return struct.pack(">H", len(value.encode())) + value.encode()


def build_terms(
    title="Test study",
    description="A test.",
    compensation=10,
    currency="USD",
    min_contributor_count=1,
    budget=0,
    charge=0,
    fields=(("heart", ("rate",)),),
):
    document = (
        encode_prefixed("fedfence/terms/1")
        + encode_text("research")
        + struct.pack(">Q", compensation)
        + encode_text(currency)
    )
    document += struct.pack(">IQQH", min_contributor_count, budget, charge, len(fields))
    for name, columns in fields:
        document += encode_text(name) + struct.pack(">H", len(columns)) + b"".join(map(encode_text, columns))
    return (
        document
        + struct.pack(">HH", 0, 1)
        + b"".join(map(encode_text, ["en", title, description, ""] + [""] * len(fields)))
    )


def build_model(tensors=(("weight", "F32", [4], bytes(16)),), metadata=None):
    header, data = {"__metadata__": metadata} if metadata else {}, b""
    for name, data_type, shape, content in tensors:
        header[name] = {"dtype": data_type, "shape": shape, "data_offsets": [len(data), len(data) + len(content)]}
        data += content
    encoded = json.dumps(header).encode()
    encoded += b" " * (-len(encoded) % 8)
    return struct.pack("<Q", len(encoded)) + encoded + data


class Key:
    def __init__(self):
        from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

        self.private_key = Ed25519PrivateKey.generate()
        self.public_key = b"\x01" + self.private_key.public_key().public_bytes_raw()

    def sign_message(self, message):
        return self.private_key.sign(message)


class Patient:
    def __init__(self, cluster):
        self.cluster, self.id, self.key, self.device_key, self.key_generation = cluster, os.urandom(16), Key(), Key(), 1
        self.positions, self.mandate_indexes = {}, {}
        cluster.require_call(
            "RegistrarService/EnrollPatients",
            {"enrollments": [{"patientId": encode_base64(self.id), "publicKey": encode_base64(self.key.public_key)}]},
            "registrar",
        )

    def sign_payload(self, tag, fields, signer=None):
        payload = (
            encode_prefixed(tag)
            + self.cluster.id
            + os.urandom(16)
            + self.id
            + struct.pack(">I", self.key_generation)
            + fields
        )
        signed = {
            "payload": encode_base64(payload),
            "signature": encode_base64((signer or self.key).sign_message(payload)),
        }
        return {**signed, "signerKey": encode_base64(signer.public_key)} if signer else signed

    def sign_grant(self, study, expiry_ms=None, scope=None, signer=None):
        scope = scope or study["terms"]["scope"]
        fields = struct.pack(
            ">IQ", study["id"], max(self.positions.get(study["id"], 0), self.positions.get(0, 0))
        ) + base64.b64decode(study["terms"]["hash"])
        fields += (
            encode_prefixed(scope["purpose"])
            + bytes([len(scope["fields"])])
            + b"".join(map(encode_prefixed, scope["fields"]))
        )
        fields += struct.pack(">Q", int(scope.get("compensation", 0))) + encode_prefixed(scope["currency"])
        fields += struct.pack(">qB", expiry_ms or int(time.time() * 1000) + 86_400_000, 1) + encode_prefixed(
            self.device_key.public_key
        )
        return self.sign_payload("fedfence/grant/2", fields, signer)

    def grant_consent(self, study, **options):
        receipt = self.cluster.require_call("PatientService/Write", {"write": self.sign_grant(study, **options)})[
            "receipt"
        ]
        self.positions[study["id"]], self.mandate_indexes[study["id"]] = (
            int(receipt["position"]),
            receipt["granted"].get("index", 0),
        )
        return receipt

    def sign_revocation(self, study_id):
        return self.sign_payload("fedfence/revocation/1", struct.pack(">I", study_id))

    def revoke_consent(self, study_id):
        receipt = self.cluster.require_call("PatientService/Write", {"write": self.sign_revocation(study_id)})[
            "receipt"
        ]
        self.positions[study_id] = int(receipt["position"])
        return receipt

    def sign_audit_request(self):
        return self.sign_payload("fedfence/audit-request/1", struct.pack(">q", int(time.time() * 1000)))


def run_case(test_case, **options):
    """test_case takes the cluster and is_control, and returns is_passed and a description of the result."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(**options)
    try:
        is_passed, description = test_case(cluster, os.environ.get("CASE_CONTROL") == "1")
        line, exit_status = ("PASS: " if is_passed else "FAIL: ") + description, 0 if is_passed else 1
    except Exception as error:
        traceback.print_exc()
        line, exit_status = f"ERROR: {error!r}", 2
    finally:
        cluster.stop_nodes()
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(line, flush=True)
    sys.exit(exit_status)
