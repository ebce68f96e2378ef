"""A round must publish during revocations, also if the servers are a round trip of 400 ms apart."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

REVOCATIONS = {
    "action": "revoke",
    "target": "storm",
    "start_seconds": 5,
    "duration_seconds": 40,
    "patient_count": 200,
    "selection": "uploaded",
    "arrival": "uniform",
    "followup_delay_seconds": 0,
}

directory = Path(os.environ["CASE_DIRECTORY"])
workload = json.loads((Path(os.environ["PROJECT"]) / "workloads/large_model_storm.json").read_text())
workload["population"]["patient_count"] = 1500
workload["study_groups"][0].update(
    name="storm", enrolled_count=1500, cohort_size=600, round_seconds=10, parameter_count=100
)
workload["consent_events"] = [] if os.environ.get("CASE_CONTROL") == "1" else [REVOCATIONS]
(directory / "workload.json").write_text(json.dumps(workload))
command = [os.environ["FEDFENCE"], "bench", "workload.json", "--link-delay", "200ms", "--work-directory", "cluster"]
result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
match = re.search(r"^Versions +(\d+)", result.stdout, re.MULTILINE)
if not match:
    print("ERROR: the benchmark printed no summary")
    sys.exit(2)
version_count = int(match[1])
print(f"{'PASS' if version_count else 'FAIL'}: {version_count} versions in 45 s with rounds of 10 s")
sys.exit(0 if version_count else 1)
