"""Calls of the `fedfence` command."""

import os
import shutil

from fedfence.errors import FedfenceError
from fedfence.files import FilePath


def find_executable(executable: FilePath) -> str:
    if (path := shutil.which(os.fspath(executable))) is None:
        raise FedfenceError(f"executable {os.fspath(executable)!r} was not found: install the fedfence command")
    return path


def parse_command_error(error_output: str, status: int) -> str:
    return error_output.strip().removeprefix("fedfence: ") or f"fedfence exited with the status {status}"
