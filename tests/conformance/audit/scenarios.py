"""Fault timelines. Each starts on a recovered array under load, and undoes its faults."""

import asyncio
import functools
import os
import signal
import subprocess
import time
from unittest import mock

from lab_harness import DYAD, wait_until

from .association import NAMESPACE_CNS
from .audited_array import FAILURE_LIMIT, NO_LIMIT, PLANNED_LIMIT
from .catalog import register_scenario
from .multipath import STOCK_TIMEOUTS, HostSettings
from .nvme_host import NvmeHost
from .record import SECTOR_BYTES, Isolation, Request, is_sector_of
from .session import OPTIMIZED, DelayingWriter


@register_scenario("restart", "replace")
def kill_each_controller(array, recovery):
    for slot in array.choose_slots():
        array.inject_fault("kill", slot)
        array.wait_for_io()
        array.inject_fault(recovery, slot)
        array.wait_for_recovery()


@register_scenario(cores=2)
def kill_both_and_restart_one(array):
    first, second = array.choose_slots()
    array.inject_fault("kill", "both", limit=NO_LIMIT)
    array.inject_fault("restart", first)
    array.wait_for_io()
    array.access_volumes("read")
    array.inject_fault("replace", second)


@register_scenario(io_backend="epoll")
def kill_survivor_and_restart_first(array):
    first, second = array.choose_slots()
    array.inject_fault("kill", first)
    array.wait_for_io(array.random.randrange(10, 200))
    array.inject_fault("kill", second, limit=NO_LIMIT)
    array.inject_fault("restart", first)
    array.wait_for_io()
    array.access_volumes("read")
    array.inject_fault("restart", second)


@register_scenario("joiner", "source", volume_size="16MiB", cache_size="128MiB")
def kill_during_resync(array, victim):
    """Slow drives keep the backlog dirty. Repeats the replacement until it observes a resync."""
    joiner, source = array.choose_slots()

    def start_resync():
        array.wait_for_recovery()
        array.inject_fault("kill", joiner)
        array.lab.wait_for_state("solo")
        array.inject_fault("replace", joiner)
        deadline = time.monotonic() + 30
        while (state := array.lab.get_status()["state"]) == "solo":
            assert time.monotonic() < deadline, "timeout after 30 s waiting for a resync"
        if state != "resyncing":
            # Journaled writes share the rate with destage, so slow drives accumulate no backlog.
            array.wait_for_recovery()
            array.set_drive_rate("1GB")
            array.access_volumes("write")
            array.set_drive_rate("8MB")
        return state == "resyncing"

    array.set_drive_rate("8MB")
    wait_until(start_resync, "state=resyncing")
    if victim == "joiner":
        array.inject_fault("kill", joiner)
        array.wait_for_io()
        array.inject_fault("restart", joiner)
    else:
        array.inject_fault("kill", source, limit=NO_LIMIT)
        wait_for_probes(array, joiner)
        array.log_event("state", array.lab.get_status()["state"])
        array.inject_fault("restart", source)
    array.set_drive_rate("1GB")


def wait_for_probes(array, slot, command_count=40):
    """Waits until command_count more commands have been sent to slot, answered or not.

    A controller that reaches no volume keeps its iSCSI portals closed. So without an NVMe host,
    three login attempts on each of its two portals also end the wait.
    """
    commands, hosts = array.record.commands, array.workload.hosts
    first_index = len(commands)

    def count_logins():
        return 0 if "probe" in hosts else hosts["iscsi-probe"].login_counts[slot]

    def is_probed():
        sent_count = sum(command.slot == slot for command in commands[first_index:])
        return sent_count >= command_count or count_logins() >= initial_login_count + 6

    initial_login_count = count_logins()
    wait_until(is_probed, f"{command_count} commands to controller {slot}")


@register_scenario()
def pause_controller(array):
    slot, _ = array.choose_slots()
    array.inject_fault("pause", slot)
    array.wait_for_io()
    wait_for_probes(array, slot)
    array.inject_fault("resume", slot)


@register_scenario("mirror", "enclosure-a", "enclosure-b", "hosts-a", "hosts-b")
def cut_link(array, link):
    array.inject_fault("cut", link)
    array.wait_for_io(400)
    array.wait_for_io(30)
    array.inject_fault("heal")


