import functools
import itertools
import json
import random
import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

import fedfence
from fedfence.connection import Connection
from fedfence.device import UPLOAD_RETRY_BUDGET, Device
from fedfence.device_messages import StudyCheckIn
from fedfence.encoding import Reader, encode_base64
from fedfence.keys import PrivateKey

ROOT = Path(__file__).parents[3]
# It only ends a test that hangs.
TIMEOUT_SECONDS = 120
TERMS = {
    "purpose": "test",
    "fields": ["x", "y"],
    "compensation": 3,
    "currency": "USD",
    "description": ".",
    "privacy": "none",
}


def wait_until(get_value):
    """Its timeout does not follow advance_clock."""
    deadline = time.perf_counter() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.perf_counter() < deadline
        time.sleep(0.05)
    return value


def build_program(package, directory):
    path = directory / Path(package).name
    subprocess.run(["go", "build", "-buildvcs=false", "-o", path, package], cwd=ROOT, check=True)
    return path


def reserve_address(reservations):
    """Reserve a port as the package freeport does, with a UDP socket that the ExitStack `reservations` closes."""
    while True:
        address = "127.0.0.1", random.randrange(10_100, 16_000)
        with suppress(OSError), socket.socket() as probe:
            reservation = reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            reservation.bind(address)
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            probe.bind(address)
            return "{}:{}".format(*address)


class Cluster:
    """The processes of `fedfence up`."""

    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.cluster_file = directory / "cluster" / "cluster.json"
        self.numbers = itertools.count()

    def build_client(self, **options):
        return fedfence.Client(self.cluster_file, **{"timeout_seconds": TIMEOUT_SECONDS, **options})

    def run_command(self, *arguments):
        flags = ["--cluster", self.cluster_file.parent, "--json", f"--timeout={TIMEOUT_SECONDS}s"]
        return json.loads(subprocess.check_output([self.binary, *map(str, arguments), *flags]))

    def create_study(self, tensors, save_model=fedfence.save_model, **overrides):
        name = f"study-{next(self.numbers)}"
        save_model(self.directory / f"{name}.safetensors", tensors)
        definition = {
            "name": name,
            "title": "Test",
            "terms": TERMS,
            "schedule": {"round_duration": "1500ms", "version_limit": 0},
            "cohort_size": 10,
            "min_contributors": 1,
            "clip_norm": 1,
            "max_weight": 5,
            "model": {"file": f"{name}.safetensors"},
        } | overrides
        path = self.directory / f"{name}.yaml"
        path.write_text(json.dumps(definition))
        return self.build_client().get_study(self.run_command("study", "create", path)["id"])

    def build_registrar(self):
        return self.build_client(credential_file=self.cluster_file.parent / "credentials/registrar.pem")

    def issue_code(self, patient_id=b""):
        request = {"patientId": encode_base64(patient_id), "lifetimeMs": 1000 * TIMEOUT_SECONDS}
        return self.build_registrar().call_ledger("EnrollmentService/IssueEnrollmentCode", request)["code"]

    def enroll_patient(self, path, algorithm="ed25519"):
        code = self.issue_code()
        return fedfence.Patient.enroll_identity(self.build_client(), path, code=code, algorithm=algorithm)

    def resume_and_wait_for_round(self, study):
        """A device that checks in before its aggregator has seen the round open is told to return much later."""
        self.run_command("study", "resume", study.id)
        client, request = self.build_client(), [StudyCheckIn(study.id, 0, True, 0, bytes(32), b"")]

        def has_open_round(server_name):
            device = Device(client, PrivateKey.generate_random())
            deadline = time.monotonic() + TIMEOUT_SECONDS
            send_request = functools.partial(device.send_check_in, studies=request)
            reply = device.retry_request(send_request, deadline, UPLOAD_RETRY_BUDGET, server_name, lambda: None)
            device.close_connection()
            return reply.outcomes[study.id].answer.code == "not_covered"

        names = [aggregator["name"] for aggregator in json.loads(self.cluster_file.read_text())["aggregators"]]
        wait_until(lambda: all(map(has_open_round, names)))

    def wait_for_round_end(self, study, number):
        def find_round():
            rounds = self.run_command("study", "show", study.id, "--rounds=1000")["rounds"]
            return next((item for item in rounds if item["number"] == number and item["state"] != "open"), None)

        return wait_until(find_round)

    def download_version(self, study, number):
        path = self.directory / f"{study.name}-{number}.safetensors"
        auditor = self.cluster_file.parent / "credentials/auditor.pem"
        return self.run_command(
            "model",
            "get",
            study.id,
            "--version",
            number,
            "--output",
            path,
            "--optimizer-state",
            "--credential",
            auditor,
        )


