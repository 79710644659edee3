"""Debian machines with the addresses of examples/array.toml: QEMU guests and a chroot.

The caller is root in its own network, mount and PID namespaces.
"""

import shutil
import subprocess
import time

from lab_harness import run_program, wait_until

ADDRESS_SUFFIXES = {"a": 1, "b": 2, "enclosure": 3, "db1": 4}
WORKSTATION_SUFFIX = 10
SUBNET_PREFIXES = ["192.0.2", "10.0.0", "198.51.100", "203.0.113"]
ENVIRONMENT = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", "HOME": "/root"}
KERNEL_ARGUMENTS = "root=/dev/vda rw console=ttyS0 mitigations=off cryptomgr.notests no_timer_check"
SSH_CONFIGURATION = """
BatchMode yes
ConnectTimeout 20
KexAlgorithms curve25519-sha256
ServerAliveInterval 5
"""


def format_mac_address(name):
    return f"52:54:00:00:00:{ADDRESS_SUFFIXES[name]:02}"


def create_network():
    commands = ["link set lo up", "link add bridge0 up type bridge"]
    commands += [
        f"address add {prefix}.{WORKSTATION_SUFFIX}/24 dev bridge0" for prefix in SUBNET_PREFIXES
    ]
    for name in ADDRESS_SUFFIXES:
        commands += [f"tuntap add tap-{name} mode tap", f"link set tap-{name} up master bridge0"]
    run_program("ip", "-batch", "-", input="\n".join(commands) + "\n")


class Workstation:
    """A writable overlay of base_root. Its initial contents are also every guest's disk."""

    def __init__(self, base_root, directory):
        self.directory = directory
        self.root = directory / "root"
        self.disk_image = directory / "root.ext4"
        for name in ("root", "upper", "work"):
            (directory / name).mkdir()
        options = f"lowerdir={base_root},upperdir={directory}/upper,workdir={directory}/work"
        run_program("mount", "-t", "overlay", "overlay", "-o", options, self.root)
        self._configure_addresses()
        run_program("mount", "--rbind", "/dev", self.root / "dev")
        self._configure_ssh()
        run_program("umount", "--lazy", self.root / "dev")
        run_program("mke2fs", "-t", "ext4", "-d", self.root, self.disk_image, "4G")
        for name in ("dev", "proc"):
            run_program("mount", "--rbind", f"/{name}", self.root / name)

    def _configure_addresses(self):
        host_lines = ["127.0.0.1 localhost"]
        for name, suffix in ADDRESS_SUFFIXES.items():
            host_lines.append(f"{SUBNET_PREFIXES[0]}.{suffix} {name}")
            (self.root / f"etc/systemd/network/{name}.network").write_text(
                f"[Match]\nMACAddress={format_mac_address(name)}\n"
                "[Network]\nLinkLocalAddressing=no\n"
                + "".join(f"Address={prefix}.{suffix}/24\n" for prefix in SUBNET_PREFIXES)
            )
        (self.root / "etc/hosts").write_text("\n".join([*host_lines, ""]))
        self.run_script("systemctl enable systemd-networkd")

    def _configure_ssh(self):
        (self.root / "etc/ssh/ssh_config.d/test.conf").write_text(SSH_CONFIGURATION)
        self.run_script("""
            install -d -m 700 .ssh
            ssh-keygen -q -t ed25519 -N '' -f .ssh/id_ed25519
            cp .ssh/id_ed25519.pub .ssh/authorized_keys
            echo "* $(cat /etc/ssh/ssh_host_ed25519_key.pub)" >.ssh/known_hosts
        """)

    def format_command(self, script):
        shell = ["bash", "-e", "-o", "pipefail", "-c", f"cd; {script}"]
        return [shutil.which("chroot"), self.root, *shell]

    def run_script(self, script, **options):
        return run_program(*self.format_command(script), env=ENVIRONMENT, **options)

    def start_script(self, script):
        return subprocess.Popen(self.format_command(script), env=ENVIRONMENT)


class Guest:
    """A machine that boots Debian's kernel and systemd. Its disk lasts until power_off()."""

    def __init__(self, name, workstation):
        self.name = name
        self.workstation = workstation
        self.process = subprocess.Popen(
            [
                *("qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "768"),
                *("-accel", "tcg,tb-size=256", "-cpu", "Westmere,+rdrand"),
                *("-kernel", workstation.root / "vmlinuz", "-append", KERNEL_ARGUMENTS),
                *("-initrd", workstation.root / "initrd.img"),
                *("-drive", f"file={workstation.disk_image},format=raw,if=virtio,snapshot=on"),
                *("-netdev", f"tap,id=network,ifname=tap-{name},script=no,downscript=no"),
                *("-device", f"virtio-net-pci,netdev=network,mac={format_mac_address(name)}"),
                *("-serial", f"file:{workstation.directory}/{name}.log"),
            ]
        )

    def run_script(self, script, **options):
        return self.workstation.run_script(f"ssh {self.name} bash -e", input=script, **options)

    def wait_for_boot(self, previous_boot_id=None):
        """Returns the kernel's boot ID once systemd has no start job left."""

        def read_new_boot_id():
            time.sleep(1)  # Polling is expensive for an emulated CPU.
            script = """
                systemctl is-system-running --wait | grep -qE 'running|degraded'
                cat /proc/sys/kernel/random/boot_id
            """
            boot_id = self.run_script(script, check=False).stdout
            return boot_id if boot_id != previous_boot_id else None

        return wait_until(read_new_boot_id, f"{self.name} to boot", timeout=600)

    def power_off(self):
        self.process.kill()
        self.process.wait()
