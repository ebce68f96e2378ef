"""Predictions and ONNX export of a built-in model or a graph. The `fedfence` command computes both."""

import csv
import json
import math
import os
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedfence.containers import read_column
from fedfence.errors import FedfenceError, InvalidDataError
from fedfence.executable import find_executable, parse_command_error
from fedfence.files import FilePath
from fedfence.signed_data import check_index_alignment


def predict_table(
    model_file: FilePath, table: Any, *, keep: Sequence[str] = (), executable: FilePath = "fedfence"
) -> dict[str, NDArray[Any]]:
    """Return the columns of `fedfence model predict`, with one element for each row of `table`.

    `table` is the path of a CSV file, a DataFrame, or a mapping from names to columns.
    Only the result for a file has the column `line`. `keep` names columns to copy, as text.
    """
    arguments = ["predict", "--json", str(Path(model_file).resolve()), *(f"--keep={name}" for name in keep)]
    if isinstance(table, str | os.PathLike):
        return _parse_columns(_run_model_command(executable, *arguments, f"--data={os.fspath(table)}"))
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "table.csv")
        _write_table(path, table)
        columns = _parse_columns(_run_model_command(executable, *arguments, f"--data={path}", "--decimal-separator=."))
    del columns["line"]
    return columns


def export_onnx(model_file: FilePath, path: FilePath, *, executable: FilePath = "fedfence") -> None:
    """Write the model with its preprocessing to `path`, as `fedfence model export --force` does."""
    _run_model_command(executable, "export", str(Path(model_file).resolve()), f"--output={os.fspath(path)}", "--force")


def _run_model_command(executable: FilePath, *arguments: str) -> bytes:
    process = subprocess.run([find_executable(executable), "model", *arguments], capture_output=True, check=False)
    if process.returncode != 0:
        raise FedfenceError(parse_command_error(process.stderr.decode(errors="replace"), process.returncode))
    return process.stdout


def _write_table(path: Path, table: Any) -> None:
    check_index_alignment(table, list(table.keys()), [])
    columns = {str(name): _format_column(str(name), column) for name, column in table.items()}
    if len(columns) != len(list(table.items())):
        raise InvalidDataError("table has two columns with the same name")
    if len(lengths := {len(column) for column in columns.values()}) != 1 or 0 in lengths:
        raise InvalidDataError(f"columns of table have the lengths {sorted(lengths)}, expected one positive length")
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, quoting=csv.QUOTE_ALL)
        # With its number in a first column, no row counts as an empty one or as a row of totals.
        writer.writerow(["fedfence_row", *columns])
        writer.writerows(zip(range(lengths.pop()), *columns.values(), strict=True))


def _format_column(name: str, column: Any) -> list[str]:
    dtype = getattr(column, "dtype", None)
    # read_column would return the same numbers, in about four times as long. A masked cell becomes None.
    if isinstance(dtype, np.dtype) and column.ndim == 1 and (dtype == np.float64 or dtype.kind in "iu"):
        return [str(number) if number is not None and math.isfinite(number) else "" for number in column.tolist()]
    return ["" if cell is None else str(cell) for cell in read_column({name: column}, name)]


def _parse_columns(output: bytes) -> dict[str, NDArray[Any]]:
    rows = json.loads(b"[" + b",".join(output.splitlines()) + b"]")
    columns = {}
    for name, first in rows[0].items():
        dtype = object if isinstance(first, str) else np.int64 if name == "line" else np.float32
        columns[name] = np.array([row[name] for row in rows], dtype)
    return columns
