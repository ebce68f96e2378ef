"""Starts a local cluster in a temporary directory, and maps the result of a case to PASS, FAIL or ERROR."""

import contextlib
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

FEDFENCE, PROJECT = os.environ["FEDFENCE"], os.environ["PROJECT"]
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
CLUSTER_FILE = "fedfence-cluster/cluster.json"
os.environ["PYTHONPATH"] = os.path.join(PROJECT, "clients/python/src")
os.environ.pop("FEDFENCE_CLUSTER", None)
sys.path.insert(0, os.environ["PYTHONPATH"])
processes = []


def run_command(*arguments, check=True, stdin_text=""):
    result = subprocess.run(
        [FEDFENCE, *map(str, arguments)], input=stdin_text, capture_output=True, text=True, timeout=120
    )
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def run_json(*arguments):
    return json.loads(run_command(*arguments, "--json").stdout)


def start_process(arguments, log_path, **options):
    processes.append(subprocess.Popen(arguments, stdout=open(log_path, "ab"), stderr=subprocess.STDOUT, **options))
    return processes[-1]


def wait_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def list_node_pids(role=None):
    pids = [
        int(pid) for path in glob.glob(f"/proc/{processes[0].pid}/task/*/children") for pid in open(path).read().split()
    ]
    return [pid for pid in pids if role is None or role in open(f"/proc/{pid}/cmdline").read().split("\0")]


@contextlib.contextmanager
def pause_ledgers():
    """Send SIGSTOP to every ledger replica, and SIGCONT at the end of the block."""
    pids = list_node_pids("ledger")
    assert pids, "no ledger process found"
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def create_study(name, round_duration="1s"):
    shutil.copy(os.path.join(PROJECT, "examples/device/initial.safetensors"), ".")
    with open(f"{name}.yaml", "w") as file:
        file.write(f"""name: {name}
title: Study {name}
terms: {{purpose: research, fields: [dose, response], compensation: 10, currency: USD, privacy: none, description: Fits a line.}}
schedule: {{round_duration: {round_duration}}}
cohort_size: 10
min_contributors: 1
clip_norm: 1.0
model: {{file: initial.safetensors}}
""")
    return run_json("study", "create", f"{name}.yaml")["id"]


class ConstantClient:
    """A Flower-style client whose fit adds 0.01 to every parameter."""

    def fit(self, parameters, config):
        return [array + 0.01 for array in parameters], 1, {}


def run_case(check_case):
    """check_case returns None if the behavior is correct, or a description of the violation."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp()
    os.chdir(directory)
    try:
        start_process([FEDFENCE, "up", "--aggregators", "1"], "up.log")
        assert wait_until(lambda: run_command("status", "--timeout", "2s", check=False).returncode == 0, 90), open(
            "up.log"
        ).read()
        violation = check_case()
        line, status = (f"FAIL: {violation}", 1) if violation else ("PASS: the behavior is as promised", 0)
    except BaseException as error:
        traceback.print_exc()
        line, status = f"ERROR: {error!r}"[:400], 2
    for process in reversed(processes):
        process.terminate()
        try:
            process.wait(40)
        except subprocess.TimeoutExpired:
            process.kill()
    shutil.rmtree(directory, ignore_errors=True)
    print(line, flush=True)
    os._exit(status)
