"""Patients that stay open while their client follows a successor cluster."""

import subprocess
from contextlib import ExitStack

import pytest
from conftest import Cluster, reserve_address, wait_until
from test_patient import list_states

from fedfence import LinkedPatient, Patient, prepare_device_file
from fedfence.keys import compute_fingerprint


@pytest.mark.parametrize("is_complete", [False, True])
def test_open_patients_follow_a_restore(cluster, tmp_path, is_complete):
    original, restored = (Cluster(cluster.binary, tmp_path / name) for name in ("original", "restored"))
    with ExitStack() as stack:
        ledger_address = reserve_address(stack)

        def start_nodes(target, *arguments):
            """Return the process of the replica."""
            directory, aggregator_addresses = target.cluster_file.parent, [reserve_address(stack) for _ in range(2)]
            flags = ["--ledger-address", ledger_address, "--aggregator-address", ",".join(aggregator_addresses)]
            subprocess.check_call([cluster.binary, *arguments, "--cluster", directory, *flags])
            for role, *node_flags in (["aggregator"], ["ledger", "--archive-timeout=1h"]):
                command = [cluster.binary, role, "--node", directory / f"nodes/{role}-0", *node_flags]
                stack.callback((process := stack.enter_context(subprocess.Popen(command))).kill)
            return process

        (tmp_path / "archive").mkdir()
        replica = start_nodes(original, "init", "--archive", tmp_path / "archive")
        kept, revoked = (original.create_study({"weights": [0.0]}, paused=True) for _ in range(2))
        patient = original.enroll_patient(tmp_path / "patient.json")
        fingerprint = compute_fingerprint(patient._identity.patient_key.public_key)
        prepare_device_file(tmp_path / "device.json", pairing_code="01" + patient.id.hex() + fingerprint.hex())
        linked = LinkedPatient(patient.client, tmp_path / "device.json")
        wait_until(lambda: original.run_command("status")["log_archive"]["state"] == "attached")
        for study in (kept, revoked):
            patient.grant_consent(study, device_keys=[linked.device_key.public_key])
        receipt = patient.revoke_consent(revoked)
        mandates = linked.sync_mandates()

        replica.kill()
        start_nodes(
            restored,
            "restore",
            original.cluster_file.with_name("archive.json"),
            "--confirm-complete" if is_complete else "--confirm-incomplete",
        )
        assert list_states(patient) == ["active" if is_complete else "suspended", "revoked"]
        expected = mandates if is_complete else []
        assert patient.list_mandates() == linked.list_mandates() == linked.sync_mandates() == expected
        assert patient.resend_revocations() == [receipt]
        restarted = Patient(restored.build_client(), patient.path)
        assert (restarted.list_mandates(), restarted.has_pending_revocations()) == (expected, False)

        # A device also revokes a suspended mandate, so that the portal does not offer to renew it.
        assert [len(linked.revoke_mandates(kept)) for _ in range(2)] == [1, 0]

        if not is_complete:
            restored.run_command("patient", "reapply", "--no-changes")
            restored.run_command("study", "reinstate", revoked.name)
        patient.grant_consent(revoked)
        assert list_states(patient)[-1] == "active"
