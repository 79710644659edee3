"""Observes and disturbs portal takeover in a lab with network namespaces."""

import ctypes
import json
import os
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from lab_harness import DYAD, DYAD_HOST, run_program, wait_until

PORTAL_ADDRESSES = {"a": ["198.18.1.10", "198.18.1.11"], "b": ["198.18.1.20", "198.18.1.21"]}
IPV6_PORTAL_ADDRESSES = {
    "a": ["2001:2:0:1::10", "2001:2:0:1::11"],
    "b": ["2001:2:0:1::20", "2001:2:0:1::21"],
}


def build_host_command(lab, *command):
    return [DYAD, "lab", "exec", lab.directory, "--", *command]


def get_namespace_path(lab, name):
    profile = tomllib.loads((lab.directory / "profile.toml").read_text())
    return profile["network_namespace"].removesuffix("hosts") + name


def build_node_command(lab, slot, *command):
    return ["nsenter", f"--net={get_namespace_path(lab, slot)}", *command]


def call_on_host(lab, function, *arguments):
    """Returns the result of a call on a thread that is in the hosts' namespace."""

    def enter_and_call():
        with Path(get_namespace_path(lab, "hosts")).open() as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return function(*arguments)

    with ThreadPoolExecutor(1) as executor:
        return executor.submit(enter_and_call).result()


def list_node_addresses(lab, slot):
    """Returns the global addresses of the controller's interface to the hosts."""
    command = build_node_command(lab, slot, "ip", "--json", "address", "show", "dev", "hosts")
    [interface] = json.loads(run_program(*command).stdout)
    return sorted(entry["local"] for entry in interface["addr_info"] if entry["scope"] == "global")


def is_withholding(lab, slot):
    return "drop" in run_program(*build_node_command(lab, slot, "nft", "list", "ruleset")).stdout


def set_carrier(lab, slot, has_carrier):
    state = "up" if has_carrier else "down"
    run_program(*build_host_command(lab, "ip", "link", "set", f"hosts-{slot}", state))


def signal_program(lab, slot, name, signal_number):
    """Waits for the program to run, since `restart` returns earlier. Returns its process ID."""

    def find_process_id():
        # The child that starts a program's log relay briefly has the same name.
        process_ids = [entry.pid for entry in lab.list_processes(slot) if entry.name == name]
        return process_ids[0] if len(process_ids) == 1 else None

    process_id = wait_until(find_process_id, f"one {name} process on {slot}")
    os.kill(process_id, signal_number)
    return process_id


def kill_portal_service(lab, slot):
    process_id = signal_program(lab, slot, "dyad-portals", signal.SIGKILL)
    wait_until(
        lambda: all(entry.pid != process_id for entry in lab.list_processes(slot)),
        f"dyad-portals on {slot} to exit",
    )


def wait_for_adopted_addresses(lab, **expected_by_slot):
    """Waits until each named controller is ready, and serves exactly these partner addresses."""

    def has_expected_addresses(status):
        takeovers = {entry["slot"]: entry["portal_takeover"] for entry in status["controllers"]}
        return all(
            takeovers[slot]["ready"] and takeovers[slot]["adopted_addresses"] == addresses
            for slot, addresses in expected_by_slot.items()
        )

    return lab.wait_for_status(has_expected_addresses, f"adopted addresses {expected_by_slot}")


def wait_for_path_counts(lab, *expected_counts):
    lab.wait_for_status(
        lambda status: (
            expected_counts == tuple(entry["host_path_count"] for entry in status["controllers"])
        ),
        f"host_path_count={expected_counts}",
    )


@contextmanager
def run_stock_host(lab, *flags):
    """Runs a verified load with Linux's timers. The yielded dictionary then gets its summary."""
    job = "rw=randrw bs=4k iodepth=8 rate_iops=200,200 file_service_type=random"
    command, history = lab.write_job("stock", f"{job} time_based runtime=1h")
    assert command[0] == DYAD_HOST
    ready_file = history.with_suffix(".ready")
    ready_file.unlink(missing_ok=True)
    command += ["--linux-defaults", "--exclusive", "--json", "--ready-file", ready_file, *flags]
    summary = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            wait_until(ready_file.exists, "the host to begin I/O")
            # By then, each controller has reported the connections to its partner.
            lab.wait_for_writes(100)
            yield summary
            lab.wait_for_writes(20)
        finally:
            process.terminate()
        output = process.stdout.read()
    assert process.returncode == 0, output
    summary.update(json.loads(output))
