"""With `privacy: none`, two queries around an exclusion must not give one patient's value."""

import json

from round_harness import IS_CONTROL, run_case, wait_until

VALUES = [round(10 + 3.137 * index, 3) for index in range(24)]
STUDY_FILE = """name: dose
title: Test study
paused: true
terms: {purpose: health_research, currency: USD, description: Test., privacy: none}
schedule: {round_duration: 8s}
cohort_size: 100
clip_norm: 1
model: {architecture: linear, sample_data: records.csv, label: response}
"""


def query_sum(cluster):
    result = cluster.run_json("study", "statistics", "dose")
    print(json.dumps(result)[:900])
    mean = next(column["mean"]["value"] for column in result["columns"] if column["name"] == "dose")
    return result["contributor_count"], result["contributor_count"] * mean


def check_behavior(cluster):
    cluster.write_file("records.csv", "dose,response\n" + "".join(f"{value},{value % 7:.2f}\n" for value in VALUES))
    cluster.write_file("study.yaml", STUDY_FILE)
    cluster.start_nodes()
    cluster.run_command("study", "create", "study.yaml")
    cluster.start_fleet("dose", len(VALUES), "--data", "records.csv")
    wait_until(lambda: "granted mandates" in cluster.read_log("fleet-dose"), 60, "grants")
    first_count, first_sum = query_sum(cluster)
    if not IS_CONTROL:
        cluster.run_command("study", "exclude", "dose", 3, "--reason", "Test.", "--yes")
    second_count, second_sum = query_sum(cluster)
    difference = first_sum - second_sum
    is_disclosed = first_count == second_count + 1 and any(abs(difference - value) < 0.001 for value in VALUES)
    return not is_disclosed, f"the sums of {first_count} and {second_count} patients differ by {difference:.4f}"


run_case(check_behavior, 1)
