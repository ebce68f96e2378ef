import http.client
import io
import os
import subprocess
import sys
import tracemalloc
from unittest.mock import Mock

import numpy as np
import pytest

from fedfence import InvalidDataError, load_model, save_model
from fedfence.connection import Connection
from fedfence.identity import Identity
from fedfence.model import Model
from fedfence.server_list import Server
from fedfence.update import compute_delta, quantize_delta, separate_statistics

MEMORY_SCRIPT = """
import gc, os, pathlib, sys, fedfence

client = fedfence.Client(sys.argv[1], timeout_seconds=120)
for call_count in 100, 300:
    for _ in range(call_count):
        client.call_ledger("StudyService/GetClusterInfo", {})
    gc.collect()
    print(int(pathlib.Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE"))
"""


def test_responses_leak_no_memory(cluster):
    """A new process has no free memory that could hide a leak of 6 KB per response."""
    output = subprocess.check_output([sys.executable, "-c", MEMORY_SCRIPT, cluster.cluster_file])
    start_bytes, end_bytes = map(int, output.split())
    assert end_bytes - start_bytes < 300 * 3000


def test_session_reply_with_two_models_is_within_the_response_limit():
    reply_size = (4 << 20) - 1 + (64 << 20)
    stream = io.BytesIO(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % reply_size + bytes(reply_size))
    response = http.client.HTTPResponse(Mock(makefile=lambda _: stream))
    response.begin()
    link = Mock(sequence=0, directory=Mock(find_sequence=lambda _: 0))
    connection = Connection(link, Server("aggregator", "aggregator-0", "127.0.0.1:1"))
    connection.getresponse = lambda: response
    assert len(connection._read_response(Mock(session=None))[1]) == reply_size


def test_identity_file_is_verified_again_only_when_its_content_changes(study, patient, identity_file, monkeypatch):
    position = patient.grant_consent(study).position
    monkeypatch.setattr(Identity, "load_file", Mock(wraps=Identity.load_file))
    assert [patient.get_mandate(study.id).position for _ in range(3)] == [position] * 3
    assert Identity.load_file.call_count == 1

    # The inode, the size and the modification time stay the same.
    status = identity_file.stat()
    identity_file.write_text(identity_file.read_text().replace(patient.id.hex(), "1" * 32))
    os.utime(identity_file, ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(InvalidDataError, match="another patient"):
        patient.get_mandate(study.id)


def test_encoding_allocates_less_than_two_float64_vectors():
    parameter_count = 10**6
    parent, trained = ({"weight": np.full(parameter_count, value, np.float32)} for value in (0, 1))
    tracemalloc.start()
    try:
        vector, _, _ = separate_statistics(Model(parent, {}), compute_delta(parent, trained), 1, is_private=True)
        quantize_delta(vector, 1, 15)
        assert tracemalloc.get_traced_memory()[1] < 16 * parameter_count
    finally:
        tracemalloc.stop()


def test_loaded_tensors_are_writable(tmp_path):
    save_model(tmp_path / "model.safetensors", {"weight": [1.0]})
    assert load_model(tmp_path / "model.safetensors")["weight"].flags.writeable
