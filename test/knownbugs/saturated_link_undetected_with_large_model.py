"""If a cohort's downloads exceed the link's capacity, the cohort must shrink and rounds must publish.

It needs root, ip, tc and unshare, and runs in a new network namespace.
"""

import os
import shutil
import subprocess
import sys
from urllib.request import ProxyHandler, build_opener

from round_harness import IS_CONTROL, format_study_file, print_rounds, run_case, wait_until

COHORT_SIZE = int(os.environ.get("CASE_COHORT_SIZE", 100))
DEVICE_COUNT = int(os.environ.get("CASE_DEVICE_COUNT", 300))
ROUND_SECONDS, ROUND_COUNT, DEVICE_PORT_IP = 10, 12, "127.0.0.2"
# The model has 299,013 parameters, and its download has about 600 kB.
DOWNLOAD_BITS = 4_800_000
LOAD_FACTOR = 0.25 if IS_CONTROL else float(os.environ.get("CASE_LOAD_FACTOR", 2))
LINK_BITS_PER_SECOND = int(COHORT_SIZE * DOWNLOAD_BITS / ROUND_SECONDS / LOAD_FACTOR)


def limit_download_rate():
    """Limits only the traffic from the aggregators' device ports, with a queue of 50 ms."""
    for command in (
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {LINK_BITS_PER_SECOND} burst 32k cburst 32k quantum 1514",
        f"tc qdisc add dev lo parent 1:1 bfifo limit {LINK_BITS_PER_SECOND // 8 // 20}",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip src {DEVICE_PORT_IP} flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def check_behavior(cluster):
    shutil.rmtree(cluster.cluster_directory)
    addresses = [f"--ledger-address=127.0.0.1:{7400 + index}" for index in range(3)]
    addresses += [
        f"--aggregator-address={DEVICE_PORT_IP}:{7410 + index},127.0.0.1:{7420 + index}" for index in range(3)
    ]
    cluster.nodes = {node["name"]: node for node in cluster.run_json("init", *addresses)["nodes"]}
    cluster.node_arguments["aggregator-0"] = ["--metrics-address", "127.0.0.1:9410"]
    limit_download_rate()
    cluster.start_nodes()
    study_file = format_study_file("heart", f"{ROUND_SECONDS}s", COHORT_SIZE, COHORT_SIZE // 10, "paused: true")
    cluster.write_file(
        "study.yaml", study_file.replace("architecture: logistic", "architecture: mlp, hidden_size: 4096")
    )
    cluster.run_command("study", "create", "study.yaml")
    cluster.start_fleet("heart", DEVICE_COUNT)
    wait_until(lambda: "granted mandates" in cluster.read_log("fleet-heart"), 60, "grants")
    cluster.run_command("study", "resume", "heart")
    wait_until(lambda: len(cluster.list_ended_rounds("heart")) >= ROUND_COUNT, 200, f"end of {ROUND_COUNT} rounds")
    rounds = cluster.list_ended_rounds("heart")[:ROUND_COUNT]
    print_rounds(rounds)
    metrics = build_opener(ProxyHandler({})).open("http://127.0.0.1:9410/metrics").read().decode()
    print(
        *[
            line
            for line in metrics.splitlines()
            if line.startswith("fedfence") and ("saturated" in line or "capacity_ratio" in line)
        ],
        sep="\n",
    )
    published_count = sum(item["state"] == "published" for item in rounds[-6:])
    return (
        published_count >= 4,
        f"{published_count} of the last 6 rounds published, with downloads of {LOAD_FACTOR} times the link's capacity",
    )


if sys.argv[1:] == ["isolated"]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_case(check_behavior)
else:
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-u", __file__, "isolated"])