@register_scenario()
def isolate_controller(array):
    slot, _ = array.choose_slots()
    array.inject_fault("cut", f"enclosure-{slot}")
    array.inject_fault("cut", "mirror")
    start = time.monotonic()
    wait_for_probes(array, slot)
    array.wait_for_io(300)
    array.record.isolations.append(Isolation(slot, start, time.monotonic()))
    array.inject_fault("heal")


@register_scenario("mirrored", "solo")
def restart_enclosure(array, mode):
    slot, survivor = array.choose_slots()
    if mode == "solo":
        array.inject_fault("kill", slot)
        array.wait_for_io(30)
    array.inject_fault("kill", "enclosure", limit=NO_LIMIT)
    wait_for_probes(array, survivor, 200)
    array.inject_fault("restart", "enclosure")
    array.wait_for_io()
    if mode == "solo":
        array.inject_fault("restart", slot)


def get_cache_path(array, slot):
    return array.lab.directory / "caches" / slot / "cache"


def restart_with_cache(array, slot, partner, edit_contents):
    """Kills both controllers, and runs slot alone on an edited cache before partner returns."""
    array.inject_fault("kill", "both", limit=NO_LIMIT)
    wait_until(lambda: not array.lab.list_processes(slot), f"the exit of controller {slot}")
    path = get_cache_path(array, slot)
    path.write_bytes(edit_contents(bytearray(path.read_bytes())))
    array.inject_fault("restart", slot, limit=NO_LIMIT)
    wait_for_probes(array, slot)
    array.inject_fault("restart", partner)


def corrupt_bytes(generator, contents):
    """Inverts a byte in each 2 KiB after the header page, in descriptors and data alike."""
    for offset in range(4096, len(contents), 2048):
        contents[offset + generator.randrange(2048)] ^= 0xFF
    return contents


@register_scenario()
def restore_stale_cache(array):
    slot, partner = array.choose_slots()
    array.inject_fault("kill", slot)
    array.wait_for_io(30)
    stale_contents = get_cache_path(array, slot).read_bytes()
    array.inject_fault("restart", slot)
    array.wait_for_recovery()
    restart_with_cache(array, slot, partner, lambda _: stale_contents)


@register_scenario()
def corrupt_cache_after_double_kill(array):
    slot, partner = array.choose_slots()
    restart_with_cache(array, slot, partner, functools.partial(corrupt_bytes, array.random))


def corrupt_volume_data(nsids, contents):
    """Inverts a byte in each cached sector of these volumes, and nothing else."""
    offsets = [
        offset
        for offset in range(0, len(contents), SECTOR_BYTES)
        if is_sector_of(contents[offset : offset + SECTOR_BYTES], nsids)
    ]
    assert offsets, f"the cache has no data of nsids={nsids}"
    for offset in offsets:
        contents[offset] ^= 0xFF
    return contents


@register_scenario(modes=("mixed",))
def replace_partner_after_corrupt_boot(array):
    """Once the array reports redundancy, the repaired cache alone must hold every write."""
    slot, partner = array.choose_slots()
    volumes = [array.create_extra_volume(f"--owner={owner}") for owner in "ab"]
    for volume in volumes:
        array.workload.access_volume("write", volume)
    nsids = [volume.nsid for volume in volumes]
    restart_with_cache(array, slot, partner, functools.partial(corrupt_volume_data, nsids))
    array.lab.wait_until_balanced()
    array.inject_fault("replace", partner)
    for volume in volumes:
        array.workload.access_volume("read", volume)


@register_scenario()
def corrupt_live_cache_data(array):
    """Overwrites a sector of each data page in the running controller's cache file."""
    path = get_cache_path(array, array.choose_slots()[0])
    page_count = path.stat().st_size // 4096
    first_data_page = 8 + page_count // 128  # After the header, volume entries and descriptors.
    with path.open("r+b", buffering=0) as cache_file:
        for page in range(first_data_page, page_count):
            cache_file.seek(page * 4096 + array.random.randrange(8) * 512)
            cache_file.write(b"\xa5" * 512)
    array.set_pause_limit(FAILURE_LIMIT)
    array.access_volumes("read")
    array.access_volumes("write")  # A repetition may corrupt the other copy.


