"""The guest's NVMe/TCP initiator."""

import dataclasses

from guest.guest_image import HOST_SETTINGS_DIRECTORY
from guest.linux_guest import Guest

HOST_ID = "6f1c3b0e-52a4-4d57-9c1e-0d7a8b9c2e41"
HOST_NQN = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"


@dataclasses.dataclass(frozen=True, order=True)
class NvmePath:
    nsid: int
    portal: str
    ana_state: str
    io_timeout_ms: int


def connect_all(guest: Guest, portal: str, extra_options: str = "") -> None:
    """Connects to every portal that discovery at portal lists, with the shipped host settings."""
    address, port = portal.split(":")
    options = (HOST_SETTINGS_DIRECTORY / "nvme-connect-options").read_text().strip()
    guest.run_command(f"""
        echo {HOST_NQN} >/etc/nvme/hostnqn
        echo {HOST_ID} >/etc/nvme/hostid
        nvme connect-all -t tcp -a {address} -s {port} {options} {extra_options}
    """)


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
