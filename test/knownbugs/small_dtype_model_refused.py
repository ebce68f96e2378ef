import json
import struct
from pathlib import Path

from study_harness import IS_CONTROL, CommandError, run_case, run_command, write_study


def check_behavior(cluster):
    mask_size = 1_000_000 if IS_CONTROL else 17_000_000
    header = json.dumps(
        {
            "weight": {"dtype": "F32", "shape": [4], "data_offsets": [0, 16]},
            "mask": {"dtype": "BOOL", "shape": [mask_size], "data_offsets": [16, 16 + mask_size]},
        }
    ).encode()
    Path("initial.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + bytes(16 + mask_size))
    try:
        run_command("study", "create", write_study("masked", "file: initial.safetensors", "privacy: none, fields: [x]"))
    except CommandError as error:
        if "limit" not in str(error):
            raise
        return [f"a model of 16.2 MiB is refused: {error}"]
    return []


run_case(check_behavior)
