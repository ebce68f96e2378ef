import glob
import os
import time
from pathlib import Path

from operator_harness import IS_CONTROL, Cluster, run_case, wait_until

LOST_VERSION, INTACT_VERSION = 200, 201


def check_case():
    source = Cluster("source")
    source.create_directory("init", ledger_count=1)
    source.start_all()
    source.create_study("study", round_duration="100ms")
    source.start_fleet("study")
    wait_until(lambda: source.get_head_version("study") > 420, 200, "version 420")
    model = source.get_json("model", "get", "study", "--version", LOST_VERSION, "-o", "lost.safetensors")
    source.run_command("backup", "backup")
    source.stop_all()

    cluster = Cluster()
    cluster.create_directory("restore", "backup")  # A restore writes each model to its own file.

    def list_model_paths(name):
        return glob.glob(cluster.get_node_path(name, "data/models/studies/*/*/*/*" + model["model_hash"]))

    (model_path,) = list_model_paths("ledger-2")
    content = Path(model_path).read_bytes()
    if not IS_CONTROL:
        os.remove(model_path)
    names = ("ledger-0", "ledger-1")
    for name in names:
        cluster.start_node(name)
    wait_until(lambda: not any(map(list_model_paths, names)), 60, "the archival of LOST_VERSION")
    cluster.stop_all()
    for name in names:
        for path in Path(cluster.get_node_path(name, "data/state/segments")).iterdir():
            if path.is_file() and content in path.read_bytes():
                path.unlink()
    cluster.start_all()
    time.sleep(10)
    if cluster.run_command("member", "remove", "ledger-2", "--yes", check=False).returncode == 0:
        cluster.stop_node("ledger-2")
    arguments = ("model", "get", "study", "--version", INTACT_VERSION, "-o", "intact.safetensors", "--timeout", "10s")
    is_readable = cluster.run_command(*arguments, check=False).returncode == 0
    return is_readable, f"the model of version {INTACT_VERSION} is readable after `member remove`: {is_readable}"


run_case(check_case)
