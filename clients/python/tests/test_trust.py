import base64
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import pytest
from conftest import TIMEOUT_SECONDS, reserve_address, wait_until
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import fedfence
from fedfence.encoding import encode_base64
from fedfence.trust import ClusterDescription, ClusterTrust

ROOT_KEY = Ed25519PrivateKey.generate()


def describe_cluster(lineage, sequence, key=ROOT_KEY):
    """Each character of `lineage` stands for a cluster ID."""
    *previous_ids, cluster_id = (character * 32 for character in lineage)
    servers = [{"name": "node", "address": "host:1"}]
    root_key = encode_base64(key.public_key().public_bytes_raw())
    identity = {"id": cluster_id, "previous_ids": previous_ids, "sequence": sequence, "root_key": root_key}
    return identity | {"ca_certificate": "", "ledgers": servers, "aggregators": servers}


@pytest.mark.parametrize(
    ("lineage", "sequence", "is_applied"),
    [
        ("ab", 6, True),
        ("ab", 5, False),
        ("ab", 4, False),
        ("abc", 1, True),
        ("a", 9, False),
        ("ac", 6, True),
        ("ac", 4, False),
        ("db", 9, False),
    ],
)
def test_statements_are_ordered_by_lineage_and_then_by_sequence(lineage, sequence, is_applied):
    current = ClusterDescription.parse_json(describe_cluster("ab", 5))
    other_key = Ed25519PrivateKey.generate()
    for named_key, signing_key in (ROOT_KEY, ROOT_KEY), (ROOT_KEY, other_key), (other_key, other_key):
        content = json.dumps(describe_cluster(lineage, sequence, named_key)).encode()
        statement = signing_key.sign(b"fedfence/cluster-statement/1 " + content) + content
        assert (current.apply_statement(statement) is not current) == (is_applied and signing_key is ROOT_KEY)
        without_root = replace(current, root_key=b"")
        assert without_root.apply_statement(statement) is without_root


@pytest.mark.parametrize(("complete_names", "expected_names"), [("bc", "ba"), ("c", "b"), ("b", "")])
def test_mandates_continue_only_across_consecutive_complete_logs(complete_names, expected_names):
    *predecessors, cluster = (
        describe_cluster(lineage, 0) | {"log_complete": lineage[-1] in complete_names} for lineage in ("a", "ab", "abc")
    )
    description = ClusterDescription.parse_json(cluster | {"predecessors": predecessors})
    assert [cluster_id.hex()[0] for cluster_id in description.continued_ids] == list(expected_names)


def test_client_follows_a_rotation_and_never_returns(own_cluster, identity_file, tmp_path):
    shipped_file = tmp_path / "shipped.json"
    shipped_file.write_bytes(own_cluster.cluster_file.read_bytes())
    study, patient = own_cluster.create_study({"weights": [0.0]}), own_cluster.enroll_patient(identity_file)
    retired_authority = patient.client.trust.description.ca_certificate

    def replace_authority():
        own_cluster.run_command("authority", "rotate")
        return own_cluster.run_command("authority", "retire", "--yes")["sequence"]

    def has_last_statement():
        patient.revoke_consent(study.id)
        return rotation.done() and patient.client.trust.description.sequence == rotation.result()

    with ThreadPoolExecutor() as executor:
        rotation = executor.submit(replace_authority)
        wait_until(has_last_statement)
    assert retired_authority not in fedfence.Client(shipped_file).trust.description.ca_certificate

    uninformed = fedfence.Client(shipped_file, state_directory=tmp_path / "other")
    assert uninformed.trust.description.ca_certificate == retired_authority
    assert uninformed.call_ledger("StudyService/GetStudy", {"id": study.id}, retry_budget=1)
    assert retired_authority not in uninformed.trust.description.ca_certificate


def test_client_finds_a_successor_through_a_surviving_aggregator(cluster, study, tmp_path):
    """The root of a cluster whose replica never runs names `cluster` as its successor."""
    with ExitStack() as stack:
        lost, (ledger, *aggregator) = tmp_path / "lost", (reserve_address(stack) for _ in range(3))
        flags = ["--ledger-address", ledger, "--aggregator-address", ",".join(aggregator)]
        subprocess.check_call([cluster.binary, "init", "--cluster", lost, *flags])
        previous = json.loads((lost / "cluster.json").read_text())
        lineage = {"previous_ids": [previous["id"]], "root_key": previous["root_key"], "sequence": 1}
        content = json.dumps(json.loads(cluster.cluster_file.read_text()) | lineage).encode()
        key = Ed25519PrivateKey.from_private_bytes(base64.b64decode((lost / "root.pem").read_text().splitlines()[1]))
        statement = encode_base64(key.sign(b"fedfence/cluster-statement/1 " + content) + content)
        node_directory = lost / "nodes/aggregator-0"
        (node_directory / "trust.pem").write_text(
            f"-----BEGIN FEDFENCE STATEMENT-----\n{statement}\n-----END FEDFENCE STATEMENT-----\n"
        )
        survivor = stack.enter_context(subprocess.Popen([cluster.binary, "aggregator", "--node", node_directory]))
        stack.callback(survivor.kill)

        reader, writer = (
            fedfence.Client(lost / "cluster.json", state_directory=tmp_path / name, timeout_seconds=TIMEOUT_SECONDS)
            for name in ("reader", "writer")
        )
        assert reader.get_study(study.id).name == study.name
        with pytest.raises(fedfence.RejectionError):
            writer.call_ledger("PatientService/Write", {})
        assert reader.cluster_id == writer.cluster_id == cluster.build_client().cluster_id


def test_client_remembers_the_ids_and_addresses_of_the_clusters_that_it_has_left(tmp_path, monkeypatch):
    statements = {}

    def describe_host(lineage, sequence):
        servers = [{"name": "node", "address": f"{lineage[-1]}:1"}]
        return describe_cluster(lineage, sequence) | {"ledgers": servers, "aggregators": servers}

    def request_statement(address, _timeout_seconds):
        if address not in statements:
            raise ConnectionRefusedError
        return statements[address]

    def start_client():
        return ClusterTrust(ClusterDescription.parse_json(describe_host("a", 0)), tmp_path, 1, lambda _: None)

    def follow_statement(host, lineage, sequence):
        """Return the lineage of a new process after its search, which equals that after a restart."""
        content = json.dumps(describe_host(lineage, sequence)).encode()
        statements.clear()
        statements[f"{host}:1"] = ROOT_KEY.sign(b"fedfence/cluster-statement/1 " + content) + content
        trust = start_client()
        trust.search_successor(trust.description.servers[1:])
        wait_until(lambda: trust.description.sequence == sequence)
        assert start_client().description.previous_ids == trust.description.previous_ids
        return "".join(cluster_id.hex()[0] for cluster_id in [*trust.description.previous_ids, trust.description.id])

    monkeypatch.setattr("fedfence.trust._request_statement", request_statement)
    assert follow_statement("a", "ab", 1) == "ab"
    # The restore "c" does not name "b".
    assert follow_statement("b", "ac", 2) == follow_statement("c", "ac", 3) == "abc"
    # The restore "d" never starts, and "e" is at the address of "c".
    assert follow_statement("c", "acd", 4) == "abcd"
    assert follow_statement("c", "acde", 5) == "abcde"
