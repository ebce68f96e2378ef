"""Runs the first 8 s of many_versions.json on four cores, where its first rounds fill late more often than on 32."""

import json
import os
import subprocess
import sys
from pathlib import Path

os.chdir(os.environ["CASE_DIRECTORY"])
workload = json.loads(Path(os.environ["PROJECT"], "workloads/many_versions.json").read_text())
Path("workload.json").write_text(json.dumps(workload | {"duration_seconds": 8, "consent_events": []}))
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
command = [os.environ["FEDFENCE"], "bench", "workload.json", "--report", "report.json", "--work-directory", "work"]
subprocess.run(command, check=False)
if not Path("report.json").exists():
    print("ERROR: the run has no report")
    sys.exit(2)
violations = json.loads(Path("report.json").read_text())["violations"]
late_count = sum(violation.startswith("invariant 10: round 1 of") for violation in violations)
print(f"{'FAIL' if late_count else 'PASS'}: {late_count} first rounds lacked devices after half of their duration")
sys.exit(int(late_count > 0))
