"""The guest's NVMe/TCP initiator."""

import dataclasses
import time

from conformance.guest.guest_image import HOST_SETTINGS_DIRECTORY
from conformance.guest.linux_guest import Guest
from lab_harness import Lab, wait_until

HOST_ID = "6f1c3b0e-52a4-4d57-9c1e-0d7a8b9c2e41"
HOST_NQN = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
CONNECT_OPTIONS = (HOST_SETTINGS_DIRECTORY / "nvme-connect-options").read_text().strip()
# The udev rule's 250 ms, rounded up to the kernel's tick of 4 ms.
IO_TIMEOUT_MS = 252


@dataclasses.dataclass(frozen=True, order=True)
class NvmePath:
    nsid: int
    portal: str
    ana_state: str
    io_timeout_ms: int


def run_connect(guest: Guest, subcommand: str, portal: str, options: str) -> None:
    """Runs `nvme connect` or `nvme connect-all` as HOST_NQN."""
    address, port = portal.split(":")
    guest.run_command(f"""
        echo {HOST_NQN} >/etc/nvme/hostnqn
        echo {HOST_ID} >/etc/nvme/hostid
        nvme {subcommand} -t tcp -a {address} -s {port} {options}
    """)


def connect_all(guest: Guest, lab: Lab, options: str = CONNECT_OPTIONS) -> None:
    controllers = lab.get_status()["controllers"]
    portals = [portal for controller in controllers for portal in controller["nvme_portals"]]
    guest.forward_portals(portals)
    run_connect(guest, "connect-all", portals[0], options)


def start_path_monitor(guest: Guest) -> None:
    guest.run_command("setsid dyad-nvme-monitor >/dev/console 2>&1 &")


def wait_for_all_paths(guest: Guest, lab: Lab, io_timeout_ms: int = IO_TIMEOUT_MS) -> None:
    """Waits until each volume has four live paths, of which the owner's are optimized."""

    def has_expected_paths() -> bool:
        time.sleep(0.5)  # Polling is expensive for an emulated CPU.
        status = lab.wait_for_state("redundant")
        expected_paths = sorted(
            NvmePath(
                volume["nsid"],
                portal,
                "optimized" if volume["owner"] == controller["slot"] else "non-optimized",
                io_timeout_ms,
            )
            for volume in status["volumes"]
            for controller in status["controllers"]
            for portal in controller["nvme_portals"]
        )
        assert len(expected_paths) == 4 * len(status["volumes"]) > 0
        return list_live_paths(guest) == expected_paths

    wait_until(has_expected_paths, "the guest's paths to match the array's status", timeout=180)


def list_live_paths(guest: Guest) -> list[NvmePath]:
    output = guest.run_command("""
        for path in /sys/class/nvme/nvme*/nvme*c*n*; do
          { read state <$path/../state && read address <$path/../address && read nsid <$path/nsid &&
            read ana_state <$path/ana_state && read timeout <$path/queue/io_timeout
          } 2>/dev/null || continue
          echo $state $address $nsid $ana_state $timeout
        done
    """)
    paths = []
    for state, address, nsid, ana_state, timeout in map(str.split, output.splitlines()):
        fields = dict(field.split("=") for field in address.split(","))
        if state == "live":
            portal = f"{fields['traddr']}:{fields['trsvcid']}"
            paths.append(NvmePath(int(nsid), portal, ana_state, int(timeout)))
    return sorted(paths)


def find_disk(guest: Guest, nsid: int) -> str:
    """Returns the multipath device of a namespace, such as /dev/nvme0n1."""
    nsid_file = guest.run_command(f"grep -lx {nsid} /sys/class/nvme-subsystem/*/nvme*n*/nsid")
    return f"/dev/{nsid_file.split('/')[-2]}"
