"""Root must not lock a device's user out of its files."""

import os
from pathlib import Path

import pytest

from fedfence import files

SERVICE_USER_ID = 65534


def assign_to_service_user(path: Path) -> None:
    try:
        os.lchown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    except OSError:
        pytest.skip("the test needs root with the permission to change a file's owner")


def test_files_that_root_creates_belong_to_the_owner_of_their_directory(tmp_path: Path) -> None:
    assign_to_service_user(tmp_path)
    files.create_directory(tmp_path / "revocations")
    files.write_file(tmp_path / "revocations" / "request", b"")
    with files.lock_file(tmp_path / "device.json", 1):
        files.write_json_file(tmp_path / "device.json", {})
    assert [path.stat().st_uid for path in tmp_path.rglob("*")] == [SERVICE_USER_ID] * 4


@pytest.mark.parametrize(("mode", "expected_id"), [(0o755, SERVICE_USER_ID), (0o770, 0), (0o777, 0)])
@pytest.mark.parametrize("name", ["file", "directory/file", "link/file"])
def test_planted_entry_gives_its_owner_no_file(tmp_path: Path, mode: int, expected_id: int, name: str) -> None:
    parent, home = tmp_path / "parent", tmp_path / "home"
    (parent / "directory").mkdir(parents=True)
    home.mkdir()
    (parent / "file").touch()
    (parent / "link").symlink_to(home)
    for path in [home, *parent.iterdir()]:
        assign_to_service_user(path)
    parent.chmod(mode)
    files.write_file(parent / name, b"key")
    assert (parent / name).stat().st_uid == expected_id
