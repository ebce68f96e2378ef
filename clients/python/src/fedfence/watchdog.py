"""A process that uploads a private study's zeros if `fit` holds the GIL past the deadline, or crashes its process.

The end of a container kills that process too, so the zeros are in a file PATH.zeros-*, which the next session sends.
The app and the process share a lock on that file.
"""

import fcntl
import glob
import json
import logging
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO

from fedfence.client import Client
from fedfence.consent import Mandate
from fedfence.device import UPLOAD_RETRY_BUDGET, Device
from fedfence.encoding import JsonObject
from fedfence.errors import FedfenceError, NoMandateError, UnavailableError
from fedfence.linked_patient import LinkedPatient
from fedfence.patient import Patient
from fedfence.session import Selection

# The process imports the library only this long before the deadline, so it costs little if training ends earlier.
_STARTUP_SECONDS = 10
_FILE_INFIX = ".zeros-"
_PROGRAM = """
import os
os.chdir("/")
# An inherited descriptor may hold the app's lock, which must end when the app crashes.
os.closerange(3, max(map(int, os.listdir("/dev/fd"))) + 1 if os.path.isdir("/dev/fd") else os.sysconf("SC_OPEN_MAX"))
import json, sys, time
job = json.loads(sys.stdin.buffer.readline())
time.sleep(max(0, job["start_time"] - time.monotonic()))
sys.path[:] = job["module_paths"]
from fedfence.watchdog import upload_zeros
sys.exit(upload_zeros(job, sys.stdin.buffer.read()))
"""

_logger = logging.getLogger("fedfence")


class Watchdog:
    def __init__(
        self,
        patient: Patient | LinkedPatient,
        mandate: Mandate,
        selection: Selection,
        upload: bytes,
        expiry_time: float,
    ) -> None:
        """Send the signed `upload` shortly after the training deadline, unless stop_process comes first."""
        self.upload = upload
        self._pid: int | None = None
        self._file: IO[bytes] | None = None
        training_deadline, deadline = selection.compute_training_deadline(), selection.compute_upload_deadline()
        close_time = selection.convert_ledger_time(selection.assignment.close_time_ms)
        job = {
            "module_paths": [str(Path(path).resolve()) for path in sys.path],
            "cluster_file": str(patient.client.cluster_file),
            "state_directory": str(patient.client.trust.path.parent),
            "servers": patient.client.directory.encode_servers(),
            "server_name": selection.server_name,
            "patient_file": str(patient.path),
            "is_linked": isinstance(patient, LinkedPatient),
            "study_id": mandate.grant.study_id,
            "position": mandate.position,
            # All processes share the monotonic clock.
            "start_time": training_deadline - _STARTUP_SECONDS,
            "upload_time": training_deadline + (deadline - training_deadline) / 8,
            "deadline": min(deadline, expiry_time),
            # For a later session, which has its own window. A reboot resets the monotonic clock.
            "wall_deadline": time.time() + min(close_time, expiry_time) - time.monotonic(),
        }
        try:
            self._file = file = _create_job_file(patient.path)
            fcntl.flock(file, fcntl.LOCK_EX)
            file.writelines([json.dumps(job | {"path": file.name}).encode(), b"\n", upload])
            file.seek(0)
            if getattr(sys, "frozen", False) or not sys.executable:
                raise OSError("sys.executable is not a Python interpreter")
            self._pid = _spawn_process(file.fileno())
        except OSError as error:
            _logger.warning("no zeros will be uploaded if fit holds the GIL past the deadline: %s", error)

    def stop_process(self) -> bool:
        """Return whether an aggregator has accepted the zeros."""
        pid, self._pid = self._pid, None
        file, self._file = self._file, None
        if file:
            with suppress(OSError), file:
                Path(file.name).unlink()
        if pid is None:
            return False
        try:
            ended_pid, status = os.waitpid(pid, os.WNOHANG)
            if not ended_pid:
                os.kill(pid, signal.SIGKILL)
                _, status = os.waitpid(pid, 0)
        except (ChildProcessError, ProcessLookupError):
            # The app reaps its children or ignores SIGCHLD, so the exit status is unknown.
            return False
        return status == 0


def _create_job_file(patient_path: Path) -> IO[bytes]:
    return tempfile.NamedTemporaryFile(dir=patient_path.parent, prefix=patient_path.name + _FILE_INFIX, delete=False)


def _spawn_process(input_descriptor: int) -> int:
    """Return the pid. `subprocess.Popen` would block on a pipe as long as a process forked by another thread has it."""
    file_actions = [
        (os.POSIX_SPAWN_DUP2, input_descriptor, 0),
        (os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0),
        (os.POSIX_SPAWN_DUP2, 1, 2),
    ]
    return os.posix_spawnp(sys.executable, [sys.executable, "-c", _PROGRAM], os.environ, file_actions=file_actions)


def upload_zeros(job: JsonObject, upload: bytes) -> int:
    """Run in the watchdog's process, and return its exit status."""
    client = Client(job["cluster_file"], state_directory=job["state_directory"])
    client.directory.restore_servers(job["servers"])
    patient = (LinkedPatient if job["is_linked"] else Patient)(client, job["patient_file"])
    time.sleep(max(0, job["upload_time"] - time.monotonic()))
    try:
        _send_zeros(patient, Device(client, patient.device_key), job, upload, lambda: None)
        status = 0
    except UnavailableError:
        return 1
    except FedfenceError:
        status = 1
    # After a crash, the file would show that crash until the app's next start.
    with suppress(OSError):
        Path(job["path"]).unlink()
    return status


def upload_orphaned_zeros(patient: Patient | LinkedPatient, device: Device, check_stop: Callable[[], None]) -> bool:
    """Send the zeros of each watchdog that has ended together with its app, and return whether any remain to be sent.

    A file is deleted after an aggregator's answer, the round's deadline or the mandate's end.
    """
    has_unsent = False
    for path in patient.path.parent.glob(f"{glob.escape(patient.path.name)}{_FILE_INFIX}*"):
        with suppress(OSError), path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # stop_process deletes the file before it releases the lock, and the trained update follows.
            if not path.exists():
                continue
            try:
                job = json.loads(file.readline())
                job["deadline"] = time.monotonic() + job["wall_deadline"] - time.time()
                _send_zeros(patient, device, job, file.read(), check_stop)
            except UnavailableError:
                if time.monotonic() < job["deadline"]:
                    has_unsent = True
                    continue
            except (FedfenceError, KeyError, ValueError):
                pass
            path.unlink()
    return has_unsent


def _send_zeros(
    patient: Patient | LinkedPatient, device: Device, job: JsonObject, upload: bytes, check_stop: Callable[[], None]
) -> None:
    def check_mandate() -> None:
        check_stop()
        if (mandate := patient.get_mandate(job["study_id"])) is None or mandate.position != job["position"]:
            raise NoMandateError("mandate ended during training")

    device.retry_request(
        lambda connection: device.send_upload(connection, upload),
        job["deadline"],
        UPLOAD_RETRY_BUDGET,
        job["server_name"],
        check_mandate,
    )
