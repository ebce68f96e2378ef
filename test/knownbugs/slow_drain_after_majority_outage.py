"""Runs a shortened majority_outage.json at scale 0.8, with the servers and the generators on four cores."""

import json
import os
import subprocess
import sys
from pathlib import Path

directory = Path(os.environ["CASE_DIRECTORY"])
workload_path, report_path = directory / "workload.json", directory / "report.json"
workload = json.loads(Path(os.environ["PROJECT"], "workloads/majority_outage.json").read_text())
workload["duration_seconds"] = 62
workload["consent_events"][0]["start_seconds"] = 2
workload["faults"][0]["start_seconds"] = 7
if os.environ.get("CASE_CONTROL") == "1":
    workload["faults"] = []
workload_path.write_text(json.dumps(workload))

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
flags = ["--scale", "0.8", "--server-cores", "2", "--report", report_path, "--work-directory", directory / "work"]
subprocess.run([os.environ["FEDFENCE"], "bench", workload_path, *flags], check=False)
try:
    longest_seconds = json.loads(report_path.read_text())["max_recovery_seconds"]
except (OSError, ValueError, KeyError) as error:
    print(f"ERROR: the run has no report: {error!r}")
    sys.exit(2)
limit_seconds = workload["expectations"]["max_recovery_seconds"]
is_late = longest_seconds > limit_seconds
print(f"{'FAIL' if is_late else 'PASS'}: the longest write took {longest_seconds:.1f} s, of at most {limit_seconds} s")
sys.exit(int(is_late))
