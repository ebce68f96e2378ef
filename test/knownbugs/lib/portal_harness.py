"""Runs a fedfence cluster, its portal and headless Chromium as separate processes on loopback."""

import contextlib
import http.client
import http.server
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

FEDFENCE = os.environ.get("FEDFENCE", "fedfence")
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
DIRECTORY = os.environ.get("CASE_DIRECTORY") or tempfile.mkdtemp()
processes = []


def start_process(arguments, log_name, environment=None):
    log_file = open(os.path.join(DIRECTORY, log_name), "ab")
    process = subprocess.Popen(
        arguments, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, env=environment, start_new_session=True
    )
    processes.append(process)
    return process


def kill_process(process):
    if process in processes:
        processes.remove(process)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_until(predicate, description, timeout_seconds=45):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"{description}: false after {timeout_seconds} s")


def reserve_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def send_request(port, method, path, body=None, headers=None, timeout_seconds=120):
    if headers is None:
        headers = {}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()
    finally:
        connection.close()


def get_status(port, path):
    try:
        return send_request(port, "GET", path)[0]
    except OSError:
        return None


class Cluster:
    def __init__(
        self, name="cluster", backup_directory=None, portal_port=None, binary=None, ledger_count=3, extra_arguments=()
    ):
        self.name, self.binary, self.directory = name, binary or FEDFENCE, os.path.join(DIRECTORY, name)
        self.portal_port, self.nodes = portal_port or reserve_port(), {}
        addresses = [f"--ledger-address=127.0.0.1:{reserve_port()}" for _ in range(ledger_count)]
        addresses.append(f"--aggregator-address=127.0.0.1:{reserve_port()},127.0.0.1:{reserve_port()}")
        self.description = self.run_json(
            *(["restore", backup_directory] if backup_directory else ["init"]), *addresses, *extra_arguments
        )
        for node in self.description["nodes"]:
            self.start_node(node["name"])
        self.start_portal()
        wait_until(
            lambda: self.run_command("status", "--timeout=2s", check=False).returncode == 0,
            "cluster has a majority",
            90,
        )

    def start_node(self, name):
        role = "aggregator" if name.startswith("aggregator") else "ledger"
        self.nodes[name] = start_process(
            [self.binary, role, "--node", os.path.join(self.directory, "nodes", name)], f"{self.name}-{name}.log"
        )

    def start_portal(self):
        self.nodes["portal"] = start_process(
            [self.binary, "portal", "--cluster", self.directory, "--listen", f"127.0.0.1:{self.portal_port}"],
            f"{self.name}-portal.log",
        )
        wait_until(lambda: get_status(self.portal_port, "/config.json") == 200, "portal listens")

    def stop_node(self, name):
        kill_process(self.nodes.pop(name))

    def stop_nodes(self):
        for name in list(self.nodes):
            self.stop_node(name)

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments, "--cluster", self.directory],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=150,
            cwd=DIRECTORY,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"fedfence {' '.join(arguments)} exited with {result.returncode}: {result.stderr[-600:]}"
            )
        return result

    def run_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def write_study(self, name, terms=None, **settings):
        if terms is None:
            terms = {}
        study = {
            "name": name,
            "title": f"Study {name}",
            "schedule": {"round_duration": "3s"},
            "cohort_size": 10,
            "min_contributors": 1,
            "clip_norm": 1,
            "terms": {
                "purpose": "research",
                "compensation": 5,
                "currency": "USD",
                "description": "Trains a model.",
                "privacy": "none",
                **terms,
            },
            "model": {"architecture": "logistic", "preset": "ecg_beats"},
            **settings,
        }
        path = os.path.join(DIRECTORY, f"{name}.yaml")
        with open(path, "w") as study_file:
            json.dump(study, study_file, ensure_ascii=False)
        return path

    def create_study(self, name, terms=None, **settings):
        if terms is None:
            terms = {}
        return self.run_json("study", "create", self.write_study(name, terms, **settings))["id"]

    def get_audit(self, patient_id):
        return self.run_json("patient", "audit", "--patient", patient_id)

    def list_active_studies(self, patient_id):
        return [
            mandate["study_id"] for mandate in self.get_audit(patient_id)["mandates"] if mandate["state"] == "active"
        ]

    def start_device(self, device_file):
        return start_process(
            [
                self.binary,
                "device",
                "run",
                os.path.join(DIRECTORY, device_file),
                "--synthetic",
                "--sync-interval=1s",
                "--cluster",
                self.directory,
            ],
            f"{device_file}.log",
        )


