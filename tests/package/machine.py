"""A test machine: a mount namespace in which changes to /etc, /usr and /var are private."""

import subprocess
import tempfile
import uuid
from pathlib import Path

from lab_harness import SOURCE_DIRECTORY, run_program

SETUP_SCRIPT = """
mount -t tmpfs tmpfs "$1"
mount --bind "$3" /srv
chmod 755 /srv
for name in etc usr var; do
  mkdir "$1/$name" "$1/$name.work"
  mount -t overlay overlay -o "lowerdir=/$name,upperdir=$1/$name,workdir=$1/$name.work" "/$name"
done
install "$2/tests/package/systemctl" /usr/local/bin/
mount -t tmpfs -o mode=755 tmpfs /run
mount -t tmpfs tmpfs /dev/shm
[ ! -d "$2" ] || mount -t tmpfs tmpfs "$2"  # Hides the checkout.
echo ready
read -r _
"""
SYSTEM_PATH = "/usr/local/bin:/usr/sbin:/usr/bin"
CONTROLLER_UNIT = "dyad-controller.service"
ENCLOSURE_UNIT = "dyad-enclosure.service"


class MachineUnavailableError(Exception):
    """This user or kernel cannot create the mounts."""


class Machine:
    def __init__(self, directory, has_own_network=False):
        directory.mkdir()
        # Unlike /tmp, /var/tmp is never a tmpfs, which `dyad init` refuses.
        self.disk_directory = tempfile.TemporaryDirectory(dir="/var/tmp")
        directories = [directory, SOURCE_DIRECTORY, self.disk_directory.name]
        namespace_flags = ["--mount", "--net"] if has_own_network else ["--mount"]
        self.holder = subprocess.Popen(
            ["unshare", *namespace_flags, "sh", "-ec", SETUP_SCRIPT, "sh", *directories],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if (line := self.holder.stdout.readline()) != "ready\n":
            self.holder.communicate()
            raise MachineUnavailableError(line)
        self.remote_shell = ["nsenter", f"--target={self.holder.pid}", *namespace_flags]
        self.remote_shell += ["env", "--ignore-environment", f"PATH={SYSTEM_PATH}"]
        if has_own_network:
            self.run_program("ip", "link", "set", "lo", "up")

    def get_path(self, path):
        return Path(f"/proc/{self.holder.pid}/root{path}")

    def run_program(self, *arguments, **options):
        return run_program(*self.remote_shell, *arguments, **options)

    def install_package(self, path):
        self.run_program("dpkg", "--no-triggers", "--path-include=*", "--install", path)

    def get_process_id(self, unit):
        return int(self.get_path(f"/run/{unit}.pid").read_text())

    def simulate_reboot(self):
        """Empties the shared memory, and changes the boot ID for programs that start later."""
        self.run_program("find", "/dev/shm", "-name", "dyad-cache-*", "-delete")
        boot_id = uuid.uuid4()
        self.get_path(f"/run/{boot_id}").write_text(f"{boot_id}\n")
        self.run_program("mount", "--bind", f"/run/{boot_id}", "/proc/sys/kernel/random/boot_id")

    def cut_power(self):
        for unit in (CONTROLLER_UNIT, ENCLOSURE_UNIT):
            self.run_program("SKIP_STOP_POST=1", "systemctl", "kill", unit)

    def destroy(self):
        self.cut_power()
        for path in self.get_path("/var/log").glob("dyad-*.log"):
            print(f"==> {path}", *path.read_text().splitlines()[-30:], sep="\n")
        self.holder.communicate()
        self.disk_directory.cleanup()
