"""A study must stop opening rounds once its eligible patients have spent their budgets."""

import os
from pathlib import Path

from study_harness import run_case, run_command, run_json, wait_until, write_study

ABORTED_ROUND_COUNT = 10


def check_behavior(cluster):
    is_control = os.environ.get("CASE_CONTROL") == "1"
    terms = "privacy: {epsilon: 4, max_contributions: 1}" + ("" if is_control else ", eligibility: [age >= 40]")
    model = "architecture: logistic, label: outcome > 0, ranges: {age: [0, 100]}"
    study_path = Path(write_study("heart", model, terms, "clip_norm: 1\ncohort_size: 100"))
    study_path.write_text(study_path.read_text().replace("schedule: {", "schedule: {version_limit: 0, "))
    run_command("study", "create", study_path)
    for age in [50] if is_control else [30, 50]:
        Path(f"{age}.csv").write_text(f"age,outcome\n{age},1\n")
        cluster.start_device(f"device-{age}", "heart", f"{age}.csv")
    wait_until(lambda: run_json("study", "show", "heart")["head_version"] > 0, "first version")
    last_number = run_json("study", "show", "heart")["last_round"]["number"] + ABORTED_ROUND_COUNT
    try:
        wait_until(lambda: run_json("study", "show", "heart")["last_round"]["number"] > last_number, "further rounds")
    except TimeoutError:
        return []
    return [f"{ABORTED_ROUND_COUNT} rounds ended after the only eligible patient had spent the budget"]


run_case(check_behavior)
