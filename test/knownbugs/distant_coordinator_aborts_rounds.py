"""A study that needs 95 of a cohort of 100 must publish although its coordinator is a round trip of 700 ms away."""

import time

from delay_proxy import start_proxy
from round_harness import IS_CONTROL, print_rounds, run_case

COORDINATOR = "aggregator-2"  # The preferred coordinator of study 1.
STUDY_FILE = """name: study
title: Test
terms: {purpose: research, currency: USD, description: Test, privacy: none}
schedule: {round_duration: 10s}
cohort_size: 100
min_contributors: 95
clip_norm: 1
model: {architecture: logistic, preset: ecg_beats}
"""


def check_behavior(cluster):
    for source in (name for name in cluster.nodes if name.startswith("aggregator")):
        for target, node in cluster.nodes.items():
            if target != source and target.startswith("aggregator") and COORDINATOR in (source, target):
                route = start_proxy(node["peer_address"], 0 if IS_CONTROL else 0.7)
                cluster.node_arguments.setdefault(source, []).extend(["--route", route])
    cluster.start_nodes()
    cluster.write_file("study.yaml", STUDY_FILE)
    cluster.run_command("study", "create", "study.yaml")
    cluster.start_fleet("study", 150)
    time.sleep(100)
    rounds = cluster.list_ended_rounds("study", 3)
    print_rounds(rounds)
    published_count = sum(item["state"] == "published" for item in rounds)
    if len(rounds) < 3:
        raise RuntimeError(f"{len(rounds)} rounds ended after round 2, expected at least 3")
    return published_count >= len(rounds) - 1, f"{published_count} of {len(rounds)} rounds were published"


run_case(check_behavior)
