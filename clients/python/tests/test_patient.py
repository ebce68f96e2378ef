import hashlib
import json
import shutil
import socket
import subprocess
import time
from contextlib import contextmanager
from datetime import date, datetime, timedelta

import pytest

from fedfence import (
    Client,
    FedfenceError,
    InvalidDataError,
    LinkedPatient,
    Patient,
    RejectionError,
    UnavailableError,
    prepare_device_file,
)
from fedfence.files import lock_file
from fedfence.keys import compute_fingerprint


@contextmanager
def expect_lost_message(client, *, is_delivered):
    """Lose the next write of `client`, or only its response."""
    call_ledger = client.call_ledger

    def lose_message(procedure, request, *_):
        if procedure in ("PatientService/GetAudit", "PatientService/GetKeyPosition"):
            return call_ledger(procedure, request)
        if is_delivered:
            call_ledger(procedure, request)
        raise UnavailableError("lost")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnavailableError):  # noqa: PT012
        patch.setattr(client, "call_ledger", lose_message)
        yield


def list_states(patient):
    return [mandate.state for mandate in sorted(patient.get_audit().mandates, key=lambda item: item.grant_position)]


@pytest.mark.parametrize("algorithm", ["ed25519", "p256"])
def test_identity_file_alternates_between_python_and_go(cluster, study, identity_file, algorithm):
    patient = cluster.enroll_patient(identity_file, algorithm)
    assert study in patient.client.list_studies()
    assert patient.grant_consent(study).mandate_index == 0
    assert cluster.run_command("patient", "revoke", identity_file, study.name)["ended"] != []
    assert patient.get_mandate(study.id) is None
    cluster.run_command("patient", "grant", identity_file, study.name, "--yes")
    assert patient.get_mandate(study.id).index == 1
    assert patient.revoke_all_consent().ended_count == 1
    cluster.run_command("patient", "grant", identity_file, study.name, "--yes")
    assert patient.grant_consent(study).ended_count == 1
    assert list_states(patient) == ["revoked", "revoked", "superseded", "active"]
    assert identity_file.stat().st_mode & 0o777 == 0o600


def test_enrollment_is_repeatable_and_overwrites_nothing(cluster, identity_file, tmp_path):
    registrar = cluster.build_registrar()
    with pytest.raises(RejectionError, match="unauthenticated"):
        Patient.enroll_identity(cluster.build_client(), identity_file)
    with expect_lost_message(registrar, is_delivered=True):
        Patient.enroll_identity(registrar, identity_file)
    with pytest.raises(InvalidDataError, match="repeat the enrollment"):
        Patient(registrar, identity_file)
    patient_id = json.loads(identity_file.read_text())["patient_id"]
    assert Patient.enroll_identity(registrar, identity_file).id.hex() == patient_id
    with pytest.raises(FileExistsError):
        Patient.enroll_identity(registrar, identity_file)
    (notes := tmp_path / "notes.txt").write_text("notes")
    with pytest.raises(InvalidDataError, match=r"notes\.txt is invalid"):
        Patient.enroll_identity(registrar, notes)
    assert notes.read_text() == "notes"


def test_recovery_code_replaces_the_key(cluster, study, patient, tmp_path):
    patient.grant_consent(study)
    code = cluster.issue_code(patient.id)
    recovered = Patient.enroll_identity(patient.client, tmp_path / "new.json", code=code)
    recovered.grant_consent(study)
    assert list_states(recovered) == ["revoked", "active"]
    with pytest.raises(RejectionError, match="stale_key_generation"):
        patient.grant_consent(study)


def test_recovery_code_is_not_sent_as_an_enrollment_code(patient, tmp_path):
    secret = patient.create_recovery_code()
    for code in [secret, secret[:150], secret[:59], "code: " + secret[:100], secret[:80] + ":" + "04" * 24]:
        with pytest.raises(InvalidDataError, match="was not sent"):
            Patient.enroll_identity(patient.client, tmp_path / "new.json", code=code)