class Proxy:
    """A reverse proxy. select_fault(path, body) returns None, "drop_request" or "drop_response", and may block."""

    def __init__(self, target_port):
        self.target_port, self.select_fault, self.requests = target_port, lambda path, body: None, []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                fault = proxy.select_fault(self.path, body)
                try:
                    if fault == "drop_request":
                        return
                    headers = {name: value for name, value in self.headers.items() if name.lower() != "accept-encoding"}
                    status, response_headers, response_body = send_request(
                        proxy.target_port, self.command, self.path, body, headers
                    )
                    proxy.requests.append((self.path, body, status, response_body))
                    if fault == "drop_response":
                        return
                    self.send_response(status)
                    for name, value in response_headers:
                        if name.lower() not in ("content-length", "transfer-encoding", "connection", "date"):
                            self.send_header(name, value)
                    self.send_header("Content-Length", str(len(response_body)))
                    self.end_headers()
                    self.wfile.write(response_body)
                except (OSError, http.client.HTTPException):
                    pass

            do_GET = do_POST = forward_request  # noqa: N815

            def log_message(self, *arguments):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 128
        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.port = self.server.server_port
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


class Browser:
    def __init__(self, name, port):
        self.name, self.origin, self.profile_directory = name, f"http://127.0.0.1:{port}", os.path.join(DIRECTORY, name)
        os.makedirs(self.profile_directory, exist_ok=True)
        self.start_session()

    def start_session(self):
        self.driver_port, self.session_path = reserve_port(), ""
        environment = {"PATH": os.environ["PATH"], "HOME": DIRECTORY, "TMPDIR": DIRECTORY, "LANG": "C.UTF-8"}
        self.driver = start_process(
            ["chromedriver", f"--port={self.driver_port}"], f"{self.name}-driver.log", environment
        )
        wait_until(lambda: get_status(self.driver_port, "/status") == 200, "chromedriver listens")
        arguments = [
            "--headless",
            "--no-sandbox",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--no-first-run",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--remote-debugging-pipe",
            "--window-size=900,1800",
            f"--user-data-dir={self.profile_directory}",
        ]
        capabilities = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": arguments},
            "goog:loggingPrefs": {"browser": "SEVERE"},
        }
        self.session_path = (
            "/session/"
            + self.call_driver("POST", "/session", {"capabilities": {"alwaysMatch": capabilities}})["sessionId"]
        )

    def end_session(self):
        self.call_driver("DELETE", "")
        kill_process(self.driver)

    def call_driver(self, method, path, body=None):
        status, _, text = send_request(
            self.driver_port, method, self.session_path + path, None if body is None else json.dumps(body)
        )
        value = json.loads(text)["value"]
        if status != 200:
            raise RuntimeError(f"WebDriver {path} returned {status}: {value['message'][:300]}")
        return value

    def call_devtools(self, command, **parameters):
        return self.call_driver("POST", "/goog/cdp/execute", {"cmd": command, "params": parameters})

    def open_page(self, path="/"):
        self.call_driver("POST", "/url", {"url": self.origin + path})

    def reload_page(self):
        self.call_driver("POST", "/refresh", {})

    def open_tab(self):
        """Switches to a new tab, and returns the handles of the previous tab and the new tab."""
        handles = self.call_driver("GET", "/window"), self.call_driver("POST", "/window/new", {"type": "tab"})["handle"]
        self.select_tab(handles[1])
        return handles

    def select_tab(self, handle):
        self.call_driver("POST", "/window", {"handle": handle})

    def run_script(self, script, *arguments):
        return self.call_driver("POST", "/execute/sync", {"script": script, "args": list(arguments)})

    def get_text(self, selector):
        return " ".join(
            self.run_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector).split()
        )

    def has_element(self, selector):
        return self.run_script("return document.querySelector(arguments[0]) !== null", selector)

    def wait_for_text(self, selector, text, timeout_seconds=45):
        try:
            wait_until(lambda: text in self.get_text(selector), f"{selector} contains {text!r}", timeout_seconds)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; page text is {self.get_text('body')!r}") from None

    def call_element(self, selector, action, body):
        for attempt_index in range(150):
            try:
                element = self.call_driver("POST", "/element", {"using": "css selector", "value": selector})
                return self.call_driver("POST", f"/element/{next(iter(element.values()))}/{action}", body)
            except RuntimeError:
                if attempt_index == 149:
                    raise
                time.sleep(0.2)
        return None

    def click_element(self, selector):
        time.sleep(0.75)  # The page discards a second click within 700 ms.
        self.call_element(selector, "click", {})

    def type_text(self, selector, text):
        self.call_element(selector, "value", {"text": text})

    def enroll_patient(self, cluster, confirms_code=True):
        """Returns the patient ID and the recovery code."""
        invitation = cluster.run_json("patient", "invite")
        self.open_page("/#code=" + invitation["code"])
        self.click_element("#enroll")
        recovery_code = wait_until(lambda: self.get_text("#recovery-code"), "recovery code is shown")
        if confirms_code:
            self.click_element("#confirm-recovery-code")
        return invitation["patient_id"], recovery_code

    def recover_patient(self, recovery_code):
        self.open_page()
        self.type_text("#entered-recovery-code", recovery_code)
        self.click_element("#recover")
        wait_until(lambda: self.has_element("#link-device"), "audit is loaded")

    def link_device(self, cluster, device_file):
        device_key = cluster.run_json("device", "key", device_file)["device_key_with_checksum"]
        self.click_element("#show-view-devices")
        self.click_element("#link-device")
        self.type_text("#device-key", device_key)
        self.type_text("#device-name", device_file)
        self.click_element("#dialog-submit")
        pairing_code = wait_until(lambda: self.get_text("#pairing-code"), "pairing code is shown")
        cluster.run_command("device", "link", device_file, pairing_code.replace(" ", ""))
        self.click_element("#dialog-cancel")

    def open_terms(self, study_id):
        wait_until(lambda: self.has_element(f"#review-{study_id}"), f"study {study_id} can be signed")
        self.click_element(
            "#show-view-own" if self.has_element(f"#own-studies #review-{study_id}") else "#show-view-find"
        )
        self.click_element(f"#review-{study_id}")

    def grant_consent(self, study_id, expected_text="You gave consent"):
        self.open_terms(study_id)
        self.click_element("#dialog-submit")
        self.wait_for_text("#status", expected_text)

    def revoke_consent(self, study_id, expected_text="You revoked consent"):
        self.click_element("#show-view-own")
        self.click_element(f"#revoke-{study_id}")
        self.click_element("#dialog-submit")
        self.wait_for_text("#status", expected_text)


def run_case(check_case):
    """check_case returns (is_correct, message)."""
    signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(2))
    try:
        is_correct, message = check_case()
        exit_status, line = (0, f"PASS: {message}") if is_correct else (1, f"FAIL: {message}")
    except Exception as error:
        traceback.print_exc()
        exit_status, line = 2, "ERROR: " + " ".join(str(error).split())
    finally:
        for process in list(processes):
            kill_process(process)
    print(line, flush=True)
    sys.exit(exit_status)
