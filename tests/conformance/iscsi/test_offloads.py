"""Write protection, GET LBA STATUS, EXTENDED COPY and RESERVE, through both controllers."""

import itertools
import os
import random
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from conformance.iscsi.client import (
    ACCESS_STATE_CHANGED,
    GOOD,
    HOST_IQN,
    OTHER_HOST_IQN,
    RESERVATION_CONFLICT,
    get_host_name,
    log_in,
    make_block_cdb,
)
from lab_harness import wait_until

WRITE_PROTECTED, MODE_PARAMETERS_CHANGED = 0x072700, 0x062A01
INVALID_OPCODE, INVALID_PARAMETER, COPY_DEVICE_NOT_REACHABLE = 0x052000, 0x052600, 0x0A0D02
THRESHOLD_REACHED, SPACE_ALLOCATION_FAILED = 0x063807, 0x072707
RESERVE, RELEASE = b"\x16" + bytes(5), b"\x17" + bytes(5)
BLOCK = bytes(range(256)) * 2


def build_copy_device(session, lun):
    page = session.read_data(lun, struct.pack(">BBBHx", 0x12, 1, 0x83, 512), 512)
    return struct.pack(">B3x24sI", 0xE4, page[4:24], 512)


def copy_blocks(session, devices, *segments, lun=0):
    """A segment has the indexes of both devices, the block count, and both first blocks."""
    descriptors = b"".join(struct.pack(">BxHHH2xHQQ", 0x02, 24, *segment) for segment in segments)
    header = struct.pack(">xBH4xII", 0x18, 32 * len(devices), len(descriptors), 0)
    parameters = header + b"".join(devices) + descriptors
    session.take_attentions(lun)
    return session.execute(lun, struct.pack(">B9xI2x", 0x83, len(parameters)), parameters)[0]


def has_write_protect_bit(session):
    return session.read_data(0, bytes([0x1A, 0, 0x3F, 0, 255, 0]), 255)[2] & 0x80 != 0


def test_read_only_mapping_refuses_every_change_on_both_paths(lab, status):
    sessions = [log_in(status, slot) for slot in "ab"]
    other_session = log_in(status, "a", OTHER_HOST_IQN)
    assert sessions[0].write_blocks(0, 0, BLOCK) == GOOD
    mapping = ("host", "map", get_host_name(status), status["volumes"][0]["name"])
    lab.expect_failure("is connected", *mapping, "--read-only")
    host = lab.run_json(*mapping, "--read-only", "--force")
    assert host["read_only_volumes"] == [mapping[-1]]
    for session in sessions:
        assert MODE_PARAMETERS_CHANGED in session.take_attentions(0)
        assert has_write_protect_bit(session)
        devices = [build_copy_device(session, lun) for lun in (0, 1)]
        assert {
            session.write_blocks(0, 0, bytes(512)),
            session.unmap_blocks(0, 0, 8),
            session.execute(0, make_block_cdb(0x93, 0, 8), bytes(512))[0],
            session.execute(0, make_block_cdb(0x89, 0, 1), BLOCK + bytes(512))[0],
            copy_blocks(session, devices, (1, 0, 8, 0, 0), lun=1),
        } == {WRITE_PROTECTED}
        assert session.execute(0, make_block_cdb(0x91, 0, 0))[0] == GOOD
        assert session.read_blocks(0, 0) == BLOCK
        assert copy_blocks(session, devices, (0, 1, 8, 0, 0)) == GOOD
    assert other_session.write_blocks(0, 8, BLOCK) == GOOD

    lab.run_command(*mapping)
    assert sessions[1].take_attentions(0) == [MODE_PARAMETERS_CHANGED]
    assert not has_write_protect_bit(sessions[1])
    assert sessions[1].write_blocks(0, 0, BLOCK) == GOOD


