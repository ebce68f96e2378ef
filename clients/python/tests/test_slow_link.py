import json
import socket
import socketserver
import threading
import time
from contextlib import suppress

from fedfence import Client, Patient

ROUND_TRIP_SECONDS = 3
BYTES_PER_SECOND = 8000


def copy_slowly(source, target):
    with suppress(OSError):
        while source.recv(1, socket.MSG_PEEK):
            time.sleep(ROUND_TRIP_SECONDS / 2)
            data = source.recv(1 << 16)
            time.sleep(len(data) / BYTES_PER_SECOND)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def test_default_client_grants_and_revokes_on_the_slowest_link(cluster, study, patient, identity_file, tmp_path):
    description = json.loads(cluster.cluster_file.read_text())

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(description["ledgers"][0]["address"].rsplit(":", 1)) as ledger:
                threading.Thread(target=copy_slowly, args=[self.request, ledger], daemon=True).start()
                copy_slowly(ledger, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        ledgers = [{"name": "proxy", "address": f"127.0.0.1:{proxy.server_address[1]}"}]
        (path := tmp_path / "cluster.json").write_text(json.dumps(description | {"ledgers": ledgers}))
        try:
            Patient(Client(path), identity_file).grant_consent(study)
            assert Patient(Client(path), identity_file).revoke_consent(study).ended_count == 1
        finally:
            proxy.shutdown()
    assert patient.get_mandate(study.id) is None
