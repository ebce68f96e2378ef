"""A standby token that is offered again must not show the study's round duration."""

import contextlib
import json
import os
import socket
import ssl
import time

import fedfence
from client_harness import CLUSTER_FILE, FEDFENCE, IS_CONTROL, ConstantClient, run_case, run_command, start_process
from fedfence.device_messages import Appointment
from round_harness import format_study_file

ROUND_SECONDS = 12


def fetch_standby_appointment(patient):
    appointments, read_bytes = [], Appointment.read_bytes

    def record_appointment(reader):
        appointment = read_bytes(reader)
        appointments.append((time.monotonic() + appointment.delay_ms / 1000, appointment))
        return appointment

    Appointment.read_bytes = record_appointment
    with contextlib.suppress(fedfence.FedfenceError, TimeoutError):
        fedfence.Participant(patient, "heart", lambda _: ConstantClient(), read_field=lambda _: None).run_round(
            timeout_seconds=3
        )
    Appointment.read_bytes = read_bytes
    print(appointments)
    return next((item for item in appointments if item[1].fallback_ms and 4 < item[0] - time.monotonic() < 90), None)


def is_declined(token):
    description = json.load(open(CLUSTER_FILE))
    context = ssl.create_default_context(cadata=description["ca_certificate"])
    context.set_ecdh_curve("prime256v1")
    context.set_alpn_protocols(["http/1.1", "standby/" + token.hex()])
    host, port = description["aggregators"][0]["address"].split(":")
    try:
        context.wrap_socket(
            socket.create_connection((host, int(port))), server_hostname="aggregator.fedfence.internal"
        ).close()
    except (ConnectionResetError, ssl.SSLEOFError):
        return True
    return False


def check_case():
    open("heart.yaml", "w").write(format_study_file("heart", f"{ROUND_SECONDS}s", 20, 2))
    run_command("study", "create", "heart.yaml")
    start_process([FEDFENCE, "fleet", "--study", "heart", "--devices", "60", "--wait"], "fleet.log")
    for index in range(60):
        run_command("patient", "enroll", path := f"patient{index}.json")
        run_command("patient", "grant", path, "heart", "--yes")
        if standby := fetch_standby_appointment(fedfence.Patient(fedfence.Client(CLUSTER_FILE), path)):
            break
    assert standby, "no standby appointment"
    token, decline_times = os.urandom(16) if IS_CONTROL else standby[1].get_standby_token(), []
    while (now := time.monotonic()) < standby[0] + ROUND_SECONDS:
        if is_declined(token):
            decline_times.append(now)
        time.sleep(0.1)
    if len(decline_times) > 1:
        return f"{len(decline_times)} offers of one token were declined over {decline_times[-1] - decline_times[0]:.1f} s, in rounds of {ROUND_SECONDS} s"
    return None


run_case(check_case)
