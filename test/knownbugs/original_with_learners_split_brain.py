"""The original runs in place until both `member add` commands have ended, and is then copied to its machine."""

import os
import shutil
import signal
import time

from ledger_harness import FEDFENCE, IS_CONTROL, run_case, wait_until


def check_case(cluster):
    def install_node(name):
        destination = os.path.join(cluster.root, name)
        shutil.copytree(os.path.join(cluster.directory, "nodes", name), destination)
        cluster.start_process(name, [FEDFENCE, "ledger", "--node", destination])

    def move_first_replica():
        cluster.stop_process(first, signal.SIGTERM)
        install_node(first)
        cluster.wait_for_leader([first], 20)

    (first,) = names = cluster.create_nodes(1)
    cluster.start_node(first)
    cluster.wait_for_leader(names)
    if IS_CONTROL:
        move_first_replica()
    for _ in range(2):
        names.append(cluster.add_node("ledger"))
        cluster.run_command("member", "add", names[-1])
    if not IS_CONTROL:
        move_first_replica()
    for name in names[1:]:
        install_node(name)
    cluster.wait_for_leader(names)
    (patient,) = cluster.enroll_patients(first, 1)
    cluster.stop_process(first)
    cluster.wait_for_leader(names[1:])
    for name in names[1:]:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    cluster.start_node(first)
    if not wait_until(lambda: cluster.find_leader([first]), 8):
        return True, "the original waits: " + cluster.get_replica_status(first).get("recoveryState", "")
    code, _ = cluster.send_write(first, cluster.sign_revocation(patient))
    (new_patient,) = cluster.enroll_patients(first, 1)
    revocation = cluster.sign_revocation(new_patient)
    position = cluster.send_write(first, revocation)[1]["receipt"]["position"]
    for name in names[1:]:
        cluster.processes[name].send_signal(signal.SIGCONT)
    time.sleep(3)
    final_code, response = cluster.send_write(cluster.wait_for_leader(names[1:]), revocation)
    return False, (
        f"1 of 3 replicas elected itself, answered an enrolled patient's revocation with {code}, and acknowledged a revocation "
        f"at position {position}; the majority answers that revocation with {final_code}: {response.get('message')}"
    )


run_case(check_case)