def test_grant_does_not_undo_a_revocation_from_another_device(study, patient, identity_file, tmp_path):
    patient.grant_consent(study)
    other = Patient(patient.client, shutil.copy(identity_file, tmp_path / "copy.json"))
    position = other.revoke_consent(study.name).position
    for wrong_position in (None, position + 1):
        with pytest.raises(RejectionError, match="grant_conflict") as conflict:
            patient.grant_consent(study, override_position=wrong_position)
        assert conflict.value.current_position == position
    assert list_states(patient) == ["revoked"]
    patient.grant_consent(study, override_position=position)
    assert list_states(patient) == ["revoked", "active"]


@pytest.mark.parametrize("is_delivered", [False, True])
def test_writes_without_a_receipt_survive_a_restart(cluster, study, patient, identity_file, is_delivered):
    with expect_lost_message(patient.client, is_delivered=is_delivered):
        patient.grant_consent(study)
    restarted = Patient(patient.client, identity_file)
    assert restarted.get_mandate(study.id) is None
    assert restarted.grant_consent(study).mandate_index == int(is_delivered)
    with expect_lost_message(patient.client, is_delivered=is_delivered):
        restarted.revoke_consent(study)
    restarted = Patient(patient.client, identity_file)
    assert restarted.get_mandate(study.id) is None
    assert [receipt.ended_count for receipt in restarted.resend_revocations()] == [1]
    assert len(restarted.get_audit().revocations) == 1
    assert json.loads(identity_file.read_text())["state"]["unacknowledged"] == []


def test_revocation_proceeds_while_the_file_is_locked(study, patient, identity_file):
    patient.grant_consent(study)
    with lock_file(identity_file, 1):
        assert patient.revoke_consent(study).ended_count == 1
        assert patient.get_mandate(study.id) is None
    patient.grant_consent(study)
    assert patient.get_mandate(study.id).index == 1


def test_python_and_go_finish_each_others_revocations(cluster, study, patient, identity_file, tmp_path):
    patient.grant_consent(study)
    with lock_file(identity_file, 1):
        with expect_lost_message(patient.client, is_delivered=False):
            patient.revoke_consent(study)
        patient.store.save_changes = lambda _: None
    cluster.run_command("patient", "grant", identity_file, study.name, "--yes")
    assert list_states(patient) == ["revoked", "active"]

    with socket.socket() as refusing, lock_file(identity_file, 1):
        refusing.bind(("127.0.0.1", 0))
        ledgers = [{"name": "refusing", "address": f"127.0.0.1:{refusing.getsockname()[1]}"}]
        description = json.loads(cluster.cluster_file.read_text()) | {"ledgers": ledgers}
        (tmp_path / "cluster.json").write_text(json.dumps(description))
        arguments = ["patient", "revoke", identity_file, study.name, "--timeout=1ms", "--cluster", tmp_path]
        assert subprocess.run([cluster.binary, *arguments]).returncode == 1
    assert [receipt.ended_count for receipt in Patient(patient.client, identity_file).resend_revocations()] == [1]


def test_save_removes_the_temporary_files_of_killed_processes(patient, identity_file):
    (temporary := identity_file.with_name(identity_file.name + ".tmp-123")).touch()
    patient.revoke_all_consent()
    assert not temporary.exists()


def test_grant_from_a_recovered_file_keeps_the_expiry(cluster, study, patient, tmp_path):
    patient.grant_consent(study, expiry=timedelta(days=7))
    cluster.run_command("patient", "recover", tmp_path / "recovered.json", patient.create_recovery_code())
    recovered = Patient(patient.client, tmp_path / "recovered.json")
    recovered.grant_consent(study)
    assert recovered.get_mandate(study.id).grant.expiry_ms == patient.get_mandate(study.id).grant.expiry_ms


def test_removed_device_loses_its_mandates_and_gets_no_other(cluster, study, patient, identity_file, tmp_path):
    key = bytes.fromhex(prepare_device_file(tmp_path / "device.json")[:-6])
    other_study = cluster.create_study({"weights": [0.0]})
    link_position = patient.link_device(key).position
    patient.grant_consent(study, device_keys=[key])
    patient.grant_consent(other_study)
    assert patient.get_mandate(study.id).grant.validity
    with expect_lost_message(patient.client, is_delivered=False):
        patient.remove_device(key)
    restarted = Patient(patient.client, identity_file)
    assert [mandate.grant.study_id for mandate in restarted.list_mandates()] == [other_study.id]
    with pytest.raises(RejectionError, match="device_removed"):
        restarted.grant_consent(study, device_keys=[key])
    restarted.grant_consent(study)
    assert list_states(patient) == ["revoked", "active", "active"]
    (device,) = (item for item in patient.get_audit().devices if item.public_key == key)
    assert device.removal_position > link_position


