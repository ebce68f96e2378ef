import glob
import os

from operator_harness import IS_CONTROL, Cluster, run_case, wait_until


def check_case():
    cluster = Cluster()
    cluster.create_directory("init", ledger_count=1)
    cluster.start_all()
    cluster.create_study("study", round_duration="100ms")
    cluster.start_fleet("study")

    def list_model_paths(version):
        model = cluster.get_json("model", "get", "study", "--version", version, "-o", f"{version}.safetensors")
        return glob.glob(cluster.get_node_path("*", "data/models/**/*" + model["model_hash"]), recursive=True)

    wait_until(lambda: cluster.get_head_version("study") > 100, 80, "version 100")
    later_path = list_model_paths(100)[0]
    if not IS_CONTROL:
        for path in list_model_paths(10):
            os.remove(path)
    wait_until(lambda: cluster.get_head_version("study") > 260, 120, "version 260")
    is_archived = wait_until(lambda: not os.path.exists(later_path), 15)
    return bool(is_archived), f"the model of version 100 is archived at version 260: {bool(is_archived)}"


run_case(check_case)
