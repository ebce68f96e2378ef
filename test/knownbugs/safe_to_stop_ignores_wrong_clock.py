"""Asks to stop a replica although the clocks of the other two differ by 2 s, which would stop the ledger's time."""

from api_harness import run_case


def test_case(cluster, is_control):
    cluster.initialize_directory()
    for index in range(3):
        cluster.start_node(f"ledger-{index}", *["--clock-offset=2s"] * (index == 2 and not is_control))
    cluster.start_node("aggregator-0")
    cluster.wait_until_serving()
    status = cluster.run_command("member", "safe-to-stop", "ledger-1", "--wait", "60s", check=False).returncode
    return (status == 0) == is_control, f"safe-to-stop exited with {status}, expected 0 only if all clocks agree"


run_case(test_case)
