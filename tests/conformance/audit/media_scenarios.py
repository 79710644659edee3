"""Swapped files, power losses, and drives that bulk writers saturate."""

import itertools
import re
import struct
import time

from lab_harness import run_program, wait_until

from .audited_array import (
    DRIVE_BYTES,
    FAILURE_LIMIT,
    JOURNALED_PROFILES,
    LEVEL_4_PROFILES,
    NO_LIMIT,
)
from .catalog import register_scenario
from .multipath import STOCK_TIMEOUTS
from .record import Request
from .scenarios import connect_extra_host, get_cache_path, wait_for_probes
from .workload import NVME_HOSTS

BULK_SECTOR_COUNT = 1024
BULK_QUEUE_DEPTH = 64


def read_write_count(path):
    """Returns a drive's change_count and sync_count (docs/enclosure.md)."""
    with path.open("rb") as drive:
        drive.seek(DRIVE_BYTES)
        return struct.unpack_from("<32xQ472xQ", drive.read(4096))


def is_older_than_original(path):
    return read_write_count(path) < read_write_count(path.with_suffix(".original"))


def get_boot_id(status, slot):
    return status["controllers"]["ab".index(slot)].get("boot_id")


@register_scenario("in-place", "rename", "clone", modes=("mixed",))
def swap_live_cache(array, variant):
    """An old or the partner's cache file replaces a running controller's, which then runs alone."""
    slot, partner = array.choose_slots()
    path = get_cache_path(array, slot).resolve()
    contents = get_cache_path(array, partner if variant == "clone" else slot).read_bytes()
    old_boot_id = get_boot_id(array.lab.get_status(), slot)
    array.access_volumes("write")
    array.wait_for_io()
    array.set_pause_limit(FAILURE_LIMIT)
    array.log_event("swap cache", slot)
    if variant == "rename":
        path.with_suffix(".copy").write_bytes(contents)
        path.with_suffix(".copy").rename(path)
    else:
        with path.open("r+b") as cache_file:
            cache_file.write(contents)
    array.access_volumes("read")
    array.lab.wait_for_status(
        lambda status: get_boot_id(status, slot) not in (None, old_boot_id),
        f"a new boot of controller {slot}",
    )
    array.wait_for_recovery()
    array.inject_fault("replace", partner)
    array.access_volumes("read")


def run_on_spare_drives(array, volume, restarted_slot=None):
    """Reads volume on every path for 3 s of wrong drives. The record shows any old data."""
    host = array.list_hosts("stock")[0]
    array.inject_fault("swap-drives", "enclosure", limit=NO_LIMIT)
    if restarted_slot:
        array.inject_fault("restart", restarted_slot, limit=NO_LIMIT)
    for _ in range(30):
        for path in host.sessions:
            request = Request("read", volume.nsid, 0, 8)
            array.workload.start_task(host.submit_passthrough(request, path))
        time.sleep(0.1)  # The interval is part of the fault schedule.
    array.inject_fault("restart", "enclosure")


@register_scenario("blank", "old", "old-and-restart", modes=("mixed",), is_repeatable=False)
def swap_drives(array, variant):
    """The enclosure runs on other files for a while. At least one controller keeps running."""
    slot, partner = array.choose_slots()
    volume = array.create_extra_volume()
    if variant != "blank":
        array.inject_fault("copy-drives", "enclosure", limit=NO_LIMIT)
    array.workload.access_volume("write", volume)
    array.access_volumes("write")  # This exceeds the destage threshold.
    wait_for_probes(array, slot, 1000)
    run_on_spare_drives(array, volume, partner if variant == "old-and-restart" else None)
    array.workload.access_volume("read", volume)


@register_scenario(modes=("mixed",), is_repeatable=False)
def swap_drives_after_write_through(array):
    """The copy of the drives lacks only writes that no checkpoint or transaction has followed."""
    slot, survivor = array.choose_slots()
    volume = array.create_extra_volume(f"--owner={survivor}")
    array.stop_load(list(array.workload.hosts))
    array.inject_fault("kill", slot)
    array.lab.wait_for_status(
        lambda status: (status["state"], status["dirty_bytes"]) == ("solo", 0), "a clean cache"
    )
    array.inject_fault("copy-drives", "enclosure", limit=NO_LIMIT)
    array.workload.access_volume("write", volume, chunk_sectors=128)
    time.sleep(3)  # A copy from the last second may pass.
    run_on_spare_drives(array, volume)
    array.inject_fault("restart", slot)
    array.workload.start_load(NVME_HOSTS, array.volumes)


