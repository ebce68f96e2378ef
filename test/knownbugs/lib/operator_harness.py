"""Starts fedfence nodes as separate processes on loopback, and runs the command line against them."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

from ports import reserve_ports

FEDFENCE = os.environ["FEDFENCE"]
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
WORK_DIRECTORY = tempfile.mkdtemp()
processes = []


def reserve_address():
    return f"127.0.0.1:{reserve_ports(1)}"


def get_path(*names):
    return os.path.join(WORK_DIRECTORY, *names)


def start_process(arguments, log_name):
    with open(get_path(log_name), "ab") as log:
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=WORK_DIRECTORY)
    processes.append(process)
    return process


def wait_until(condition, timeout_seconds, description=None):
    """Returns the first true result. On timeout it raises if description is set, and otherwise returns None."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.2)
    if description:
        raise RuntimeError(f"timeout after {timeout_seconds} s: {description}")
    return None


def update_json(path, update):
    with open(path) as file:
        value = json.load(file)
    update(value)
    with open(path, "w") as file:
        json.dump(value, file)


class Cluster:
    def __init__(self, name="cluster", binary=FEDFENCE):
        self.name, self.directory, self.binary = name, get_path(name), binary
        self.nodes, self.metrics_addresses = {}, {}

    def run_command(self, *arguments, check=True, binary=None, timeout=200):
        result = subprocess.run(
            [binary or self.binary, *map(str, arguments), "--cluster", self.directory],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            cwd=WORK_DIRECTORY,
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"{' '.join(map(str, arguments))}: exit status {result.returncode}: {result.stdout[-600:]} {result.stderr[-1200:]}"
            )
        return result

    def get_json(self, *arguments, **options):
        output = self.run_command(*arguments, "--json", **options).stdout
        return json.loads(output) if output.strip() else None

    def create_directory(self, *command, ledger_count=3, aggregator_count=1):
        """command is ("init",) or ("restore", BACKUP)."""
        flags = []
        for _ in range(ledger_count):
            flags += ["--ledger-address", reserve_address()]
        for _ in range(aggregator_count):
            flags += ["--aggregator-address", reserve_address() + "," + reserve_address()]
        return self.run_command(*command, *flags)

    def list_names(self, *kinds):
        with open(os.path.join(self.directory, "cluster.json")) as file:
            description = json.load(file)
        return [
            server["name"]
            for kind in kinds or ("ledgers", "gateways", "aggregators")
            for server in description.get(kind, [])
        ]

    def get_node_path(self, name, *names):
        return os.path.join(self.directory, "nodes", name, *names)

    def start_node(self, name, *flags, binary=None):
        role = "aggregator" if name.startswith("aggregator") else "ledger"
        address = self.metrics_addresses.setdefault(name, reserve_address())
        self.nodes[name] = start_process(
            [binary or self.binary, role, "--node", self.get_node_path(name), "--metrics-address", address, *flags],
            f"{self.name}-{name}.log",
        )

    def stop_node(self, name, signal_number=signal.SIGKILL):
        process = self.nodes.pop(name)
        process.send_signal(signal_number)
        return process.wait(120)

    def start_all(self):
        for name in self.list_names():
            self.start_node(name)
        self.wait_until_ready()

    def stop_all(self):
        for name in list(self.nodes):
            self.stop_node(name)

    def get_page(self, name, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.metrics_addresses[name]}{path}", timeout=2) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def is_ready(self, *names):
        return all(self.get_page(name, "/readyz")[0] == 200 for name in names or self.nodes)

    def wait_until_ready(self, *names):
        wait_until(lambda: self.is_ready(*names), 60, f"/readyz of {names or list(self.nodes)}")

    def create_study(
        self,
        name,
        round_duration="1s",
        cohort_size=4,
        extra_yaml="",
        model_yaml="{architecture: logistic, preset: ecg_beats}",
        flags=(),
    ):
        with open(get_path(name + ".yaml"), "w") as file:
            privacy = "  privacy: none\n" if self.binary == FEDFENCE else ""
            file.write(
                f"name: {name}\ntitle: Test\nterms:\n  purpose: research\n  currency: USD\n  description: Test\n{privacy}"
                f"schedule:\n  round_duration: {round_duration}\ncohort_size: {cohort_size}\nmin_contributors: 2\nclip_norm: 1\nmodel: {model_yaml}\n{extra_yaml}"
            )
        return self.get_json("study", "create", name + ".yaml", *flags)

    def start_fleet(self, study, device_count=4, *flags):
        return start_process(
            [
                self.binary,
                "fleet",
                "--study",
                study,
                "--devices",
                str(device_count),
                "--cluster",
                self.directory,
                *flags,
            ],
            f"{self.name}-fleet-{study}.log",
        )

    def get_head_version(self, study):
        return self.get_json("study", "show", study)["head_version"]


def run_case(check_case):
    """check_case returns (passed, message)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        passed, message = check_case()
        line, exit_status = (f"PASS: {message}", 0) if passed else (f"FAIL: {message}", 1)
    except Exception as error:
        traceback.print_exc()
        line, exit_status = f"ERROR: {error}", 2
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        if not os.environ.get("KEEP_FILES"):
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    print(" ".join(line.split()), flush=True)
    sys.exit(exit_status)
