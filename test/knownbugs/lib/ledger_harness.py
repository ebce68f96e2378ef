"""Starts fedfence nodes as separate processes and calls their control API."""

import base64
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

FEDFENCE = os.environ["FEDFENCE"]
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def encode_base64(data):
    return base64.b64encode(data).decode()


def allocate_addresses(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = [f"127.0.0.1:{s.getsockname()[1]}" for s in sockets]
    for s in sockets:
        s.close()
    return addresses


def wait_until(condition, timeout):
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def require_true(value, message):
    if not value:
        raise RuntimeError(message)
    return value


class Patient:
    def __init__(self):
        self.id, self.key = os.urandom(16), Ed25519PrivateKey.generate()
        self.public_key = b"\x01" + self.key.public_key().public_bytes_raw()


class Cluster:
    def __init__(self):
        self.root = tempfile.mkdtemp()
        self.directory = os.path.join(self.root, "cluster")
        self.processes, self.tls_contexts = {}, {}

    def create_nodes(self, ledger_count):
        addresses = allocate_addresses(ledger_count + 2)
        arguments = ["init", "--aggregator-address", ",".join(addresses[-2:])]
        for address in addresses[:-2]:
            arguments += ["--ledger-address", address]
        self.run_command(*arguments)
        self.load_cluster_file()
        return list(self.addresses)

    def add_node(self, kind):
        previous_names = set(self.addresses)
        self.run_command("init", "add", kind, allocate_addresses(1)[0])
        self.load_cluster_file()
        return (set(self.addresses) - previous_names).pop()

    def load_cluster_file(self):
        with open(os.path.join(self.directory, "cluster.json")) as file:
            content = json.load(file)
        self.id = bytes.fromhex(content["id"])
        self.addresses = {node["name"]: node["address"] for node in content["ledgers"] + content.get("gateways", [])}
        for role in ("patient", "registrar", "operator", "auditor", "researcher", "reviewer"):
            context = self.tls_contexts[role] = ssl.create_default_context(cadata=content["ca_certificate"])
            if role != "patient":
                context.load_cert_chain(os.path.join(self.directory, "credentials", role + ".pem"))

    def run_command(self, *arguments, check=True, timeout=120):
        result = subprocess.run(
            [FEDFENCE, *arguments, "--cluster", self.directory],
            capture_output=True,
            text=True,
            timeout=timeout,
            cwd=self.root,
        )
        require_true(not check or result.returncode == 0, f"fedfence {' '.join(arguments)}: {result.stderr.strip()}")
        return result

    def get_data_directory(self, name):
        return os.path.join(self.directory, "nodes", name, "data")

    def start_process(self, name, command):
        with open(os.path.join(self.root, name + ".log"), "ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "4"}
            )

    def start_node(self, name, *arguments):
        kind = "aggregator" if name.startswith("aggregator") else "ledger"
        self.start_process(name, [FEDFENCE, kind, "--node", os.path.join(self.directory, "nodes", name), *arguments])

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(60)

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def read_log(self, name):
        with open(os.path.join(self.root, name + ".log"), errors="replace") as log:
            return log.read()

    def open_connection(self, name, role, timeout):
        return http.client.HTTPSConnection(self.addresses[name], context=self.tls_contexts[role], timeout=timeout)

    def call_procedure(self, name, role, procedure, request, timeout=5, connection=None):
        """Returns the Connect code ("ok" on success) and the response."""
        used = connection or self.open_connection(name, role, timeout)
        try:
            used.request("POST", "/fedfence.v1." + procedure, json.dumps(request), {"Content-Type": "application/json"})
            response = used.getresponse()
            body = json.loads(response.read())
            return ("ok" if response.status == 200 else body.get("code")), body
        except (OSError, ValueError, http.client.HTTPException) as error:
            used.close()
            return "transport_error", {"message": repr(error)}
        finally:
            if connection is None:
                used.close()

    def get_replica_status(self, name):
        return self.call_procedure(name, "operator", "OperatorService/GetReplicaStatus", {}, 2)[1].get("status", {})

    def find_leader(self, names):
        """Returns the leader's name if each of names is a serving voter that follows it."""
        statuses = [self.get_replica_status(name) for name in names]
        if all(
            s.get("serving") and s["member"].get("voter") and s.get("leader") == statuses[0].get("leader")
            for s in statuses
        ):
            return statuses[0].get("leader")
        return None

    def wait_for_leader(self, names, timeout=60):
        return require_true(
            wait_until(lambda: self.find_leader(names), timeout), f"{names} are not serving voters after {timeout} s"
        )

    def enroll_patients(self, name, count):
        patients = [Patient() for _ in range(count)]
        for offset in range(0, count, 1000):
            request = {
                "enrollments": [
                    {"patientId": encode_base64(p.id), "publicKey": encode_base64(p.public_key)}
                    for p in patients[offset : offset + 1000]
                ]
            }
            require_true(
                wait_until(
                    lambda request=request: (
                        self.call_procedure(name, "registrar", "RegistrarService/EnrollPatients", request, 30)[0]
                        == "ok"
                    ),
                    30,
                ),
                "EnrollPatients failed",
            )
        return patients

    def sign_payload(self, patient, tag, body):
        payload = bytes([len(tag)]) + tag + self.id + os.urandom(16) + patient.id + struct.pack(">I", 1) + body
        return {"payload": encode_base64(payload), "signature": encode_base64(patient.key.sign(payload))}

    def sign_revocation(self, patient, study_id=0):
        return self.sign_payload(patient, b"fedfence/revocation/1", struct.pack(">I", study_id))

    def send_write(self, name, write, timeout=5, connection=None):
        return self.call_procedure(name, "patient", "PatientService/Write", {"write": write}, timeout, connection)

    def print_status(self):
        result = self.run_command("status", check=False)
        print(result.stdout + result.stderr, flush=True)

    def release_resources(self):
        for name in reversed(list(self.processes)):
            self.stop_process(name)
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_case(case):
    """case takes a Cluster and returns (has_passed, message)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        has_passed, message = case(cluster)
        exit_status, line = (0, "PASS: " + message) if has_passed else (1, "FAIL: " + message)
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        exit_status, line = 2, "ERROR: " + " ".join(str(error).split())
    finally:
        cluster.release_resources()
    print(line)
    sys.exit(exit_status)
