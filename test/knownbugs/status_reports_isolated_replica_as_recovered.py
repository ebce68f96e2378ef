"""Cuts one replica off from the other nodes but not from the operator, commits a write, and runs `status`."""

import json
import time

from round_harness import IS_CONTROL, run_case

# The manual allows a replica 10 s without progress.
PARTITION_SECONDS = 12


def check_status(cluster):
    proxies = [
        cluster.add_proxy(source, cluster.nodes[target]["address"])
        for source in cluster.nodes
        for target in ("ledger-0", "ledger-1", "ledger-2")
        if source != target and "ledger-2" in (source, target)
    ]
    cluster.start_nodes()
    for proxy in proxies:
        proxy.set_partitioned(not IS_CONTROL)
    cluster.run_command("patient", "enroll", "patient.json", "--timeout", "100s")
    time.sleep(PARTITION_SECONDS)
    result = cluster.run_command("status", "--json", "--timeout", "30s", check=False)
    ledgers = json.loads(result.stdout or "{}").get("ledgers", [])
    positions = [ledger["position"] for ledger in ledgers]
    return (
        result.returncode != 0 or len(set(positions)) == 1,
        f"status exited with {result.returncode} for the positions {positions}, expected 1 if they differ",
    )


run_case(check_status, aggregator_count=1)
