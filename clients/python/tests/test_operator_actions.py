import json
import ssl
from contextlib import closing

import pytest
from conftest import TIMEOUT_SECONDS, wait_until

import fedfence
from fedfence.connection import Connection
from fedfence.server_list import Server


def test_client_refuses_a_revoked_node_also_after_a_restart(own_cluster, tmp_path):
    outdated_file = tmp_path / "outdated.json"
    outdated_file.write_text(own_cluster.cluster_file.read_text())
    remaining, revoked = (Server("aggregator", **item) for item in json.loads(outdated_file.read_text())["aggregators"])
    client = fedfence.Client(outdated_file, server_list_file=tmp_path / "servers", timeout_seconds=TIMEOUT_SECONDS)

    def send_request(sender, server):
        with closing(Connection(sender.aggregators._link, server)) as connection:
            connection.timeout_seconds = TIMEOUT_SECONDS
            connection.post_request("/", b"", {})

    # The revoked node can resume this session, in which it would show no certificate.
    send_request(client, remaining)
    own_cluster.run_command("node", "revoke", revoked.name, "--yes")
    wait_until(lambda: client.list_studies() is not None and client.directory.revoked.names)
    assert not client.directory.revoked.learn_revocations(
        client.directory.revoked.entries[0].replace(revoked.name, remaining.name)
    )
    for sender in client, fedfence.Client(outdated_file, server_list_file=tmp_path / "servers"):
        assert sender.directory.order_servers("aggregator") == [remaining]
        with pytest.raises(ssl.SSLError, match="node aggregator-1 is revoked"):
            send_request(sender, revoked)


def test_closed_account_shows_in_the_audit_and_grants_nothing(cluster, patient, study):
    assert patient.get_audit().closure_time_ms == 0
    closure = cluster.run_command("patient", "close", patient.id.hex(), "--yes")
    audit = patient.get_audit()
    assert (audit.closure_time_ms, audit.revocations[0].kind) == (closure["time_ms"], "account_closure")
    with pytest.raises(fedfence.RejectionError) as caught:
        patient.grant_consent(study)
    assert caught.value.reason == "account_closed"


def test_replaced_enrollment_code_is_reported_as_cancelled(cluster, tmp_path):
    invitation = cluster.run_command("patient", "invite")
    cluster.run_command("patient", "invite", "--patient", invitation["patient_id"])
    with pytest.raises(fedfence.RejectionError) as caught:
        fedfence.Patient.enroll_identity(cluster.build_client(), tmp_path / "new.json", code=invitation["code"])
    assert caught.value.reason == "code_cancelled"
