"""Under the criterion `dx = 1882`, a device of 1f132b5 must not use the records with 01882, and must still revoke."""

import os
import subprocess
from pathlib import Path

from study_harness import IS_CONTROL, run_case, run_command, run_json, write_study


def build_previous_release():
    """Returns the path of the command line of 1f132b5, and extracts its source to `previous`."""
    os.mkdir("previous")
    archive = subprocess.run(
        ["git", "-C", os.environ["PROJECT"], "archive", "1f132b5"], check=True, capture_output=True
    ).stdout
    subprocess.run(["tar", "-x", "-C", "previous"], input=archive, check=True)
    if "PREVIOUS_FEDFENCE" in os.environ:
        return os.environ["PREVIOUS_FEDFENCE"]
    subprocess.run(["go", "build", "-o", "fedfence", "./cmd/fedfence"], cwd="previous", check=True)
    return os.path.abspath("previous/fedfence")


def check_behavior(cluster):
    previous = build_previous_release()
    other_code = "2501" if IS_CONTROL else "01882"
    Path("data.csv").write_text(
        "age,dx,y\n" + "".join(f"{30 + index},{[other_code, '1882'][index % 2]},{index % 3}\n" for index in range(30))
    )
    run_command(
        "study",
        "create",
        write_study(
            "codes",
            "architecture: logistic, label: y > 0, ranges: {age: [0, 100]}",
            "privacy: none, eligibility: [dx = 1882]",
        ),
    )
    cluster.start_device("current", "codes", "data.csv")
    device = cluster.start_device("device", "codes", "data.csv")

    def count_records_with(program):
        nonlocal device
        device.terminate()
        device.wait()
        device = subprocess.Popen([program, "device", "run", "device.json", "--data", "data.csv"])
        cluster.processes.append(device)
        return max(run_json("study", "statistics", "codes")["record_count"]["value"] for _ in range(4))

    counts = [count_records_with(previous), count_records_with(os.environ["FEDFENCE"])]
    subprocess.run([previous, "device", "revoke", "device.json", "codes"], check=True)
    return (
        []
        if counts[0] in (15, 30) and counts[1] == 30
        else [f"two devices with 15 eligible records each gave {counts} before and after one was upgraded"]
    )


run_case(check_behavior)