# The second count fills more of the cache than a report visits record by record.
@pytest.mark.parametrize("operation_count", [40, 3000])
def test_lba_status_follows_writes_and_unmaps_in_the_cache_and_on_the_drives(
    lab, status, operation_count
):
    generator = random.Random(operation_count)
    sessions = [log_in(status, slot) for slot in "ab"]
    page_count, mapped_pages = status["volumes"][0]["size_bytes"] // 4096, set()

    def check_mapped_pages():
        for session in sessions:
            ranges = session.list_mapped_ranges(0, 0, 8 * page_count)
            pages = {page for start, end in ranges for page in range(start // 8, end // 8)}
            assert pages == mapped_pages

    for _ in range(2):
        for _ in range(operation_count):
            page = generator.randrange(page_count - 16)
            if generator.random() < 0.9:
                assert sessions[0].write_blocks(0, 8 * page + page % 8, BLOCK) == GOOD
                mapped_pages.add(page)
            else:
                assert sessions[0].unmap_blocks(0, 8 * page, 8 * 16) == GOOD
                mapped_pages -= set(range(page, page + 16))
        check_mapped_pages()
        lab.wait_until_writes_are_destaged(operation_count)
        check_mapped_pages()


def test_copy_between_owners_keeps_data_and_holes(status):
    session = log_in(status, "a")
    devices = [build_copy_device(session, lun) for lun in (0, 1)]
    data = os.urandom(1 << 20) + bytes(2 << 20) + os.urandom((1 << 20) - 512)
    assert session.write_blocks(0, 0, data) == GOOD
    assert session.write_blocks(1, 16384, os.urandom(4 << 20)) == GOOD
    segments = [(0, 1, len(data) // 512, 0, 16384), (0, 0, 3, 1, 9001)]
    assert copy_blocks(session, devices, *segments, lun=1) == GOOD
    assert session.read_blocks(1, 16384, len(data) // 512) == data
    assert session.read_blocks(0, 9001, 3) == data[512:2048]
    assert session.list_mapped_ranges(1, 0, 32768) == [(16384, 18432), (22528, 24576)]
    assert copy_blocks(session, devices, (0, 0, 16, 0, 15)) == INVALID_PARAMETER


@pytest.mark.parametrize("source_lun", [0, 1])
def test_copies_stay_exact_while_one_of_the_owners_crashes(lab, status, source_lun):
    session = log_in(status, "b")
    devices = [build_copy_device(session, lun) for lun in (source_lun, 1 - source_lun)]
    data = os.urandom(4 << 20)
    assert session.write_blocks(source_lun, 0, data) == GOOD

    def crash_controller():
        lab.wait_for_writes(20)
        lab.inject_fault("kill", "a")
        lab.wait_for_status(lambda status: status["volumes"][0]["owner"] == "b", "the takeover")

    with ThreadPoolExecutor() as executor:
        crash = executor.submit(crash_controller)
        for first_block in itertools.cycle(range(4096)):
            outcome = copy_blocks(session, devices, (0, 1, 4096, first_block, 0), lun=1)
            assert outcome in (GOOD, ACCESS_STATE_CHANGED)
            read = session.execute(1 - source_lun, make_block_cdb(0x88, 0, 4096), b"", 2 << 20)
            if (outcome, read[0]) == (GOOD, GOOD):
                assert read[1] == data[512 * first_block :][: 2 << 20]
                if crash.done():
                    break
        crash.result()


def test_copy_needs_the_mapping_and_the_reservation_of_both_volumes(lab, status):
    session, other_session = log_in(status, "b"), log_in(status, "a", OTHER_HOST_IQN)
    devices = [build_copy_device(session, lun) for lun in (0, 1)]
    assert session.write_blocks(0, 0, BLOCK) == GOOD
    for lun in (0, 1):
        assert other_session.execute(lun, RESERVE)[0] == GOOD
        assert copy_blocks(session, devices, (0, 1, 1, 0, 0), lun=1 - lun) == RESERVATION_CONFLICT
        assert other_session.execute(lun, RELEASE)[0] == GOOD
    volume_name = status["volumes"][0]["name"]
    lab.run_command("host", "unmap", get_host_name(status), volume_name, "--force")
    assert copy_blocks(session, devices, (0, 1, 1, 0, 0), lun=1) == COPY_DEVICE_NOT_REACHABLE
    assert session.read_blocks(1, 0) == bytes(512)


@pytest.mark.parametrize("reserving_slot", ["a", "b"])
def test_reserve_survives_the_crash_of_the_owner(lab, status, reserving_slot):
    sessions = {slot: log_in(status, slot) for slot in "ab"}
    other_session = log_in(status, "b", OTHER_HOST_IQN)
    assert sessions[reserving_slot].execute(0, RESERVE)[0] == GOOD
    lab.inject_fault("kill", "a")
    lab.wait_for_status(lambda status: status["volumes"][0]["owner"] == "b", "the takeover")

    def write_block(session):
        while (outcome := session.write_blocks(0, 0, BLOCK)) >> 16 == 6:
            pass
        return outcome

    assert write_block(other_session) == RESERVATION_CONFLICT
    assert write_block(sessions["b"]) == GOOD
    reservations = lab.run_json("volume", "reservations", status["volumes"][0]["name"])
    assert reservations["reserved_by"] == get_host_name(status)
    sessions["b"].take_attentions(0)
    assert sessions["b"].execute(0, RELEASE)[0] == GOOD
    assert write_block(other_session) == GOOD


def test_reserve_survives_the_planned_restart_of_its_controller(lab, status):
    session, other_session = log_in(status, "a"), log_in(status, "b", OTHER_HOST_IQN)
    assert session.execute(0, RESERVE)[0] == GOOD
    lab.run_command("controller", "drain", "a", "--force")
    lab.inject_fault("restart", "a")
    lab.run_command("controller", "rejoin", "a")
    lab.wait_until_balanced()
    other_session.take_attentions(0)
    assert other_session.execute(0, RESERVE)[0] == RESERVATION_CONFLICT


def test_reserve_ends_when_its_host_loses_the_volume(lab, status):
    session, other_session = log_in(status, "b"), log_in(status, "a", OTHER_HOST_IQN)
    assert session.execute(0, RESERVE)[0] == GOOD
    assert other_session.execute(0, RESERVE)[0] == RESERVATION_CONFLICT
    lab.run_command("host", "unmap", get_host_name(status), "--all", "--force")
    wait_until(lambda: other_session.execute(0, RESERVE)[0] == GOOD, "the release")


def read_pool_mib(session):
    """Returns the available and the used space."""
    page = session.read_data(0, struct.pack(">BxB4xHx", 0x4D, 0x4C, 64), 64)
    return struct.unpack(">8xI8xI4x", page)


def test_filling_pool_warns_once_and_then_refuses_only_writes(lab):
    lab.create(volumes=1, block_size=512, host_iqn=HOST_IQN, drive_size="32MiB", cache_size="16MiB")
    lab.run_command("pool", "set", "--overcommit", "on")
    lab.run_command("volume", "resize", "vol1", "--size", "4GiB")
    status = lab.wait_until_balanced()
    session, idle_session = log_in(status, "a"), log_in(status, "b")
    assert idle_session.read_data(0, bytes([0x12, 1, 0xB2, 0, 8, 0]), 8)[4:7] == b"\x0b\xe4\x02"
    usable_mib = status["pool"]["usable_bytes"] >> 20
    wait_until(lambda: usable_mib - 2 <= read_pool_mib(session)[0] <= usable_mib, "a space report")
    assert idle_session.take_attentions(0) == []

    data, written_mib, outcome = os.urandom(1 << 20), 0, GOOD
    while outcome in (GOOD, THRESHOLD_REACHED):
        outcome = session.write_blocks(0, 2048 * written_mib, data)
        written_mib += outcome == GOOD
        # The session answers pings only during a command, and INQUIRY keeps a unit attention.
        idle_session.read_data(0, bytes([0x12, 0, 0, 0, 36, 0]), 36)
    assert outcome == SPACE_ALLOCATION_FAILED and written_mib >= usable_mib
    assert wait_until(lambda: idle_session.take_attentions(0), "the warning") == [THRESHOLD_REACHED]
    wait_until(lambda: read_pool_mib(idle_session)[0] == 0, "no available space")
    assert idle_session.read_blocks(0, 0, 2048) == data
    assert idle_session.unmap_blocks(0, 0, 2048) == GOOD


def test_level_3_refuses_what_release_1_3_cannot_store(lab):
    lab.create(volumes=1, block_size=512, host_iqn=HOST_IQN, format_level=3)
    status = lab.wait_until_balanced()
    assert log_in(status, "a").execute(0, RESERVE)[0] == INVALID_OPCODE
    mapping = ("host", "map", get_host_name(status), "--all", "--read-only", "--force")
    lab.expect_failure("'read-only mappings' needs format level 4", *mapping)
