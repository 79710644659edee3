"""A blocked log, an occupied port and a crash, and what the status says about failures."""

import os
import re
import resource
import signal
import socket
from contextlib import ExitStack, suppress
from pathlib import Path

from api_harness import send_request
from conformance.iscsi.client import HOST_IQN, log_in
from lab_harness import DYAD, run_program, wait_until


def get_process_id(lab, node, name):
    (process,) = (entry for entry in lab.list_processes(node) if entry.name == name)
    return process.pid


def list_warnings(status, code):
    return [warning["cause"] for warning in status.get("warnings", []) if warning["code"] == code]


def restart_with_blocked_log(lab, node, stack):
    """Makes the node's log a full FIFO, and returns a descriptor that can read it."""
    path = lab.directory / f"{node}.log"
    path.unlink()
    os.mkfifo(path)
    stack.callback(path.unlink)
    descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    stack.callback(os.close, descriptor)
    with suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n" * 4096)
    lab.inject_fault("restart", node)
    lab.wait_until_balanced()
    return descriptor


def test_takeover_succeeds_while_the_logs_block_and_dropped_lines_are_counted(lab):
    def write_long_line():
        send_request(lab, "a", "POST", "/v1/" + "x" * 3000)

    def get_dropped_count():
        metrics = send_request(lab, "a", "GET", "/metrics")[1].decode()
        return int(re.search(r"^dyad_log_dropped_lines_total\S* (\d+)", metrics, re.MULTILINE)[1])

    lab.create()
    history = lab.run_job("write", "rw=write bs=64k size=1m")
    with ExitStack() as stack:
        restart_with_blocked_log(lab, "enclosure", stack)
        descriptor = restart_with_blocked_log(lab, "a", stack)
        for _ in range(200):
            write_long_line()
        assert get_dropped_count() > 0

        # The supervisor logs this exit and the next boot into the full queue.
        boot_id = lab.get_status()["controllers"][0]["boot_id"]
        os.kill(get_process_id(lab, "a", "dyad-controller"), signal.SIGKILL)
        lab.wait_for_status(
            lambda status: status["balanced"] and status["controllers"][0]["boot_id"] != boot_id,
            "a to boot again",
        )
        lab.wait_until_balanced()
        lab.inject_fault("kill", "b")
        run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=64k size=1m"))

        write_long_line()
        log = bytearray()

        def reports_all_dropped_lines():
            with suppress(BlockingIOError):
                log.extend(os.read(descriptor, 2**20))
            write_long_line()
            counts = re.findall(rb"dropped_line_count=(\d+)\n", log)
            return sum(map(int, counts)) >= get_dropped_count() > 0

        wait_until(reports_all_dropped_lines, "the count of dropped lines in the log")


def test_crash_logs_a_stack_trace_and_dumps_no_memory(lab):
    limits = resource.getrlimit(resource.RLIMIT_CORE)
    resource.setrlimit(resource.RLIMIT_CORE, (limits[1], limits[1]))
    try:
        lab.create()
    finally:
        resource.setrlimit(resource.RLIMIT_CORE, limits)
    for process in lab.list_processes():
        assert resource.prlimit(process.pid, resource.RLIMIT_CORE)[0] in (0, 1)
        assert int(Path(f"/proc/{process.pid}/coredump_filter").read_text(), 16) == 0

    os.kill(get_process_id(lab, "a", "dyad-controller"), signal.SIGABRT)
    log_path = lab.directory / "a.log"
    wait_until(lambda: "crashed with signal 6" in log_path.read_text(), "the supervisor's line")
    assert re.search(r"dyad-controller.*\(\+0x\w+\)", log_path.read_text())
    assert not list(lab.directory.glob("core*"))


def test_occupied_ports_are_named_and_retried_while_the_others_serve(lab):
    lab.create()
    history = lab.run_job("write", "rw=write bs=64k size=1m")
    controller = lab.get_status()["controllers"][0]
    addresses = [controller["management_address"], controller["nvme_portals"][1]]
    addresses.append(controller["iscsi_portals"][0])
    endpoints = [(address.split(":")[0], int(address.split(":")[1])) for address in addresses]

    def occupy_port(endpoint):
        with suppress(OSError):
            return socket.create_server(endpoint)

    lab.inject_fault("kill", "a")
    with ExitStack() as stack:
        for endpoint in endpoints:
            stack.enter_context(wait_until(lambda port=endpoint: occupy_port(port), "a free port"))
        lab.inject_fault("restart", "a")
        lab.wait_until_balanced()
        lab.wait_for_status(
            lambda status: all(
                address in str(list_warnings(status, "listen_failed")) for address in addresses
            ),
            "a warning for each address",
        )
    lab.inject_fault("kill", "b")
    lab.wait_for_status(
        lambda status: status["state"] == "solo" and not list_warnings(status, "listen_failed"),
        "a to listen on all addresses",
    )
    for endpoint in endpoints:
        socket.create_connection(endpoint).close()
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=64k size=1m"))


def test_status_names_a_host_that_lost_its_last_path_until_it_reconnects(lab):
    lab.create(host_iqn=HOST_IQN)
    sessions = [log_in(lab.get_status(), "b")]
    lab.wait_for_status(lambda status: status["hosts"][0]["paths"], "the path")
    lab.inject_fault("kill", "b")
    lab.wait_for_status(
        lambda status: "host1" in str(list_warnings(status, "host_has_no_path")), "the warning"
    )
    sessions.append(log_in(lab.get_status(), "a"))
    lab.wait_for_status(lambda status: not list_warnings(status, "host_has_no_path"), "no warning")


def test_status_claims_no_redundancy_and_no_clean_cache_that_it_cannot_know(lab):
    lab.create()
    lab.inject_fault("kill", "enclosure")
    status = lab.wait_for_status(
        lambda status: status["state"] == "offline" and status["volumes"], "the enclosure's loss"
    )
    assert {volume["state"] for volume in status["volumes"]} == {"offline"}

    lab.inject_fault("kill", "both")
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("replace", "a")
    status = lab.wait_for_status(lambda status: "cache file" in status["cause"], "a to boot")
    assert (status["dirty_bytes"], status["single_copy_bytes"]) == (None, None)
    assert "unknown with a single copy" in lab.run_command("status").stdout