def connect_extra_host(array, settings, volume):
    name = f"extra{len(array.workload.hosts)}"
    host = array.add_host(array.host_types[-1], name, settings, volume.name)
    array.wait_for_recovery()
    return host


def connect_delayed_host(array, slot):
    """The keep-alive timeout outlasts the delay, so it cannot be what rejects a delayed write."""
    volume = array.create_extra_volume("--block-size=512", f"--owner={slot}")
    host = connect_extra_host(array, HostSettings(keep_alive_timeout=120), volume)
    wait_until(lambda: len(host.list_sessions(volume.nsid, OPTIMIZED)) == 2, "optimized paths")
    array.workload.access_volume("write", volume, host, chunk_sectors=512)
    return host, volume


def retry_and_overwrite(array, host, volume):
    """Submits writes that time out and succeed on a retry. Another host then overwrites them."""
    kinds = ["write", "write-zeroes", "deallocate", "write"]
    requests = [Request(kind, volume.nsid, 3 + 32 * index, 11) for index, kind in enumerate(kinds)]
    for request in requests:
        array.workload.start_task(host.submit_request(request))
    wait_until(lambda: all(request.status is not None for request in requests), "the retries")
    assert any(entry.request is requests[0] and entry.status for entry in array.record.commands)
    array.workload.access_volume("write", volume)


@register_scenario()
def delay_write_in_proxy(array):
    slot, _ = array.choose_slots()
    host, volume = connect_delayed_host(array, slot)
    array.inject_fault("cut", f"hosts-{slot}")
    retry_and_overwrite(array, host, volume)
    array.inject_fault("heal")
    array.wait_for_recovery()
    array.workload.access_volume("read", volume)


def deliver_delayed_output(array, host, writers):
    """writers belong to one session. Returns when the array has handled the delayed commands."""
    for writer in writers:
        array.workload.run_coroutine(writer.deliver_output())
    if host.protocol == "nvme":
        array.workload.run_coroutine(writers[-1].wait_for_reply())
    else:
        # The first reply may be a NOP-In, behind which the array holds the write for 5 s.
        array.workload.run_coroutine(writers[-1].wait_for_close(timeout=10))


@register_scenario("other-portal", "partner", "reconnect", "handover", "takeover", "many-writes")
def delay_write_and_lose_reset(array, variant):
    """The array never sees the abandoned session close."""
    slot, partner = array.choose_slots()
    host, volume = connect_delayed_host(array, slot)
    delayed = [host.current_sessions[volume.nsid]]
    if variant == "partner":
        delayed = host.list_sessions(volume.nsid, OPTIMIZED)
    writers = [list(map(DelayingWriter, session.connections)) for session in delayed]
    if host.protocol == "iscsi":
        array.set_pause_limit(FAILURE_LIMIT)  # The host needs 1 s to detect the silent path.
    if host.protocol == "iscsi" and variant != "reconnect":
        # A new login would end the abandoned session before its writes arrive.
        host.suspended_paths = {session.path for session in delayed}
    retry_and_overwrite(array, host, volume)
    if variant == "reconnect":
        array.workload.run_coroutine(host.reset_paths())
        wait_for_probes(array, slot, 10)
    if variant in ("handover", "takeover"):
        array.run_command("volume", "move", volume.name, partner)
    if variant == "takeover":
        array.inject_fault("restart", partner)
        array.wait_for_io(30)
    if variant == "many-writes":
        for sector in range(128, volume.sector_count):
            request = Request("write", volume.nsid, sector, 1)
            array.workload.run_coroutine(host.submit_request(request))
    for session_writers in writers:
        deliver_delayed_output(array, host, session_writers)
    host.suspended_paths = set()
    array.workload.access_volume("read", volume)


