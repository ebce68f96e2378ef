import json
import re
import socket
import subprocess
from contextlib import ExitStack

import pytest
from conftest import ROOT, Cluster, run_cluster, wait_until

import fedfence

STUDY = "rare-arrhythmia"


@pytest.fixture(params=["1f132b5", "1716145b"])
def released_cluster(request, cluster, tmp_path):
    """The cluster that a release stored, on free ports."""
    archive_path = ROOT / f"test/compatibility/testdata/{request.param}.tar.xz"
    subprocess.run(["tar", "-xf", archive_path, "-C", tmp_path], check=True)
    with ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(5)]
    for path in [tmp_path / "cluster/cluster.json", *tmp_path.glob("cluster/nodes/*/*.json")]:
        path.write_text(re.sub(r":1740(\d)", lambda match: f":{ports[int(match[1])]}", path.read_text()))
    yield from run_cluster(Cluster(cluster.binary, tmp_path), aggregator_count=1)


class ConstantClient:
    def fit(self, parameters, config):
        return [tensor + 0.001 for tensor in parameters], 1, {}


@pytest.mark.parametrize(
    ("open_file", "name"), [(fedfence.Patient, "patient.json"), (fedfence.LinkedPatient, "linked-device.json")]
)
def test_released_files_train_and_keep_their_spent_budget(released_cluster, open_file, name):
    directory = released_cluster.directory / "python"

    def read_spent():
        return sum(
            study["spent"] for study in json.loads((directory / f"{name}.spent").read_text())["studies"].values()
        )

    client = released_cluster.build_client()
    charge = client.get_study(STUDY).terms.privacy.charge
    assert read_spent() == charge
    patient = open_file(client, directory / name)
    # On a slow machine, a round of 2 s can close between the selection and the upload.
    study_path = released_cluster.directory / f"{STUDY}.yaml"
    study_path.write_text(study_path.read_text().replace("round_duration: 2s", "round_duration: 20s"))
    released_cluster.run_command("study", "amend", study_path, "--yes")
    released_cluster.run_command("study", "resume", STUDY)
    wait_until(lambda: released_cluster.run_command("study", "show", STUDY)["last_round"]["state"] == "open")
    fedfence.Participant(patient, STUDY, lambda _: ConstantClient(), read_field=lambda _: None).run_round()
    assert read_spent() == 2 * charge
