"""Injects faults into the processes and drive files of the lab in $DYAD_ARRAY."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from blocking_nvme_host import MediaError, NvmeHost

IS_CONTROL = os.environ.get("CONTROL") == "1"
LAB_DIRECTORY = Path(os.environ["DYAD_ARRAY"])
DRIVE_COUNT, SECTOR_BYTES, BLOCK_BYTES, STRIPE_UNIT_BYTES = 24, 512, 4096, 256 * 1024


def log_progress(message):
    print(message, file=sys.stderr)


def run_dyad(*arguments, check=True):
    """Returns whether the command succeeded. It logs to a file: daemons keep a pipe open."""
    with Path("command.log").open("w") as log_file:
        result = subprocess.run(
            ["dyad", *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
        )
    if check and result.returncode != 0:
        raise RuntimeError(f"dyad {arguments} failed: {Path('command.log').read_text()}")
    return result.returncode == 0


def inject_fault(fault, target, check=True):
    return run_dyad("lab", "fault", LAB_DIRECTORY, fault, target, check=check)


def get_status():
    return json.loads(
        subprocess.run(["dyad", "status", "--json"], capture_output=True).stdout or "{}"
    )


def wait_until(condition, description, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout_s={timeout_s} expired while waiting for {description}")
        time.sleep(0.2)
    return result


def wait_for_state(state):
    wait_until(lambda: get_status().get("state") == state, f"state={state}")


def wait_until_balanced():
    wait_until(
        lambda: (status := get_status()).get("state") == "redundant" and status["balanced"],
        "a balanced array",
    )


def wait_for_clean_cache():
    time.sleep(1)  # dirty_bytes comes from periodic reports, so it lags behind the latest write.
    wait_until(lambda: get_status().get("dirty_bytes") == 0, "dirty_bytes=0")


def get_process_group(node):
    return int((LAB_DIRECTORY / f"{node}.pid").read_text().split()[0])


@contextlib.contextmanager
def kill_nodes_afterwards(*nodes):
    """Sends SIGKILL as soon as the body ends, without the start-up time of `dyad lab fault`."""
    process_groups = [get_process_group(node) for node in nodes]
    yield
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_group in process_groups:
            os.killpg(process_group, signal_number)
    for node in nodes:
        inject_fault("kill", node)


def connect_host(slot, timeout_s=20, **options):
    profile = tomllib.loads((LAB_DIRECTORY / "profile.toml").read_text())
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return NvmeHost(
                profile["controller"][slot]["nvme_portals"][0],
                profile["nqn"],
                timeout_s=timeout_s,
                **options,
            )
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def read_back(slot, offset_bytes, length_bytes, timeout_s=10, **options):
    """Uses a new association. Returns the data, "media_error", or "unavailable" on a timeout."""
    deadline = time.monotonic() + timeout_s
    while (remaining_s := deadline - time.monotonic()) > 0:
        try:
            with contextlib.closing(connect_host(slot, remaining_s, **options)) as host:
                return host.read_range(offset_bytes, length_bytes)
        except MediaError:
            return "media_error"
        except OSError:
            time.sleep(0.1)
    return "unavailable"


def get_drive_path(drive_index):
    drive_directory = tomllib.loads((LAB_DIRECTORY / "enclosure.toml").read_text())[
        "drive_directory"
    ]
    return LAB_DIRECTORY / drive_directory / f"drive-{drive_index % DRIVE_COUNT:02}.img"


def read_allocated_extents(drive_index):
    """Yields the offset and contents of each allocated extent of a drive, except its label."""
    with get_drive_path(drive_index).open("rb", buffering=0) as drive:
        label_offset = (drive.seek(0, os.SEEK_END) - 1) // BLOCK_BYTES * BLOCK_BYTES
        end_offset = 0
        while (offset := drive.seek(end_offset, os.SEEK_DATA)) < label_offset:
            end_offset = drive.seek(offset, os.SEEK_HOLE)
            yield offset, os.pread(drive.fileno(), end_offset - offset, offset)


def read_nonzero_sectors(drive_index):
    """Returns a dictionary from offsets to contents."""
    return {
        offset + index: sector
        for offset, data in read_allocated_extents(drive_index)
        for index in range(0, len(data), SECTOR_BYTES)
        if (sector := data[index : index + SECTOR_BYTES]) != bytes(SECTOR_BYTES)
    }


def find_on_drives(data):
    """Returns the drive index and offset of each extent's first copy of data's first block."""
    return [
        (drive_index, offset + index)
        for drive_index in range(DRIVE_COUNT)
        for offset, contents in read_allocated_extents(drive_index)
        if (index := contents.find(data[:BLOCK_BYTES])) >= 0
    ]


def write_and_destage(host, offset_bytes, data):
    """For the mode `mirrored`, in which data reaches the drives only through destage."""
    host.write_range(offset_bytes, data)
    wait_until(lambda: find_on_drives(data), f"the destage of offset_bytes={offset_bytes}")
    wait_for_clean_cache()


def overwrite_drive(drive_index, offset, data):
    with get_drive_path(drive_index).open("r+b", buffering=0) as drive:
        os.pwrite(drive.fileno(), data, offset)


@contextlib.contextmanager
def fail_drive(drive_index):
    """The drive fails all commands during the body, and loses no data."""
    path = get_drive_path(drive_index)
    file_bytes = path.stat().st_size
    os.truncate(path, file_bytes - 1)
    try:
        yield
    finally:
        os.truncate(path, file_bytes)
