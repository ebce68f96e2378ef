import json
import socket

import pytest
from conftest import TIMEOUT_SECONDS, wait_until

import fedfence


@pytest.fixture
def outdated_file(cluster, tmp_path):
    """A cluster file with one of the ledgers, and with an aggregator that refuses connections."""
    content = json.loads(cluster.cluster_file.read_text())
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        content["ledgers"] = content["ledgers"][:1]
        content["aggregators"] = [{"name": "removed", "address": f"127.0.0.1:{unused.getsockname()[1]}"}]
        path = tmp_path / "cluster.json"
        path.write_text(json.dumps(content))
        yield path


def list_names(client, role):
    return [server.name for server in client.directory.order_servers(role)]


def test_client_learns_and_caches_servers(cluster, outdated_file, tmp_path):
    client = fedfence.Client(outdated_file, server_list_file=tmp_path / "servers")
    expected_tag = cluster.build_client().directory.get_tag()
    wait_until(lambda: client.list_studies() is not None and client.directory.get_tag() == expected_tag)
    restarted = fedfence.Client(outdated_file, server_list_file=tmp_path / "servers")
    assert sorted(list_names(restarted, "ledger")) == ["ledger-0", "ledger-1", "ledger-2"]
    *listed, fallback = list_names(restarted, "aggregator")
    assert (sorted(listed), fallback) == (["aggregator-0", "aggregator-1"], "removed")


def test_new_cluster_file_precedes_the_stored_list(cluster, outdated_file, tmp_path):
    (path := tmp_path / "servers").write_text("aggregator stored 127.0.0.1:1")
    assert list_names(fedfence.Client(outdated_file, server_list_file=path), "aggregator") == ["stored", "removed"]
    assert list_names(cluster.build_client(server_list_file=path), "aggregator")[2:] == ["stored"]


def test_patient_has_the_stored_list_before_any_session(cluster, patient):
    patient.schedule_file.update_entries({"servers": "ledger stored 127.0.0.1:1"})
    assert list_names(fedfence.Patient(cluster.build_client(), patient.path).client, "ledger")[0] == "stored"


def test_patient_stores_the_list_without_a_session(patient, outdated_file):
    def open_patient():
        return fedfence.Patient(fedfence.Client(outdated_file, timeout_seconds=TIMEOUT_SECONDS), patient.path)

    # The older list of a session must not replace it.
    patient.schedule_file.update_entries({"servers": "aggregator stored 127.0.0.1:1"})
    wait_until(lambda: open_patient().get_audit() and "aggregator-0" in list_names(open_patient().client, "aggregator"))


def test_discovery_asks_the_ledger_once(outdated_file):
    def discover_servers():
        client = fedfence.Client(outdated_file)
        client.discover_aggregators()
        return client if "aggregator-0" in list_names(client, "aggregator") else None

    assert not wait_until(discover_servers).directory.is_discovery_due()
