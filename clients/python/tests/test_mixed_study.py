import json
import runpy
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import safetensors.numpy
from conftest import ROOT, build_program, wait_until
from test_participant import build_participant, run_round

from fedfence import load_model

EXAMPLE = ROOT / "examples/device"


def test_python_and_go_devices_train_one_study_and_a_revoked_update_is_excluded(cluster, tmp_path):
    initial = load_model(EXAMPLE / "initial.safetensors")
    terms = {
        "purpose": "dose_research",
        "fields": ["dose", "response"],
        "currency": "USD",
        "description": ".",
        "privacy": "none",
    }
    study = cluster.create_study(
        initial, name="dose-response", terms=terms, schedule={"round_duration": "3s"}, clip_norm=4, max_weight=100
    )
    cluster.run_command("patient", "enroll", tmp_path / "go.json")
    go_index = cluster.run_command("patient", "grant", tmp_path / "go.json", study.name, "--yes")["mandate_index"]
    python_patient = cluster.enroll_patient(tmp_path / "python.json")
    python_index = python_patient.grant_consent(study).mandate_index
    # The two devices hold different lines, so that the mean depends on both.
    go_data = json.loads((EXAMPLE / "data.json").read_text())
    python_data = {"dose": go_data["dose"][:3], "response": [value + 1 for value in go_data["response"][:3]]}
    (tmp_path / "data.json").write_text(json.dumps(python_data))

    revoker = cluster.enroll_patient(tmp_path / "revoker.json", "p256")
    participant = build_participant(revoker, study, lambda line, _: ([line[0] + 2], 100, {}))

    def revoke_after_upload():
        """Return a published round in which both devices took part, and the revocation preceded the deadline."""
        revoked_index = revoker.grant_consent(study).mandate_index
        round_number = run_round(participant).round
        receipt = revoker.revoke_consent(study)
        ended = cluster.wait_for_round_end(study, round_number)
        if receipt.time_ms < ended["close_time_ms"] and ended["state"] == "published" and ended["accepted_count"] == 3:
            return ended, receipt, revoked_index
        return None

    commands = [
        [build_program("./examples/device", tmp_path), "--identity", "go.json", "--data", EXAMPLE / "data.json"],
        [sys.executable, EXAMPLE / "main.py", "--identity", "python.json", "--data", "data.json"],
    ]
    with ExitStack() as stack:
        for command in commands:
            process = subprocess.Popen([*command, "--cluster-file", cluster.cluster_file], cwd=tmp_path)
            stack.enter_context(process)
            stack.callback(process.terminate)
        ended, receipt, revoked_index = wait_until(revoke_after_upload)

    version = cluster.download_version(study, ended["parent_version"] + 1)
    assert version["manifest"] == [go_index, python_index]
    assert ended["excluded_count"] == 1
    assert version["open_position"] < receipt.position < version["pinned_position"]
    assert version["version"] in [item.version for item in python_patient.get_audit().contributions]
    (revoked,) = [mandate for mandate in revoker.get_audit().mandates if mandate.mandate_index == revoked_index]
    assert (revoked.state, revoked.contribution_count) == ("revoked", 0)

    (parent,) = safetensors.numpy.load_file(cluster.download_version(study, ended["parent_version"])["file"]).values()
    (published,) = safetensors.numpy.load_file(version["file"]).values()
    line_client = runpy.run_path(str(EXAMPLE / "main.py"))["LineClient"]
    lines, weights, _ = zip(
        *(line_client(data).fit([parent.copy()], {}) for data in (go_data, python_data)), strict=True
    )
    np.testing.assert_allclose(published, np.average(lines, axis=0, weights=weights)[0], atol=1e-3)
