"""Runs a fedfence cluster as separate processes on loopback, with optional TCP proxies between nodes."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from ports import reserve_ports

FEDFENCE = os.environ.get("FEDFENCE", "fedfence")
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.2)
    raise TimeoutError(f"no {description} within {timeout_seconds} s")


class RateLimiter:
    """Limits the total throughput of the connections that share it."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.next_send_time, self.lock = bytes_per_second, 0, threading.Lock()

    def wait_for_capacity(self, size_bytes):
        with self.lock:
            send_time = self.next_send_time = (
                max(self.next_send_time, time.monotonic() - 0.02) + size_bytes / self.bytes_per_second
            )
        time.sleep(max(0, send_time - time.monotonic()))


class Proxy:
    """Forwards TCP to target_address. rate_limiter, if set, applies to the responses."""

    def __init__(self, target_address, rate_limiter=None):
        self.target_port, self.rate_limiter = int(target_address.split(":")[1]), rate_limiter
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.route = f"{target_address}=127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_partitioned, self.connections = False, set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                if self.is_partitioned:
                    raise OSError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination, rate_limiter in ((client, server, None), (server, client, self.rate_limiter)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.connections.add(source)
                threading.Thread(
                    target=self.forward_bytes, args=(source, destination, rate_limiter), daemon=True
                ).start()

    def forward_bytes(self, source, destination, rate_limiter):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if rate_limiter:
                    rate_limiter.wait_for_capacity(len(data))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        self.connections.discard(source)

    def set_partitioned(self, is_partitioned):
        self.is_partitioned = is_partitioned
        for connection in list(self.connections) if is_partitioned else []:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class Cluster:
    def __init__(self, directory, aggregator_count=3):
        self.directory, self.processes, self.node_arguments = directory, {}, {}
        self.cluster_directory = os.path.join(directory, "cluster")
        output = self.run_json(
            "init", "--aggregators", aggregator_count, "--base-port", reserve_ports(3 + 2 * aggregator_count)
        )
        self.nodes = {node["name"]: node for node in output["nodes"]}

    def run_command(self, *arguments, check=True, timeout_seconds=120):
        command = [FEDFENCE, *map(str, arguments), "--cluster", self.cluster_directory]
        result = subprocess.run(command, capture_output=True, text=True, cwd=self.directory, timeout=timeout_seconds)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr.strip()}")
        return result

    def run_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def add_proxy(self, source_name, target_address, rate_limiter=None):
        """Routes the connections of one node to target_address through a new Proxy. Call it before start_nodes."""
        proxy = Proxy(target_address, rate_limiter)
        self.node_arguments.setdefault(source_name, []).extend(["--route", proxy.route])
        return proxy

    def start_process(self, name, command):
        with open(os.path.join(self.directory, name + ".log"), "a") as log_file:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log_file, stderr=log_file, cwd=self.directory
            )

    def start_node(self, name):
        node = self.nodes[name]
        self.start_process(
            name, [FEDFENCE, node["role"], "--node", node["directory"], *self.node_arguments.get(name, [])]
        )

    def start_nodes(self):
        for name in self.nodes:
            self.start_node(name)
        wait_until(self.is_ready, 60, "ready cluster")

    def is_ready(self):
        result = self.run_command("status", "--json", "--timeout", "3s", check=False)
        if result.returncode:
            return False
        status = json.loads(result.stdout)
        ready_count = sum(aggregator["state"] == "ready" for aggregator in status["aggregators"])
        return ready_count == len(self.nodes) - 3 and all(
            ledger["cluster_version"] >= 2 for ledger in status["ledgers"]
        )

    def start_fleet(self, study_name, device_count, *arguments):
        self.start_process(
            "fleet-" + study_name,
            [
                FEDFENCE,
                "fleet",
                "--cluster",
                self.cluster_directory,
                "--study",
                study_name,
                "--devices",
                device_count,
                "--wait",
                *arguments,
            ],
        )

    def write_file(self, name, text):
        with open(os.path.join(self.directory, name), "w") as file:
            file.write(text)

    def read_log(self, name):
        with open(os.path.join(self.directory, name + ".log")) as file:
            return file.read()

    def get_study(self, study_name):
        return self.run_json("study", "show", study_name, "--rounds", 1000)

    def list_ended_rounds(self, study_name, first_number=1):
        rounds = sorted(self.get_study(study_name)["rounds"], key=lambda item: item["number"])
        return [item for item in rounds if item["number"] >= first_number and item["state"] != "open"]

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()


def print_rounds(rounds):
    for item in rounds:
        print(
            f"  round {item['number']}: {item['state']}, selected {item['selected_count']}, accepted {item['accepted_count']} {item['abort_reason']}",
            flush=True,
        )


def run_case(check_behavior, aggregator_count=3):
    """check_behavior takes a Cluster whose nodes are not started, and returns (is_correct, message)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory, cluster = tempfile.mkdtemp(), None
    try:
        cluster = Cluster(directory, aggregator_count)
        is_correct, message = check_behavior(cluster)
        last_line, exit_status = (f"PASS: {message}", 0) if is_correct else (f"FAIL: {message}", 1)
    except Exception as error:
        traceback.print_exc()
        last_line, exit_status = "ERROR: " + " ".join(str(error).split()), 2
    finally:
        for name in list(cluster.processes) if cluster else []:
            cluster.kill_process(name)
        if os.environ.get("CASE_KEEP") == "1":
            print("kept", directory)
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(last_line, flush=True)
    os._exit(exit_status)
