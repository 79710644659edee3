"""A Linux guest in QEMU, driven through a shell on a serial port."""

import os
import re
import select
import shlex
import subprocess
import time
from pathlib import Path

from conformance.guest.guest_image import GuestImage

# The guest's addresses for itself and for the host's 127.0.0.1, in QEMU's user-mode network.
GUEST_ADDRESS = "10.0.2.15"
HOST_ALIAS = "10.0.2.2"

# With several CPUs online, QEMU 7.2 can run a stale translation of code that another CPU has
# patched, and the guest's kernel panics on an int3 that is no longer in memory. The kernel patches
# itself mostly while it boots and loads modules, hence maxcpus=1.
KERNEL_OPTIONS = "console=ttyS0 panic=-1 mitigations=off cryptomgr.notests no_timer_check maxcpus=1"

EXIT_MARKER = "guest-command-exit-status="
EXIT_PATTERN = re.compile(rf"(.*){EXIT_MARKER}(\d+)\n".encode(), re.DOTALL)


class Guest:
    """A running guest. Kernel messages go to console_log. Root disk changes are discarded."""

    def __init__(self, image: GuestImage, console_log: Path, cpu_count: int = 1) -> None:
        self.console_log = console_log
        self._process = subprocess.Popen(
            [
                *("qemu-system-x86_64", "-nodefaults", "-no-reboot", "-display", "none"),
                *("-accel", os.environ.get("DYAD_GUEST_ACCELERATOR", "tcg")),
                *("-cpu", "qemu64,+rdrand"),  # Without it, the guest waits minutes for entropy.
                *("-smp", str(cpu_count), "-m", str(256 * max(cpu_count, 2))),
                *("-kernel", image.kernel, "-initrd", image.initramfs),
                *("-append", KERNEL_OPTIONS),
                *("-drive", f"file={image.root_disk},format=raw,if=virtio,snapshot=on"),
                *("-nic", "user,model=virtio-net-pci,ipv6=off"),
                *("-serial", f"file:{console_log}", "-serial", "stdio"),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def __enter__(self) -> "Guest":
        try:
            self._read_result("boot", timeout_seconds=300)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_exception: object) -> None:
        self._process.kill()
        self._process.communicate()

    def run_command(self, command: str, timeout_seconds: float = 180) -> str:
        """Runs command with `sh -e`, and returns its output. Raises if its exit status is not 0."""
        line = f"sh -ec {shlex.quote(command)} </dev/null; echo {EXIT_MARKER}$?\n"
        self._process.stdin.write(line.encode())
        output, exit_status = self._read_result(command, timeout_seconds)
        if exit_status != 0:
            raise self._make_error(f"{command!r} exited with status {exit_status}", output)
        return output

    def start_all_cpus(self) -> None:
        self.run_command(
            "for cpu in /sys/devices/system/cpu/cpu[1-9]*; do echo 1 >$cpu/online; done"
        )

    def forward_portals(self, portals: list[str]) -> None:
        """Routes each "127.0.0.1:PORT" to the same address on the host, and drops other traffic."""
        addresses, ports = zip(*(portal.split(":") for portal in portals), strict=True)
        if set(addresses) != {"127.0.0.1"}:
            raise ValueError(f"portals={portals} are not all on 127.0.0.1")
        port_match = f"tcp dport {{ {', '.join(ports)} }}"
        rules = f"""
            flush ruleset
            add table portals
            add chain portals destination {{ type nat hook output priority -100; }}
            add rule portals destination ip daddr 127.0.0.1 {port_match} dnat to {HOST_ALIAS}
            add chain portals firewall {{ type filter hook output priority 0; policy drop; }}
            add rule portals firewall ip daddr 127.0.0.0/8 accept
            add rule portals firewall ip daddr {HOST_ALIAS} {port_match} accept
            add chain portals source {{ type nat hook postrouting priority 100; }}
            add rule portals source ip daddr {HOST_ALIAS} snat to {GUEST_ADDRESS}
        """
        self.run_command(f"""
            echo {shlex.quote(rules)} >/run/portals.nft
            nft --file /run/portals.nft
            echo 1 >/proc/sys/net/ipv4/conf/eth0/route_localnet
            ip route replace {HOST_ALIAS} dev eth0
        """)

    def read_console_tail(self) -> str:
        return "\n".join(self.console_log.read_text(errors="replace").splitlines()[-80:])

    def _read_result(self, description: str, timeout_seconds: float) -> tuple[str, int]:
        deadline = time.monotonic() + timeout_seconds
        output = b""
        while not (match := EXIT_PATTERN.match(output)):
            remaining_seconds = max(0.0, deadline - time.monotonic())
            is_readable = select.select([self._process.stdout], [], [], remaining_seconds)[0]
            chunk = self._process.stdout.read(65536) if is_readable else b""
            if not chunk:
                cause = "QEMU exited" if is_readable else f"no result in {timeout_seconds} s"
                raise self._make_error(f"{description!r}: {cause}", output.decode(errors="replace"))
            output += chunk
        return match[1].decode(errors="replace"), int(match[2])

    def _make_error(self, message: str, output: str) -> RuntimeError:
        return RuntimeError(f"{message}\noutput:\n{output}\nconsole:\n{self.read_console_tail()}")
