"""An NVMe host that enables no events, uses increasing command IDs and retries nothing."""

import os
import tomllib
from contextlib import ExitStack, closing

import pytest

from known_issues.cases.blocking_nvme_host import HOST_NQN, WRITE, NvmeHost

BLOCK_BYTES, INTERNAL_PATH_ERROR = 4096, 0x300
FIRST_DATA, SECOND_DATA = b"\x11" * BLOCK_BYTES, b"\x22" * BLOCK_BYTES


@pytest.fixture
def paths(lab):
    """Returns an association with each controller. Controller a owns NSID 1, and b NSID 2."""
    lab.create(volumes=2, host_nqn=HOST_NQN)
    lab.wait_until_balanced()
    profile = tomllib.loads((lab.directory / "profile.toml").read_text())
    with ExitStack() as stack:
        portals = [profile["controller"][slot]["nvme_portals"][0] for slot in "ab"]
        hosts = [
            NvmeHost(portal, profile["nqn"], keep_alive_ms=120_000, enables_events=False)
            for portal in portals
        ]
        yield [stack.enter_context(closing(host)) for host in hosts]


def write_once(path, nsid, block_index, data):
    dwords = path.encode_range(block_index * BLOCK_BYTES, BLOCK_BYTES)
    path.io_queue.send_command(WRITE, nsid, dwords, data)
    return path.io_queue.receive_completion()[1]


def test_ordinary_writes_get_no_error_on_two_paths_and_after_a_failover(lab, paths):
    for block_index in range(300):
        for path_index, path in enumerate(paths):
            assert write_once(path, 1, 2 * block_index + path_index, FIRST_DATA) == 0
    for index in range(300):
        assert write_once(paths[index % 2], 1, 0, bytes([index % 3]) * BLOCK_BYTES) == 0
    for nsid in (1, 2):
        for data in (FIRST_DATA, SECOND_DATA):
            assert write_once(paths[1], nsid, 0, data) == 0

    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    for nsid in (1, 2):
        assert write_once(paths[0], nsid, 0, FIRST_DATA) == 0


def test_delayed_write_is_refused_until_its_host_retries_it(paths):
    for block_index, (working_path, abandoned_path) in enumerate([paths, paths[::-1]]):
        delayed_data, later_data = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
        assert write_once(working_path, 1, block_index, delayed_data) == 0
        assert write_once(working_path, 1, block_index, later_data) == 0

        assert write_once(abandoned_path, 1, block_index, delayed_data) == INTERNAL_PATH_ERROR
        assert working_path.read_range(block_index * BLOCK_BYTES, BLOCK_BYTES) == later_data
        assert write_once(abandoned_path, 1, block_index, delayed_data) == 0