def test_invalid_input_signs_nothing(study, patient, identity_file):
    content = identity_file.read_bytes()
    with pytest.raises(InvalidDataError, match="in the future"):
        patient.grant_consent(study, expiry=timedelta(days=-1))
    for expiry in (date(2999, 1, 1), "2999-01-01", 2**45, 0):
        with pytest.raises(InvalidDataError, match="expected a datetime"):
            patient.grant_consent(study, expiry=expiry)
    with pytest.raises(InvalidDataError, match="study is empty"):
        patient.revoke_consent("")
    with pytest.raises(InvalidDataError, match="device key"):
        patient.grant_consent(study, device_keys=[b"short"])
    with pytest.raises(RejectionError, match="not_found"):
        patient.revoke_consent("absent")
    assert identity_file.read_bytes() == content


def test_audit_and_receipt_correct_a_wrong_clock(patient, monkeypatch):
    position = patient.revoke_all_consent().position
    monkeypatch.setattr(time, "time", lambda: 1e9)
    assert "does not erase" in patient.get_audit().notice
    assert f"\nindex {position - 1}\n" in patient.fetch_receipt_file(position)


def test_identity_is_bound_to_its_cluster_and_keeps_no_mandate_after_a_restore(cluster, study, patient, identity_file):
    patient.grant_consent(study)
    other = cluster.build_client()
    other.cluster_id = bytes(16)
    with pytest.raises(InvalidDataError, match="cluster_id is"):
        Patient(other, identity_file)
    other.previous_cluster_ids = [patient.client.cluster_id]
    assert Patient(other, identity_file).get_mandate(study.id) is None


def test_calls_fail_over_from_refusing_silent_and_wrong_servers(cluster, study, tmp_path):
    description = json.loads(cluster.cluster_file.read_text())
    path = tmp_path / "cluster.json"
    with socket.socket() as refusing, socket.create_server(("127.0.0.1", 0)) as silent:
        refusing.bind(("127.0.0.1", 0))
        failing = [
            {"name": name, "address": f"127.0.0.1:{server.getsockname()[1]}"}
            for name, server in {"refusing": refusing, "silent": silent}.items()
        ] + description["aggregators"][:1]
        path.write_text(json.dumps(description | {"ledgers": failing + description["ledgers"][:1]}))
        for _ in range(3):
            assert Client(path, timeout_seconds=120).get_study(study.name).id == study.id
        path.write_text(json.dumps(description | {"ledgers": failing}))
        with pytest.raises(UnavailableError) as unavailable:
            Client(path, timeout_seconds=4).list_studies()
    for cause in ("ConnectionRefusedError", "timed out", "not valid for 'ledger.fedfence.internal'"):
        assert cause in str(unavailable.value)


def test_linked_device_follows_the_patients_mandates(cluster, study, patient, tmp_path):
    path = tmp_path / "device.json"
    key_text = prepare_device_file(path, algorithm="p256")
    patient.grant_consent(study, device_keys=[bytes.fromhex(key_text[:-6])])
    prepare_device_file(path, pairing_code="01" + patient.id.hex() + bytes(16).hex())
    with pytest.raises(InvalidDataError, match="does not match the pairing code"):
        LinkedPatient(patient.client, path)
    fingerprint = compute_fingerprint(patient._identity.patient_key.public_key)
    assert prepare_device_file(path, pairing_code=f"01 {patient.id.hex()} {fingerprint.hex()}") == key_text
    linked = LinkedPatient(patient.client, path)
    assert linked.get_mandate(study.id) == patient.get_mandate(study.id) is not None
    assert linked.sync_mandates() == patient.list_mandates()
    patient.revoke_consent(study)
    assert linked.sync_mandates() == []
    assert linked.get_mandate(study.id) is None