@register_scenario(modes=("mixed",))
def delay_registration_until_fenced(array):
    """A Register that was retried elsewhere arrives after the preempt, and must not undo it."""
    cluster, run_coroutine = array.random.choice(array.clusters), array.workload.run_coroutine
    nsid, block_index = cluster.volume.nsid, len(array.workload.hosts)
    settings = HostSettings(keep_alive_timeout=120)
    host = array.add_host(NvmeHost, f"extra{block_index}", settings, cluster.volume.name)
    array.wait_for_recovery()
    writers = list(map(DelayingWriter, run_coroutine(host.select_session(nsid)).connections))
    run_coroutine(cluster.register_host(host))
    assert writers[-1].output, "the first Register was not delayed"
    run_coroutine(cluster.change_reservation(cluster.arbiters[0], "preempt", cluster.keys[host]))
    deliver_delayed_output(array, host, writers)
    run_coroutine(host.submit_request(cluster.build_request("write", block_index)))


def attempt_unmapped_io(array, host, volume):
    for path in host.sessions:
        for kind in ("read", "write", "write-zeroes", "deallocate"):
            request = Request(kind, volume.nsid, 0, 8, is_unmapped=True)
            array.workload.run_coroutine(host.submit_passthrough(request, path))
    wait_until(
        lambda: all(volume.nsid not in entry.nsids for entry in host.sessions.values()),
        f"namespace lists without nsid={volume.nsid}",
    )
    array.workload.access_volume("read", volume)


@register_scenario()
def unmap_volume(array):
    slot, _ = array.choose_slots()
    host = connect_extra_host(array, HostSettings(), array.volumes[0])
    never_mapped, unmapped, unmapped_while_solo = (array.create_extra_volume() for _ in range(3))
    host.block_bytes[never_mapped.nsid] = never_mapped.block_bytes
    array.workload.access_volume("write", never_mapped)
    for volume in (unmapped, unmapped_while_solo):
        array.run_command("host", "map", host.name, volume.name)
        array.workload.access_volume("write", volume, host)
    array.run_command("host", "unmap", host.name, unmapped.name, "--force")
    attempt_unmapped_io(array, host, unmapped)
    array.inject_fault("kill", slot)
    array.run_command("host", "unmap", host.name, unmapped_while_solo.name, "--force")
    array.inject_fault("restart", slot)
    array.wait_for_recovery()
    for volume in (never_mapped, unmapped, unmapped_while_solo):
        attempt_unmapped_io(array, host, volume)


async def hold_revoked_write(host, path, volume):
    """Sends a write's header. Returns a coroutine that sends its data and awaits its status."""
    queue, r2t = host.sessions[path].io_queue, asyncio.Future()
    queue.in_capsule_bytes = 0
    with mock.patch.object(queue, "send_write_data", lambda *fields: r2t.set_result(fields)):
        request = Request("write", volume.nsid, 0, 8, is_unmapped=True)
        write = asyncio.create_task(host.submit_passthrough(request, path))
        await r2t

    async def finish_write():
        queue.send_write_data(*r2t.result())
        await write

    return finish_write()


@register_scenario(modes=("nvme", "mixed"))
def revoke_and_resize_during_cut(array):
    """Each controller in turn unmaps a host that has a write waiting on every path."""
    volume = array.create_extra_volume()
    name = f"extra{len(array.workload.hosts)}"
    host = array.add_host(NvmeHost, name, STOCK_TIMEOUTS, volume.name)
    run_coroutine = array.workload.run_coroutine
    array.wait_for_recovery()
    login_count = host.login_counts.total()
    array.inject_fault("cut", "mirror")
    wait_until(lambda: host.login_counts.total() > login_count, "the fenced controller's restart")
    # That controller reaches no volume, so its iSCSI portals stay closed until the cut ends.
    wait_until(lambda: all(entry.is_live for entry in host.sessions.values()), "four NVMe paths")
    for size_mib, slot in enumerate(array.choose_slots(), start=2):
        writes = [run_coroutine(hold_revoked_write(host, path, volume)) for path in host.sessions]
        with array.manage_through(slot):
            array.run_command("host", "unmap", name, volume.name, "--force")
            array.run_command("host", "map", name, volume.name)
            array.run_command("volume", "resize", volume.name, f"--size={size_mib}MiB")
        for session in host.sessions.values():
            identity = run_coroutine(session.read_identity(NAMESPACE_CNS, volume.nsid))
            assert int.from_bytes(identity[:8], "little") * volume.block_bytes == size_mib << 20
        array.workload.access_volume("write", volume)
        for write in writes:
            run_coroutine(write)
        array.workload.access_volume("read", volume)
    array.inject_fault("heal")


