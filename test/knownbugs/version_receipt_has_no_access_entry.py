"""Reads a version's receipt as a researcher, and looks for the read in the access log. The control is a reviewer."""

import json

from api_harness import build_terms, run_case


def test_case(cluster, is_control):
    cluster.start_nodes()
    cluster.create_study("study", build_terms(), {"durationMs": 1000, "cohortSize": 10, "clipNorm": 1}, paused=True)
    role = "reviewer" if is_control else "researcher"

    def count_entries():
        return len(json.loads(cluster.run_command("access-log", "--reader", role, "--json").stdout))

    earlier_count = count_entries()
    flags = ("--version", 0, "-o", "version.tlog-proof", "--credential", cluster.get_credential_path(role))
    cluster.run_command("model", "receipt", "study", *flags)
    added_count = count_entries() - earlier_count
    return added_count > 0, f"`model receipt` as a {role} added {added_count} access log entries, expected 1"


run_case(test_case, ledger_count=1, aggregator_count=0)