@register_scenario(modes=("mixed",))
def replace_open_drive_files(array):
    """Each drive file is replaced by an exact copy, while the enclosure keeps the original open."""
    volume = array.create_extra_volume()
    array.inject_fault("pause", "enclosure", limit=NO_LIMIT)
    paths = list(array.lab.get_drive_directory().glob("*.img"))
    for path in paths:
        path.with_suffix(".original").hardlink_to(path)
        run_program("cp", path, path.with_suffix(".copy"))
        path.with_suffix(".copy").rename(path)
    array.inject_fault("resume", "enclosure", limit=NO_LIMIT)
    array.workload.start_task(
        array.list_hosts("stock")[0].submit_request(Request("write", volume.nsid, 0, 128))
    )
    wait_for_probes(array, "a", 1000)
    # No write succeeds after the renames, but a count can still advance for an earlier one.
    must_refuse = any(map(is_older_than_original, paths))
    wait_for_probes(array, "a", 1000)
    log_path = array.lab.directory / "enclosure.log"
    log_length = len(log_path.read_text())
    result = array.lab.inject_fault("restart", "enclosure", check=False)
    refused_paths = []
    if array.format_level == 4 and result.returncode == 0:  # It starts without the old drives.
        names = re.findall(
            r"starting without .*/(\S+) is an old copy", log_path.read_text()[log_length:]
        )
        refused_paths = [path for path in paths if path.name in names]
        assert all(map(is_older_than_original, refused_paths))
    elif must_refuse or result.returncode != 0:
        assert array.format_level >= 3 and ".img is an old copy" in result.stderr, result
        # At level 4, the running enclosure has taken each current copy into use.
        refused_paths = list(filter(is_older_than_original, paths))
        assert refused_paths
    for path in refused_paths:
        path.with_suffix(".original").rename(path)
    for path in paths:
        path.with_suffix(".original").unlink(missing_ok=True)
    array.inject_fault("restart", "enclosure")
    array.workload.access_volume("read", volume)


@register_scenario("mirrored", "solo", profiles=JOURNALED_PROFILES)
def lose_power(array, mode):
    """Without a battery both caches are lost, so the drives must hold every acknowledged write."""
    first, second = array.choose_slots()
    if mode == "solo":
        array.inject_fault("power-loss", first)
        array.wait_for_io()
    array.inject_fault("power-loss", second if mode == "solo" else "both", limit=NO_LIMIT)
    array.inject_fault("restart", second)
    array.wait_for_io()
    array.access_volumes("read")
    array.inject_fault("restart", first)


@register_scenario("fail", "hang", "remove", profiles=LEVEL_4_PROFILES)
def lose_two_drives_and_a_controller(array, fault):
    indexes = array.random.sample(range(24), 2)
    slot, _ = array.choose_slots()
    for index in indexes:
        array.inject_fault(f"{fault}-drive", index)
    array.wait_for_io()
    array.inject_fault("kill", slot)
    array.wait_for_io()
    array.access_volumes("read")
    array.inject_fault("replace", slot)
    for index in indexes:
        array.run_command("drive", "fail", index, "--wait")
    for index in indexes:
        array.inject_fault("insert-drive" if fault == "remove" else "repair-drive", index)
        array.run_command("drive", "replace", index, "--wait")


@register_scenario("restart", "replace", modes=("mixed",))
def kill_beside_bulk_writes(array, recovery):
    """A restore fills the cache, and queues 2 s of the drives' rate. It has no pause limit."""
    volume = array.create_volume(f"bulk{array.random.getrandbits(32)}", "64MiB")
    host = connect_extra_host(array, STOCK_TIMEOUTS, volume)
    first_sectors = itertools.cycle(range(0, volume.sector_count, BULK_SECTOR_COUNT))
    requests = []

    async def write_sequentially():
        while host.is_generating:
            requests.append(Request("write", volume.nsid, next(first_sectors), BULK_SECTOR_COUNT))
            await host.submit_request(requests[-1])

    array.set_drive_rate("16MB")
    host.is_generating = True
    for _ in range(BULK_QUEUE_DEPTH):
        array.workload.start_task(write_sequentially())
    wait_until(lambda: len(requests) >= BULK_QUEUE_DEPTH + 32, "bulk writes of the cache's size")
    slot, _ = array.choose_slots()
    array.inject_fault("kill", slot)
    array.wait_for_io()
    array.inject_fault(recovery, slot)
    array.wait_for_recovery()
    host.is_generating = False
    array.set_drive_rate("1GB")
    wait_until(lambda: all(entry.status is not None for entry in requests), "the bulk writes")
    array.workload.access_volume("read", volume, host, chunk_sectors=BULK_SECTOR_COUNT)
