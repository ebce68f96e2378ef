"""The scenarios of test/decisions, whose scenarios.go describes the steps."""

import json
import shutil
import subprocess
import tempfile
import threading
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import pytest
from conftest import ROOT, TERMS, TIMEOUT_SECONDS, Cluster, restore_cluster, run_cluster, wait_until
from test_participant import build_participant

from fedfence import BudgetExhaustedError, LinkedPatient, Patient, RejectionError, UnavailableError, prepare_device_file
from fedfence.contributor import start_thread
from fedfence.files import lock_file
from fedfence.keys import compute_fingerprint

STEPS = {
    f"{kind}-{scenario['name']}": scenario["steps"]
    for scenario in json.loads(subprocess.check_output(["go", "run", "./test/decisions/printscenarios"], cwd=ROOT))
    for kind in scenario["clients"]
}


def create_studies(cluster, *names):
    cluster.studies = {name: cluster.create_study({"weights": [0.0]}, name=name) for name in names}


@pytest.fixture(scope="module")
def clusters(cluster, tmp_path_factory):
    original, restored = (Cluster(cluster.binary, tmp_path_factory.mktemp("cluster")) for _ in range(2))
    with ExitStack() as stack:
        stack.enter_context(contextmanager(run_cluster)(original, 1))
        for name in [*STEPS, "budget"]:
            original.enroll_patient(original.directory / f"{name}.json", "p256")
        restore_cluster(original, restored, stack)
        create_studies(original, "alpha", "beta")
        create_studies(restored, "beta", "alpha", "gamma")
        yield original, restored


