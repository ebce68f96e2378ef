"""Write the files of the Python library to the directory python, for generate.sh. The argument is an enrollment code."""

import sys
from datetime import datetime, timezone
from pathlib import Path

import fedfence


class ConstantClient:
    def fit(self, parameters, config):
        return [tensor + 0.001 for tensor in parameters], 1, {}


def contribute_update(patient, study):
    participant = fedfence.Participant(patient, study, lambda data: ConstantClient(), read_field=lambda name: None)
    while True:
        try:
            return participant.run_round()
        except fedfence.RefusalError as error:
            print(error)


client = fedfence.Client("cluster/cluster.json", server_list_file="python/servers")
patient = fedfence.Patient.enroll_identity(client, "python/patient.json", code=sys.argv[1], algorithm="p256")
Path("python/patient.recovery-code").write_text(patient.create_recovery_code())
for name in ("large", "rare-arrhythmia"):
    patient.grant_consent(client.get_study(name), expiry=datetime(2999, 1, 1, tzinfo=timezone.utc))
for name in ("large", "large", "rare-arrhythmia"):
    contribute_update(patient, name)
fedfence.prepare_device_file("python/linked-device.json")
contribute_update(fedfence.LinkedPatient(client, "python/linked-device.json"), "rare-arrhythmia")
