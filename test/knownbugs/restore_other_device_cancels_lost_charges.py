"""A device's own charges after the backup must survive a restore, also if another device is the first to contribute after it."""

import json
import os
import shutil
import sys
import time

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Cluster, get_path, run_case, wait_until

sys.path.insert(0, os.path.join(os.environ["PROJECT"], "clients", "python", "src"))
import fedfence
from fedfence.keys import PrivateKey, compute_fingerprint

MAX_CONTRIBUTION_COUNT = 4


class ConstantClient:
    def fit(self, parameters, config):
        return [parameters[0] + 0.1], 1, {}


def count_contributions(cluster):
    return len(cluster.get_json("patient", "audit", "patient.json")["contributions"])


def contribute_updates(cluster, device_name, round_count):
    """Grants for device_name, runs up to round_count rounds, and returns the number of new contributions in the audit."""
    earlier_count = count_contributions(cluster)
    client = fedfence.Client(os.path.join(cluster.directory, "cluster.json"))
    identity = json.load(open(get_path("patient.json")))
    if not os.path.exists(get_path(device_name)):
        fingerprint = compute_fingerprint(PrivateKey.parse_text(identity["patient_key"]).public_key)
        fedfence.prepare_device_file(
            get_path(device_name), pairing_code="01" + identity["patient_id"] + fingerprint.hex()
        )
    device_key = PrivateKey.parse_text(json.load(open(get_path(device_name)))["device_key"]).public_key
    position = (
        fedfence.Patient(client, get_path("patient.json"))
        .grant_consent(client.get_study("heart"), device_keys=[device_key])
        .position
    )
    wait_until(
        lambda: (cluster.get_json("study", "show", "heart")["last_round"] or {}).get("open_position", 0) > position,
        30,
        "a round after the grant",
    )
    time.sleep(0.5)
    participant = fedfence.Participant.wrap_client(
        fedfence.LinkedPatient(client, get_path(device_name)), "heart", ConstantClient(), fields=["dose"]
    )
    patient = fedfence.LinkedPatient(client, get_path(device_name))
    patient.sync_mandates()
    try:
        for _ in range(round_count):
            participant.run_round(timeout_seconds=40)
    except fedfence.FedfenceError as error:
        print(f"{cluster.name}: {error!r}")
    time.sleep(6)
    print(cluster.name, device_name, list(json.load(open(get_path(device_name + ".spent")))["studies"].values()))
    return count_contributions(cluster) - earlier_count


def check_case():
    shutil.copy(os.path.join(os.environ["PROJECT"], "examples", "device", "initial.safetensors"), WORK_DIRECTORY)
    with open(get_path("heart.yaml"), "w") as file:
        file.write(
            "name: heart\ntitle: Heart\nschedule: {round_duration: 3s, version_limit: 0}\ncohort_size: 100\nmin_contributors: 1\nclip_norm: 1\n"
            "model: {file: initial.safetensors}\nterms: {purpose: research, fields: [dose], currency: USD, description: Test, "
            f"privacy: {{epsilon: 4, max_contributions: {MAX_CONTRIBUTION_COUNT}}}}}\n"
        )
    cluster, restored = Cluster(), Cluster("restored")
    cluster.create_directory("init")
    cluster.start_all()
    cluster.run_command("study", "create", "heart.yaml")
    cluster.get_json("patient", "enroll", "patient.json")
    cluster.run_command("backup", "backup")
    counts = [contribute_updates(cluster, "phone.json", 2)]
    cluster.stop_all()
    restored.create_directory("restore", "backup")
    restored.start_all()
    counts.append(contribute_updates(restored, "phone.json" if IS_CONTROL else "tablet.json", 2))
    if counts != [2, 2]:
        raise RuntimeError(f"contribution counts are {counts}, expected [2, 2]")
    counts.append(contribute_updates(restored, "phone.json", 2))
    return sum(
        counts
    ) <= MAX_CONTRIBUTION_COUNT, f"{counts} published contributions, signed limit {MAX_CONTRIBUTION_COUNT}"


run_case(check_case)
