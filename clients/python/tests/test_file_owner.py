"""Root must not lock a device's user out of its files."""

import os
from pathlib import Path

import pytest

from fedfence import files

SERVICE_USER_ID = 65534


def test_files_that_root_creates_belong_to_the_owner_of_their_directory(tmp_path: Path) -> None:
    try:
        os.chown(tmp_path, SERVICE_USER_ID, SERVICE_USER_ID)
    except OSError:
        pytest.skip("the test needs root with the permission to change a file's owner")
    files.create_directory(tmp_path / "revocations")
    files.write_file(tmp_path / "revocations" / "request", b"")
    with files.lock_file(tmp_path / "device.json", 1):
        files.write_json_file(tmp_path / "device.json", {})
    assert [path.stat().st_uid for path in tmp_path.rglob("*")] == [SERVICE_USER_ID] * 4
