"""A researcher's queries. The fedfence command plans them, and computes the estimates."""

import json
import os
import shutil
import subprocess
from collections.abc import Sequence
from typing import Any

from fedfence.errors import FedfenceError, InvalidDataError
from fedfence.files import FilePath

_QUERY_NAMES = ("statistics", "evaluate", "coefficients", "survival")


def run_query(
    study: str | int, name: str, *, cluster: FilePath | None = None, executable: FilePath = "fedfence", **options: Any
) -> dict[str, Any]:
    """Run `fedfence study NAME`, which costs the patients a contribution for each round, and return its JSON.

    `options` are the command's flags, as in by="sex", dry_run=True, or column=["age", "sex"] for a repeated flag.
    """
    if name not in _QUERY_NAMES:
        raise InvalidDataError(f"name is {name!r}, expected one of {_QUERY_NAMES}")
    return dict(_run_command(executable, name, study, {"cluster": cluster, **options}))


def list_results(
    study: str | int, *, cluster: FilePath | None = None, executable: FilePath = "fedfence", **options: Any
) -> list[dict[str, Any]]:
    """Return the results of all earlier queries, as `fedfence study results --json` prints them."""
    return list(_run_command(executable, "results", study, {"cluster": cluster, **options}))


def _run_command(executable: FilePath, name: str, study: str | int, options: dict[str, Any]) -> Any:
    if shutil.which(executable) is None:
        raise FedfenceError(f"executable {os.fspath(executable)!r} was not found: install the fedfence command")
    command = [os.fspath(executable), "study", name, "--json"]
    for key, value in options.items():
        values = value if isinstance(value, Sequence) and not isinstance(value, str) else [value]
        command += [f"--{key.replace('_', '-')}={item}" for item in values if item is not None]
    process = subprocess.run([*command, "--", str(study)], capture_output=True, encoding="utf-8", check=False)
    if process.returncode != 0:
        # The predicted margins precede the error.
        _, prefix, cause = process.stderr.rpartition("fedfence: ")
        raise FedfenceError(cause.strip() if prefix else f"study {name} exited with the status {process.returncode}")
    return json.loads(process.stdout)
