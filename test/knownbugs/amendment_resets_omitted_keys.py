"""Amends private studies with files that omit min_contributors or the learning rates, which must then stay."""

import json
from pathlib import Path

from api_harness import build_model, run_case

RATES = "device_learning_rate: 0.2\nfedadam: {learning_rate: 0.5}\n"


def submit_study(cluster, command, name, settings):
    """Returns min_contributors and both learning rates."""
    Path(cluster.directory, "study.yaml").write_text(
        f"name: {name}\ntitle: Test\nterms: {{purpose: research, currency: USD, description: Test., fields: [age]}}\n"
        "schedule: {round_duration: 1h}\npaused: true\nclip_norm: 1\nmodel: {file: initial.safetensors}\n"
        f"server_optimizer: fedadam\n{settings}"
    )
    cluster.run_command("study", command, "study.yaml", *["--yes"] * (command == "amend"))
    study = json.loads(cluster.run_command("study", "show", name, "--json").stdout)
    return study["min_contributors"], study["device_learning_rate"], study["fedadam"]["learning_rate"]


def test_case(cluster, is_control):
    cluster.start_nodes()
    Path(cluster.directory, "initial.safetensors").write_bytes(build_model([("weight", "F32", [100], bytes(400))]))
    before = submit_study(cluster, "create", "study", "cohort_size: 2000\n" + RATES)
    after = submit_study(cluster, "amend", "study", "cohort_size: 1000\n" + RATES if is_control else "cohort_size: 900")
    return after == before, f"min_contributors and the learning rates are {after}, expected {before}"


run_case(test_case, ledger_count=1, aggregator_count=0)