class Runner:
    """Each action is the method run_ACTION."""

    def __init__(self, clusters, name, directory):
        # `current` is the cluster that runs, and `known` the one whose description the client has.
        self.current, self.restored = clusters
        self.known, self.is_linked = self.current, name.startswith("linked")
        self.path, self.other_path = directory / "file.json", self.current.directory / f"{name}.json"
        self.network, self.missing_count, self.storage_faults = "online", 0, ExitStack()
        self.grant_thread = None
        self.waiting_grant, self.grant_paused, self.grant_resumed = None, threading.Event(), threading.Event()
        if self.is_linked:
            other = self.open_other_device()
            fingerprint = compute_fingerprint(other._identity.patient_key.public_key)
            prepare_device_file(self.path, pairing_code="01" + other.id.hex() + fingerprint.hex())
        else:
            shutil.copy(self.other_path, self.path)
        self.patient = self.open_patient()

    def open_other_device(self):
        """It has no outbox, whose revocations it would resend after a restore."""
        directory = tempfile.mkdtemp(dir=self.path.parent)
        return Patient(self.current.build_client(), shutil.copy(self.other_path, directory))

    def open_patient(self):
        client = self.known.build_client()
        patient, call_ledger = (LinkedPatient if self.is_linked else Patient)(client, self.path), client.call_ledger

        def call_over_network(*arguments, **limits):
            if threading.current_thread() is self.grant_thread:
                self.grant_paused.set()
                assert self.grant_resumed.wait(TIMEOUT_SECONDS)
            response = None if self.network == "offline" else call_ledger(*arguments, **limits)
            if self.network != "online":
                raise UnavailableError(self.network)
            return response

        client.call_ledger = call_over_network
        return patient

    def run_grant(self, name):
        if self.is_linked:
            self.run_other_grant(name)
            self.patient.sync_mandates()
        else:
            self.patient.grant_consent(self.known.studies[name])

    def run_start_grant(self, name):
        def grant_in_thread():
            self.grant_thread = threading.current_thread()
            self.run_grant(name)

        self.grant_paused.clear()
        self.grant_resumed.clear()
        self.waiting_grant = start_thread(grant_in_thread)
        assert self.grant_paused.wait(TIMEOUT_SECONDS)

    def run_revoke(self, name):
        revoke = self.patient.revoke_mandates if self.is_linked else self.patient.revoke_consent
        with nullcontext() if self.network == "online" else pytest.raises(UnavailableError):
            revoke(0 if name == "all" else name)

    run_revoke_by_unknown_name = run_revoke

    def run_revoke_missing_study(self):
        self.missing_count += 1
        self.run_revoke(100 + self.missing_count if self.missing_count % 2 else f"missing{self.missing_count}")

    def run_revoke_future_study(self, study):
        with pytest.raises(RejectionError, match="not_found"):
            self.run_revoke(int(study) if study.isdigit() else study)

    def run_other_grant(self, name):
        other, study, keys = self.open_other_device(), self.current.studies[name], [self.patient.device_key.public_key]
        try:
            other.grant_consent(study, device_keys=keys)
        except RejectionError as error:
            other.grant_consent(study, device_keys=keys, override_position=error.current_position)

    def run_other_revoke(self, name):
        self.open_other_device().revoke_consent(0 if name == "all" else name)

    def run_network(self, state):
        self.network = state

    def run_storage(self, state):
        self.storage_faults.close()
        state_path = Path(f"{self.path}.mandates") if self.is_linked else self.path
        if state == "locked":
            self.storage_faults.enter_context(lock_file(state_path, TIMEOUT_SECONDS))
        elif state == "failing":
            for path in (Path(f"{state_path}.lock"), Path(f"{self.path}.revocations")):
                # Dangling links also stop root.
                path.unlink(missing_ok=True)
                path.symlink_to("missing/target")
                self.storage_faults.callback(path.unlink)

    def run_wait_until_stored(self):
        wait_until(self.open_patient().has_pending_revocations)

    def run_restart(self):
        self.patient.store.save_changes = lambda _: None
        self.patient = self.open_patient()

    def run_restore(self):
        self.current = self.restored

    def run_learn_restore(self):
        self.known = self.restored
        self.run_restart()

    def run_resend(self):
        self.network = "online"
        self.grant_resumed.set()
        if self.waiting_grant and (error := self.waiting_grant.exception(TIMEOUT_SECONDS)):
            assert error.reason == "grant_conflict"
        with pytest.raises(RejectionError, match="not_found") if self.missing_count else nullcontext():
            self.patient.resend_revocations()

    def run_expect_active(self, *names):
        mandates = self.open_other_device().get_audit().mandates
        assert {mandate.study_name for mandate in mandates if mandate.state == "active"} == set(names)

    def run_expect_training(self, *names):
        expected = {self.known.studies[name].id for name in names}
        assert {mandate.grant.study_id for mandate in self.patient.list_mandates()} == expected

    def run_expect_pending(self, answer):
        assert self.patient.has_pending_revocations() == (answer == "yes")


@pytest.mark.parametrize("name", STEPS)
def test_scenario(clusters, name, tmp_path):
    runner = Runner(clusters, name, tmp_path)
    with runner.storage_faults:
        for action, *arguments in map(str.split, STEPS[name]):
            getattr(runner, f"run_{action}")(*arguments)


def test_spent_budget_follows_its_study_through_a_restore(clusters):
    original, restored = clusters
    terms = TERMS | {"privacy": {"epsilon": 4, "max_contributions": 2}}
    # In the original cluster, "unused" takes the ID of gamma.
    for cluster, names in ((original, ["unused", "heart", "sleep"]), (restored, ["sleep", "heart"])):
        for name in names:
            cluster.studies[name] = cluster.create_study(
                {"weights": [0.0]}, name=name, terms=terms, max_weight=1, cohort_size=1000
            )
    assert original.studies["heart"].id == restored.studies["sleep"].id

    def spend_budget(cluster, name):
        """Return the number of contributions in the cluster's audit."""
        patient = Patient(cluster.build_client(), original.directory / "budget.json")
        patient.grant_consent(cluster.studies[name])
        with pytest.raises(BudgetExhaustedError):
            build_participant(patient, cluster.studies[name]).run_rounds()
        return len(patient.get_audit().contributions)

    assert spend_budget(original, "heart") == 2
    assert spend_budget(restored, "heart") == 0
    assert spend_budget(restored, "sleep") == 2
