"""A key that was disabled, or whose account was closed, after the backup must not grant in the restored cluster."""

import os
import shutil

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Cluster, get_path, run_case


def check_case():
    shutil.copy(os.path.join(os.environ["PROJECT"], "examples", "device", "initial.safetensors"), WORK_DIRECTORY)
    with open(get_path("heart.yaml"), "w") as file:
        file.write(
            "name: heart\ntitle: Heart\ncohort_size: 100\nclip_norm: 1\nmodel: {file: initial.safetensors}\n"
            "schedule: {round_duration: 1m}\n"
            "terms: {purpose: research, fields: [dose], currency: USD, description: Test}\n"
        )
    cluster, restored = Cluster(), Cluster("restored")
    cluster.create_directory("init")
    cluster.start_all()
    cluster.run_command("study", "create", "heart.yaml")
    names = ["stolen.json", "closed.json"]
    stolen_id, closed_id = (cluster.get_json("patient", "enroll", name)["patient_id"] for name in names)
    cluster.run_command("backup", "backup")
    cluster.run_command("patient", "invite", "--patient", stolen_id)
    cluster.run_command("patient", "close", closed_id, "--yes")
    cluster.stop_all()

    restored.create_directory("restore", "backup")
    restored.start_all()
    if IS_CONTROL:
        restored.run_command("patient", "reapply", os.path.join(cluster.directory, "account-changes.json"))
    granted = [
        name
        for name in names
        if restored.run_command("patient", "grant", name, "heart", "--yes", check=False).returncode == 0
    ]
    return not granted, f"identity files that granted after the restore: {granted}"


run_case(check_case)
