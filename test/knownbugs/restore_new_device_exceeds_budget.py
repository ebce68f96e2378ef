"""A patient's contributions before and after a restore must stay within the signed budget, also with a new device."""

import os
import shutil
import sys
import time

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Cluster, get_path, run_case, wait_until

sys.path.insert(0, os.path.join(os.environ["PROJECT"], "clients", "python", "src"))
import fedfence

MAX_CONTRIBUTION_COUNT = 2


class ConstantClient:
    def fit(self, parameters, config):
        return [parameters[0] + 0.1], 1, {}


def open_client(cluster):
    return fedfence.Client(os.path.join(cluster.directory, "cluster.json"))


def count_contributions(cluster, identity_name):
    """Grants, trains until the budget is spent, and returns the number of published versions in the patient's audit."""
    position = cluster.get_json("patient", "grant", identity_name, "heart", "--yes")["position"]
    wait_until(
        lambda: (cluster.get_json("study", "show", "heart")["last_round"] or {}).get("open_position", 0) > position,
        30,
        "a round after the grant",
    )
    time.sleep(0.5)
    participant = fedfence.Participant.wrap_client(
        fedfence.Patient(open_client(cluster), get_path(identity_name)), "heart", ConstantClient(), fields=["dose"]
    )
    try:
        for _ in range(MAX_CONTRIBUTION_COUNT):
            participant.run_round(timeout_seconds=40)
    except fedfence.FedfenceError as error:
        print(f"{cluster.name}: {error!r}")
    time.sleep(6)
    return len(cluster.get_json("patient", "audit", identity_name)["contributions"])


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
    patient_id = cluster.get_json("patient", "enroll", "first.json")["patient_id"]
    cluster.run_command("patient", "grant", "first.json", "heart", "--yes")
    cluster.run_command("backup", "backup")
    earlier_count = count_contributions(cluster, "first.json")
    if earlier_count != MAX_CONTRIBUTION_COUNT:
        raise RuntimeError(f"{earlier_count} contributions before the restore, expected {MAX_CONTRIBUTION_COUNT}")
    cluster.stop_all()

    restored.create_directory("restore", "backup")
    restored.start_all()
    if not IS_CONTROL:
        code = restored.get_json("patient", "invite", "--patient", patient_id)["code"]
        fedfence.Patient.enroll_identity(open_client(restored), get_path("second.json"), code=code)
    later_count = count_contributions(restored, "first.json" if IS_CONTROL else "second.json")
    return (
        later_count == 0,
        f"{earlier_count + later_count} published versions include the patient, who signed a budget of {MAX_CONTRIBUTION_COUNT} contributions",
    )


run_case(check_case)
