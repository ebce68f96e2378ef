"""With `privacy: none`, a researcher's queries before and after a grant must not give that patient's value."""

import json

from round_harness import FEDFENCE, IS_CONTROL, run_case, wait_until

VALUES = [round(10 + 3.137 * index, 3) for index in range(24)]
RECRUIT_VALUE = 47.123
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
        cluster.write_file("recruit.csv", f"dose,response\n{RECRUIT_VALUE},1\n")
        arguments = ["--study", "dose", "--devices", 1, "--wait", "--data", "recruit.csv", "--seed", 2]
        cluster.start_process("recruit", [FEDFENCE, "fleet", "--cluster", cluster.cluster_directory, *arguments])
        wait_until(lambda: "granted mandates" in cluster.read_log("recruit"), 60, "the recruit's grant")
    second_count, second_sum = query_sum(cluster)
    difference = second_sum - first_sum
    is_disclosed = second_count == first_count + 1 and abs(difference - RECRUIT_VALUE) < 0.001
    return not is_disclosed, f"the sums of {first_count} and {second_count} patients differ by {difference:.4f}"


run_case(check_behavior, 1)