@register_scenario()
def reuse_extents(array):
    """A solo controller writes to the drives, so the deleted data is there too."""
    slot, _ = array.choose_slots()
    volume = array.create_extra_volume()
    for fault in ("kill", "restart"):
        array.workload.access_volume("write", volume)
        array.inject_fault(fault, slot)
        array.workload.access_volume("write", volume)
        array.run_command("volume", "delete", volume.name, "--force", "--now")
        volume = array.create_extra_volume(f"--block-size={array.random.choice([512, 4096])}")
        array.run_command("volume", "resize", volume.name, "--size=2MiB")
        volume = array.get_volumes()[volume.name]
        array.workload.access_volume("read", volume)


@register_scenario()
def drain_and_replace(array):
    slot, _ = array.choose_slots()
    array.run_command("controller", "drain", slot)
    array.inject_fault("replace", slot, limit=PLANNED_LIMIT)
    array.wait_for_io()
    array.run_command("controller", "rejoin", slot)


def wait_for_handover(log_file):
    """Returns the last time at which log_file had no new handover."""
    text, poll_time = "", time.monotonic()
    deadline = poll_time + 30
    while "handed_over=" not in text:
        assert poll_time < deadline, "timeout after 30 s waiting for a handover"
        time.sleep(0.001)
        previous_poll_time, poll_time = poll_time, time.monotonic()
        text += log_file.read()
    return previous_poll_time


@register_scenario("kill-old", "kill-new", "pause-old", "pause-new", "cut-mirror", modes=("mixed",))
def interrupt_handover(array, variant):
    """The old owner, the new owner or their link fails before hosts are told of a drain."""
    old_owner, new_owner = array.choose_slots()
    fault, target = variant.split("-")
    target = {"old": old_owner, "new": new_owner}.get(target, target)
    if fault == "cut":
        start_fault = functools.partial(array.lab.inject_fault, fault, target)
    else:  # A signal is faster than `dyad lab fault`.
        group_id = array.lab.list_processes(target)[0].group_id
        signal_number = signal.SIGKILL if fault == "kill" else signal.SIGSTOP
        start_fault = functools.partial(os.killpg, group_id, signal_number)
    array.set_pause_limit(FAILURE_LIMIT)
    command = [DYAD, "--array", array.lab.directory, "controller", "drain", old_owner]
    with (array.lab.directory / f"{old_owner}.log").open() as log_file:
        log_file.seek(0, os.SEEK_END)
        drain = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            handover_time = wait_for_handover(log_file)
            start_fault()
            array.log_event(f"max_fault_delay={time.monotonic() - handover_time:.4f}")
        finally:
            drain.kill()
            drain.wait()
    array.inject_fault(fault, target)
    array.wait_for_io()
    recoveries = {"kill": ("restart", target), "pause": ("resume", target), "cut": ("heal",)}
    array.inject_fault(*recoveries[fault])
    wait_until(  # A fenced controller restarts, perhaps while it has this command.
        lambda: (
            array.lab.run_command("controller", "rejoin", old_owner, check=False).returncode == 0
        ),
        f"controller {old_owner} to rejoin",
    )


@register_scenario(cores=2)
def overlap_random_faults(array):
    """Does not wait for recovery, so pause limits apply only once all faults are undone."""
    nodes = ("a", "b", "enclosure")
    links = ("mirror", "enclosure-a", "enclosure-b", "hosts-a", "hosts-b")
    faults = [(fault, node) for fault in ("restart", "pause", "resume") for node in nodes]
    faults += [("cut", link) for link in links] + [("restart", "both")] + [("heal",)] * 4
    for fault in array.random.choices(faults, k=8):
        array.inject_fault(*fault, limit=NO_LIMIT)
        time.sleep(array.random.expovariate(3))  # The interval is part of the fault schedule.
    for node in nodes:
        array.inject_fault("resume", node, limit=NO_LIMIT)
    array.inject_fault("heal")
