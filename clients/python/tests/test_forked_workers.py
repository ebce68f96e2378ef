"""A worker process that `fit` forks inherits the descriptors that other threads have open."""

import json
import os
import select
import signal
import time

import pytest
from conftest import TIMEOUT_SECONDS
from test_participant import build_participant, run_round
from test_training_code import create_private_study

from fedfence.files import lock_file
from fedfence.watchdog import _spawn_process


class ForkedWorkers:
    def __init__(self):
        self.pids = []

    def fork_worker(self):
        if (pid := os.fork()) == 0:
            try:
                time.sleep(2 * TIMEOUT_SECONDS)
            finally:
                os._exit(0)
        self.pids.append(pid)

    def kill_workers(self):
        """Return the exit codes."""
        for pid in self.pids:
            os.kill(pid, signal.SIGKILL)
        pids, self.pids = self.pids, []
        return {os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids}


@pytest.fixture
def workers():
    workers = ForkedWorkers()
    yield workers
    workers.kill_workers()


def test_lock_ends_with_its_block(tmp_path, workers):
    path = tmp_path / "patient.json"
    with lock_file(path, 0):
        workers.fork_worker()
        with pytest.raises(TimeoutError), lock_file(path, 0.2):
            pass
    with lock_file(path, 0):
        pass


def test_private_round_does_not_wait_for_a_worker(cluster, patient, workers, monkeypatch):
    study, open_pipe = create_private_study(cluster, "1500ms"), os.pipe
    patient.grant_consent(study)

    def open_inherited_pipe():
        descriptors = open_pipe()
        monkeypatch.setattr(os, "pipe", open_pipe)
        workers.fork_worker()
        return descriptors

    monkeypatch.setattr(os, "pipe", open_inherited_pipe)
    run_round(build_participant(patient, study))
    assert workers.kill_workers() <= {-signal.SIGKILL}


def test_watchdog_closes_inherited_descriptors(tmp_path, workers):
    (job_path := tmp_path / "job.json").write_text(json.dumps({"start_time": time.monotonic() + 2 * TIMEOUT_SECONDS}))
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor, "rb") as reader:
        with os.fdopen(write_descriptor, "wb"), job_path.open() as job_file:
            os.set_inheritable(write_descriptor, True)
            workers.pids.append(_spawn_process(job_file.fileno()))
        assert select.select([reader], [], [], TIMEOUT_SECONDS)[0]
    assert workers.kill_workers() == {-signal.SIGKILL}