def run_cluster(started, aggregator_count=2, flags=()):
    command = [started.binary, "up", "--cluster", started.cluster_file.parent, f"--aggregators={aggregator_count}"]
    with subprocess.Popen([*command, *flags], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("is ready" in line for line in process.stdout)
            yield started
        finally:
            process.terminate()


def restore_cluster(original, restored, stack):
    """Run `restored` from a new backup of `original`, until the ExitStack `stack` closes."""
    original.run_command("backup", backup := original.directory / "backup")
    ledger, *aggregator = (reserve_address(stack) for _ in range(3))
    flags = ["--ledger-address", ledger, "--aggregator-address", ",".join(aggregator)]
    subprocess.check_call([original.binary, "restore", backup, "--cluster", restored.cluster_file.parent, *flags])
    # The original cluster still has that address.
    (restored.cluster_file.parent / "portal-address").unlink()
    stack.enter_context(contextmanager(run_cluster)(restored, 1))
    restored.run_command("patient", "reapply", "--no-changes")
    for study in restored.run_command("study", "list"):
        if study["review_state"] == "suspended":
            restored.run_command("study", "reinstate", study["name"])


@pytest.fixture(autouse=True)
def config_directory(tmp_path_factory, monkeypatch):
    """Clients and commands store the root key's statements below it."""
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path_factory.mktemp("config")))


@pytest.fixture(scope="session")
def executable(tmp_path_factory):
    return build_program("./cmd/fedfence", tmp_path_factory.mktemp("executable"))


@pytest.fixture(scope="session")
def cluster(executable, tmp_path_factory):
    yield from run_cluster(Cluster(executable, tmp_path_factory.mktemp("cluster")))


@pytest.fixture
def own_cluster(cluster, tmp_path):
    """A cluster that no other test uses."""
    yield from run_cluster(Cluster(cluster.binary, tmp_path))


@pytest.fixture
def study(cluster):
    return cluster.create_study({"weights": [0.0, 0.0]})


@pytest.fixture
def identity_file(tmp_path):
    return tmp_path / "patient.json"


@pytest.fixture
def patient(cluster, identity_file):
    return cluster.enroll_patient(identity_file)


@pytest.fixture
def advance_clock(monkeypatch):
    """A function that adds seconds to the library's monotonic clock, so that a test reaches a distant deadline."""
    offsets, get_real_time = [], time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: get_real_time() + sum(offsets))
    return offsets.append


@pytest.fixture
def blocking_fit(advance_clock):
    """A `fit` that advances the clock to its deadline, and then blocks until the test ends."""
    has_ended = threading.Event()

    def fit(_, config):
        advance_clock(config["remaining_seconds"])
        has_ended.wait()

    yield fit
    has_ended.set()


@pytest.fixture
def request_log(monkeypatch):
    """Each accepted request, except status reports, which run beside the session in no fixed order."""
    requests, exchange_messages = [], Connection._exchange_messages

    def log_request(connection, path, body, headers):
        entry = SimpleNamespace(path=path, socket=connection.sock, is_resumed=connection.sock.session_reused)
        entry.study_count, entry.upload = 0, body if path == "/v2/upload" else b""
        if path == "/v3/session":
            reader = Reader(body)
            (size,), _, proof = reader.read_struct("H"), reader.read_prefixed(), reader.read_prefixed()
            (entry.study_count,), entry.upload, entry.has_token = (
                reader.read_struct("5xB"),
                body[2 + size :],
                len(proof) == 16,
            )
        status, response = exchange_messages(connection, path, body, headers)
        if status == 200 and not path.endswith("/ReportDeviceStatus"):
            requests.append(entry)
        return status, response

    monkeypatch.setattr(Connection, "_exchange_messages", log_request)
    return requests
