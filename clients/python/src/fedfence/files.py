"""Versioned JSON files, and updates that are atomic, durable and serialized across processes."""

import fcntl
import glob
import json
import os
import stat
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedfence.encoding import JsonObject
from fedfence.errors import InvalidDataError

FilePath = str | os.PathLike[str]

FORMAT_VERSION = 1

_LOCK_RETRY_SECONDS = 0.02


def read_json_file(path: Path, version_key: str = "format_version", max_version: int = FORMAT_VERSION) -> JsonObject:
    content: JsonObject = json.loads(path.read_bytes())
    if content[version_key] not in range(1, max_version + 1):
        raise InvalidDataError(f"{version_key} is {content[version_key]!r}, expected 1 to {max_version}")
    return content


def write_json_file(path: Path, content: JsonObject) -> None:
    """The caller must hold the lock, so any temporary file is that of a killed writer, and this write replaces it.

    Other programs choose random names. A search for those lists the whole directory, so only a file with keys gets one.
    """
    temporary_path = path.with_name(path.name + ".tmp-locked")
    has_keys = "device_key" in content
    for leftover in path.parent.glob(glob.escape(path.name) + ".tmp-*") if has_keys else [temporary_path]:
        leftover.unlink(missing_ok=True)
    data = json.dumps(content, indent=2).encode() + b"\n"
    _replace_file(path, data, os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), temporary_path)


def write_file(path: Path, data: bytes) -> None:
    """Replace `path` with a file of mode 0600. After a crash, it has either its old or its new content."""
    _replace_file(path, data, *tempfile.mkstemp(dir=path.parent, prefix=path.name + ".tmp-"))


def _replace_file(path: Path, data: bytes, descriptor: int, temporary_name: FilePath) -> None:
    try:
        with os.fdopen(descriptor, "wb") as file:
            _inherit_owner(descriptor, path, replaces_file=True)
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        Path(temporary_name).replace(path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def _inherit_owner(descriptor: int, path: Path, *, replaces_file: bool = False) -> None:
    """Give a file that root creates the owner of the file that it replaces, or else that of its directory.

    Otherwise that user would be locked out. An entry that its owner may have planted gives that user nothing.
    """
    if os.geteuid() != 0:
        return
    # Some file systems have no owners, and root may lack the capability.
    with suppress(OSError):
        source = _stat_unplanted_path(path.absolute().parent)
        if source is None or source.st_mode & stat.S_IWOTH:
            return
        if replaces_file and os.path.lexists(path) and not _may_be_planted(replaced := path.lstat(), source):
            source = replaced
        if source.st_uid != 0:
            os.fchown(descriptor, source.st_uid, source.st_gid)


def _may_be_planted(entry: os.stat_result, directory: os.stat_result) -> bool:
    """Return whether the owner of `entry` may have created it in a shared directory of another user."""
    return entry.st_uid not in (0, directory.st_uid) and bool(directory.st_mode & (stat.S_IWGRP | stat.S_IWOTH))


def _stat_unplanted_path(path: Path, link_depth: int = 8) -> os.stat_result | None:
    """Return `path.stat()`, or None if a directory or link on the absolute `path` may be planted."""
    entry = path.lstat()
    if path.parent == path:
        return entry
    parent = _stat_unplanted_path(path.parent, link_depth)
    if parent is None or _may_be_planted(entry, parent) or link_depth < 0:
        return None
    if stat.S_ISLNK(entry.st_mode):
        return _stat_unplanted_path(path.parent / path.readlink(), link_depth - 1)
    return entry


def _open_with_inherited_owner(path: Path, flags: int) -> None:
    descriptor = os.open(path, flags, 0o600)
    _inherit_owner(descriptor, path)
    os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` with mode 0700 unless it exists. Its parent must exist."""
    with suppress(FileExistsError):
        path.mkdir(0o700)
        _open_with_inherited_owner(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)


def sync_directory(path: Path) -> None:
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


@contextmanager
def lock_file(path: Path, timeout_seconds: float) -> Iterator[None]:
    """Hold the lock on PATH.lock, which the fedfence command takes too."""
    deadline = time.monotonic() + timeout_seconds
    lock_path = Path(f"{path}.lock")
    with suppress(FileExistsError):
        _open_with_inherited_owner(lock_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    with os.fdopen(os.open(lock_path, os.O_CREAT | os.O_RDWR, 0o600)) as lock:
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"another process held {path}.lock for {timeout_seconds} s") from None
                time.sleep(_LOCK_RETRY_SECONDS)
        try:
            yield
        finally:
            # Closing does not release the lock while a forked process has a copy of the descriptor.
            fcntl.flock(lock, fcntl.LOCK_UN)