def test_recovered_patient_grants_and_linked_device_revokes(cluster, study, patient, tmp_path):
    path, recovered_path = tmp_path / "device.json", tmp_path / "recovered.json"
    body = b"\x02" + patient.id + compute_fingerprint(patient._identity.patient_key.public_key)
    checksum = hashlib.sha256(body).digest()[:3]
    with pytest.raises(InvalidDataError, match="mistyped"):
        prepare_device_file(path, pairing_code=(body[:-1] + bytes([body[-1] ^ 1]) + checksum).hex())
    prepare_device_file(path, pairing_code=(body + checksum).hex())
    linked = LinkedPatient(cluster.build_client(), path)
    cluster.run_command("patient", "recover", recovered_path, patient.create_recovery_code())
    recovered = Patient(patient.client, recovered_path)
    recovered.grant_consent(study, device_keys=[linked.device_key.public_key])
    assert len(linked.sync_mandates()) == 1

    with expect_lost_message(linked.client, is_delivered=False):
        linked.revoke_mandates()
    assert linked.get_mandate(study.id) is None
    recovered.grant_consent(study, device_keys=[linked.device_key.public_key])
    assert [receipt.ended_count for receipt in linked.revoke_mandates(study)] == [1]
    cluster.run_command("patient", "revoke", recovered_path, "--all")
    assert [revocation.kind for revocation in recovered.get_audit().revocations] == ["device", "patient"]


def test_linked_device_revokes_despite_a_new_key_a_new_pairing_and_a_damaged_file(cluster, study, patient, tmp_path):
    path = tmp_path / "device.json"
    code = "01" + patient.id.hex() + compute_fingerprint(patient._identity.patient_key.public_key).hex()
    for _ in range(2):
        path.unlink(missing_ok=True)
        patient.grant_consent(study, device_keys=[bytes.fromhex(prepare_device_file(path, pairing_code=code)[:-6])])
        linked = LinkedPatient(cluster.build_client(), path)
        assert linked.list_mandates() == patient.list_mandates()
    path.with_suffix(".json.mandates").write_text("")
    with expect_lost_message(linked.client, is_delivered=False):
        LinkedPatient(linked.client, path).revoke_mandates()
    with pytest.raises(FedfenceError, match="pending revocation"):
        prepare_device_file(path, pairing_code="01" + bytes(32).hex())
    prepare_device_file(path, pairing_code=code[:-32] + bytes(16).hex())
    with expect_lost_message(linked.client, is_delivered=False):
        (linked := LinkedPatient(linked.client, path)).resend_revocations()
    assert [receipt.ended_count for receipt in linked.resend_revocations()] == [1]


def test_expiry_counts_from_ledger_time_and_survives_signing_again(study, patient, monkeypatch):
    class WrongDatetime(datetime):
        @classmethod
        def now(cls, tz=None):
            return datetime.fromtimestamp(time.time(), tz)

    wrong_time = time.time() + timedelta(days=365).total_seconds()
    monkeypatch.setattr(time, "time", lambda: wrong_time)
    monkeypatch.setattr("fedfence.patient.datetime", WrongDatetime)
    receipt = patient.grant_consent(study, expiry=timedelta(days=30))
    expiry_ms = patient.get_mandate(study.id).grant.expiry_ms
    assert (expiry_ms - receipt.time_ms) / 86_400_000 == pytest.approx(30, abs=0.01)
    patient.grant_consent(study)
    assert patient.get_mandate(study.id).grant.expiry_ms == expiry_ms


def test_writes_succeed_after_a_read_of_a_stale_ledger_time(study, patient, monkeypatch):
    call_ledger = patient.client.call_ledger

    def return_stale_time(procedure, *arguments, **limits):
        response = call_ledger(procedure, *arguments, **limits)
        if procedure == "PatientService/GetKeyPosition":
            response["cluster"]["timeMs"] = str(int(response["cluster"]["timeMs"]) - 3_600_000)
        return response

    monkeypatch.setattr(patient.client, "call_ledger", return_stale_time)
    patient.grant_consent(study)
    patient.link_device(patient.device_key.public_key)
    patient.create_recovery_code()
    assert list_states(patient) == ["active"]
