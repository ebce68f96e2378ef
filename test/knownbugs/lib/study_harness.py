"""Runs a local cluster, `fedfence fleet` and `fedfence device run` as separate processes."""

import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

FEDFENCE = os.path.abspath(os.environ["FEDFENCE"])
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath(os.path.join(os.environ["PROJECT"], "clients/python/src")))


class CommandError(Exception):
    """A fedfence command exited with a status other than 0."""


def wait_until(predicate, description, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"{description}: not reached within {timeout_seconds} s")


def run_command(*arguments, timeout_seconds=90):
    result = subprocess.run([FEDFENCE, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds)
    if result.returncode != 0:
        raise CommandError(result.stderr.strip())
    return result.stdout


def run_json(*arguments):
    return json.loads(run_command(*arguments, "--json"))


def write_study(
    name, model, terms="privacy: none", settings="paused: true\nclip_norm: 100\ncohort_size: 100", round_duration="2s"
):
    """Writes NAME.yaml, and returns its path. model and terms are the keys of YAML flow mappings."""
    Path(f"{name}.yaml").write_text(
        f"name: {name}\ntitle: Test\nterms: {{purpose: research, currency: USD, description: Test., {terms}}}\n"
        f"schedule: {{round_duration: {round_duration}}}\nmin_contributors: 1\n{settings}\nmodel: {{{model}}}\n"
    )
    return f"{name}.yaml"


def download_model(study, version=None):
    """Returns the metadata and the F32 tensors of a version."""
    path = f"{study}.safetensors"
    run_command("model", "get", study, "--force", "-o", path, *([] if version is None else ["--version", version]))
    content = Path(path).read_bytes()
    header_size = struct.unpack_from("<Q", content)[0]
    header = json.loads(content[8 : 8 + header_size])
    metadata, tensors = header.pop("__metadata__", {}), {}
    for name, tensor in header.items():
        start, end = tensor["data_offsets"]
        tensors[name] = struct.unpack_from(f"<{(end - start) // 4}f", content, 8 + header_size + start)
    return metadata, tensors


class Cluster:
    def __enter__(self):
        self.directory, self.processes = tempfile.mkdtemp(), []
        os.chdir(self.directory)
        os.environ["FEDFENCE_CLUSTER"] = os.path.join(self.directory, "cluster")
        try:
            self.start_process("up", "up", "--aggregators", "2")
            wait_until(self.is_ready, "cluster readiness")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.send_signal(signal.SIGINT)
        for process in self.processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def is_ready(self):
        try:
            status = run_json("status", "--timeout", "2s")
        except CommandError:
            return False
        return all(a["state"] == "ready" for a in status["aggregators"]) and all(
            ledger["cluster_version"] >= 2 for ledger in status["ledgers"]
        )

    def start_process(self, log_name, *arguments):
        with open(f"{log_name}.log", "w") as log:
            process = subprocess.Popen([FEDFENCE, *map(str, arguments)], stdout=log, stderr=log, start_new_session=True)
        self.processes.append(process)
        return process

    def start_fleet(self, study, data_path, *flags):
        """Returns once the patients have granted. Raises CommandError if fleet refuses the data."""
        process = self.start_process(f"fleet-{study}", "fleet", "--study", study, "--data", data_path, "--wait", *flags)
        log = Path(f"fleet-{study}.log")
        wait_until(lambda: process.poll() is not None or "granted mandates" in log.read_text(), "grants of the fleet")
        if process.poll() is not None:
            raise CommandError(log.read_text().strip().splitlines()[-1])
        return process

    def start_device(self, name, study, data_path):
        """Enrolls a patient, grants consent for a linked device, and runs that device. Its output is in NAME.log."""
        import fedfence
        from fedfence import keys

        patient_id = run_json("patient", "enroll", f"{name}-patient.json")["patient_id"]
        device_key = bytes.fromhex(run_json("device", "key", f"{name}.json")["device_key"])
        client = fedfence.Client("cluster/cluster.json")
        fedfence.Patient(client, f"{name}-patient.json").grant_consent(
            client.get_study(study), device_keys=[device_key]
        )
        patient_key = keys.PrivateKey.parse_text(json.loads(Path(f"{name}-patient.json").read_text())["patient_key"])
        run_command(
            "device", "link", f"{name}.json", "01" + patient_id + keys.compute_fingerprint(patient_key.public_key).hex()
        )
        process = self.start_process(name, "device", "run", f"{name}.json", "--data", data_path)
        wait_until(lambda: "received a mandate" in Path(f"{name}.log").read_text(), "mandate of the device")
        return process


def run_case(check_behavior):
    """check_behavior takes the cluster, and returns a list of failures."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Cluster() as cluster:
            failures = check_behavior(cluster)
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print(f"ERROR: {error!r}")
        sys.exit(2)
    print("FAIL: " + "; ".join(failures) if failures else "PASS: all results are as expected")
    sys.exit(1 if failures else 0)


def compute_statistics(cluster, name, model, data, terms="privacy: none", flags=()):
    """Returns the statistics of one `device run` on data, with `columns` by name, or None if an error refuses the input."""
    Path(f"{name}.csv").write_text(data)
    try:
        run_command("study", "create", write_study(name, model, terms))
        cluster.start_device(f"{name}-device", name, f"{name}.csv")
        result = run_json("study", "statistics", name, *flags)
    except CommandError as error:
        log = Path(f"{name}-device.log")
        print(f"{name}: refused: {error} {log.read_text() if log.exists() else ''}")
        if IS_CONTROL:
            raise
        return None
    result["columns"] = {column["name"]: column for column in result["columns"]}
    return result
