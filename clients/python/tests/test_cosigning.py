import base64

import pytest
from conftest import Cluster, run_cluster, wait_until

import fedfence
from fedfence.cosigning import check_cosigning


@pytest.fixture
def witnessed_cluster(cluster, tmp_path):
    yield from run_cluster(Cluster(cluster.binary, tmp_path), 1, ["--ledgers=1", "--witness"])


def test_exchange_without_witness_has_no_cosigning(patient):
    assert patient.fetch_cosigning(patient.revoke_all_consent().position) is None


def test_only_a_majority_of_valid_cosignatures_confirms_a_revocation(witnessed_cluster, identity_file):
    patient = witnessed_cluster.enroll_patient(identity_file)
    positions = [patient.revoke_all_consent().position for _ in range(9)]
    wait_until(lambda: len(patient.fetch_cosigning(positions[-1]).replicas) == 3)
    for position in positions:
        cosigning = patient.fetch_cosigning(position)
        assert (cosigning.is_cosigned, cosigning.witness, cosigning.kind) == (True, "witness.localhost", "revocation")

    def fetch_full_receipt():
        text = patient.fetch_receipt_file(position)
        return text if text.count("witness.localhost/") == 3 else None

    receipt_file = wait_until(fetch_full_receipt)
    arguments = {
        "witness": patient.client.get_witness(),
        "cluster_ids": patient.client.list_cluster_ids(),
        "patient_id": patient.id,
        "position": position,
    }

    def check_receipt(text=receipt_file, **changes):
        return check_cosigning(text, **(arguments | changes))

    lines = [line for line in receipt_file.splitlines(keepends=True) if "witness.localhost/" in line]
    assert check_receipt(receipt_file.replace(lines[0], "")).is_cosigned
    repeated = receipt_file.replace(lines[0], lines[2]).replace(lines[1], lines[2].replace("witness-2", "witness-1"))
    assert check_receipt(repeated).replicas == ("witness-2",)
    assert not check_receipt(repeated).is_cosigned
    binding = next(line for line in receipt_file.splitlines(keepends=True) if "binding/1/witness-0" in line)
    assert check_receipt(receipt_file.replace(binding, "")).replicas == ("witness-1", "witness-2")
    other_witness = arguments["witness"] | {"root_key": base64.b64encode(bytes(range(32))).decode()}
    assert check_receipt(witness=other_witness).replicas == ()
    for changes, message in [
        ({"position": position - 1}, "position|inclusion proof"),
        ({"patient_id": bytes(16)}, "not a write of this patient"),
        ({"cluster_ids": [bytes(16)]}, "this exchange"),
        ({"text": "receipt"}, "receipt is invalid"),
    ]:
        with pytest.raises(fedfence.InvalidDataError, match=message):
            check_receipt(**changes)
