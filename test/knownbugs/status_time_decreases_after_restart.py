"""All replicas restart without a clock majority. An operator reads the time in the cluster status before and after."""

import time

from ledger_harness import IS_CONTROL, run_case


def check_case(cluster):
    def read_time_ms():
        leader = cluster.wait_for_leader(names)
        return int(cluster.call_procedure(leader, "operator", "OperatorService/GetClusterStatus", {})[1]["timeMs"])

    names = cluster.create_nodes(3)
    for name in names:
        cluster.start_node(name)
    cluster.enroll_patients(cluster.wait_for_leader(names), 1)
    time.sleep(2)
    previous_ms = read_time_ms()
    for name in names:
        cluster.processes[name].kill()
    for index, name in enumerate(names):
        cluster.stop_process(name)
        cluster.start_node(name, f"--clock-offset={0 if IS_CONTROL else index}m")
    change_ms = read_time_ms() - previous_ms
    return change_ms >= 0, f"the time of GetClusterStatus changed by {change_ms} ms"


run_case(check_case)
