"""A linked device that kills itself at the given index among the starts and ends of its requests and file writes."""

import itertools
import os
import signal
import sys
from types import SimpleNamespace

import fedfence
from fedfence.connection import Connection

cluster_file, device_file, study_id, action, kill_index = sys.argv[1:]
indexes = itertools.count()


def add_kill_points(function):
    def kill_at_index():
        if next(indexes) == int(kill_index):
            os.kill(os.getpid(), signal.SIGKILL)

    def call_function(*arguments):
        kill_at_index()
        result = function(*arguments)
        kill_at_index()
        return result

    return call_function


Connection.post_request, os.fsync = add_kill_points(Connection.post_request), add_kill_points(os.fsync)
patient = fedfence.LinkedPatient(fedfence.Client(cluster_file), device_file)
if action == "revoke":
    patient.revoke_mandates()
else:
    client = SimpleNamespace(fit=add_kill_points(lambda parameters, _: (parameters, 1, {})))
    fedfence.Participant(patient, int(study_id), lambda _: client, lambda _: None).run_session(timeout_seconds=120)
