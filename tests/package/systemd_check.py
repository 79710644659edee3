"""Runs the commands of the administrator's pages on machines with systemd: make test-systemd"""

import argparse
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from firmware_images import NEW_VERSION, pack_full_image
from lab_harness import run_program, wait_until
from manual_harness import read_code_blocks
from package.systemd_machines import ADDRESS_SUFFIXES, Guest, Workstation, create_network

UNITS = {"a": "dyad-controller", "b": "dyad-controller", "enclosure": "dyad-enclosure"}
ARRAY_VARIABLE = "export DYAD_ARRAY=/root/ledger-01"
EDITOR_SCRIPT = """#!/bin/sh
sed -i 's/^cache_size.*/cache_size = "64MiB"/; s/^cores.*/cores = 1/' "$1"
"""
LOAD_JOB = "[load]\nfilename=load\nrw=randrw\nrate_iops=20\ntime_based\nruntime=2h\n"
INVENTORY = '[[array]]\nname = "ledger-01"\nprofile = "ledger-01/profile.toml"\n'
# Each login takes seconds on an emulated CPU. It is only for steps that reboot no guest.
SHARED_SSH_CONFIGURATION = "ControlMaster auto\nControlPath ~/.ssh/%C\nControlPersist yes\n"
HOST_DISKS = "/dev/nvme?n1 /dev/disk/by-id/dm-uuid-mpath-*"


class Site:
    def __init__(self, base_root, package, directory, previous_package):
        self.package = package
        self.first_package = previous_package or package
        self.directory = directory
        self.workstation = Workstation(base_root, directory)
        self.home = self.workstation.root / "root"
        # The step from the previous package does not concern a host's machine.
        names = UNITS if previous_package else ADDRESS_SUFFIXES
        self.guests = {name: Guest(name, self.workstation) for name in names}
        self.load = None

    def run_script(self, script, **options):
        return self.workstation.run_script(f"{ARRAY_VARIABLE}; set -x\n{script}", **options)

    def run_code_block(self, page, heading, index=0):
        self.run_script(read_code_blocks(page, heading)[index])

    def install_package(self, name):
        self.guests[name].wait_for_boot()
        self.run_script(f"ssh {name} rm -f '*.deb'; scp dyad_*.deb {name}:")
        self.guests[name].run_script("apt install --yes ./dyad_*.deb")

    def install_package_everywhere(self):
        self.run_script("apt install --yes ./dyad_*.deb")
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.install_package, self.guests))

    def get_status(self):
        return json.loads(self.run_script("dyad status --json", check=False).stdout)

    def list_controller_values(self, key):
        return [controller.get(key) for controller in self.get_status()["controllers"]]

    def wait_until_redundant(self):
        def is_redundant():
            time.sleep(1)  # Polling is expensive for an emulated CPU.
            status = self.get_status()
            return status["state"] == "redundant" and status["balanced"]

        wait_until(is_redundant, "a redundant, balanced array", timeout=180)

    def wait_for_host_paths(self):
        if "db1" not in self.guests:
            return
        script = """
            sleep 1
            cat /sys/class/nvme/*/state | grep -c live
            multipathd show paths | grep -c 'active *ready'
        """
        wait_until(
            lambda: self.guests["db1"].run_script(script, check=False).stdout == "4\n4\n",
            "db1 to have 4 NVMe paths and 4 iSCSI paths",
            timeout=180,
        )

    @contextmanager
    def expect_reboot(self, *names):
        boot_ids = {name: self.guests[name].wait_for_boot() for name in names}
        yield
        for name, boot_id in boot_ids.items():
            self.guests[name].wait_for_boot(boot_id)

    def reboot_guests(self, *names):
        with self.expect_reboot(*names):
            for name in names:
                self.guests[name].run_script("reboot", check=False)

    def save_journals(self):
        for name, guest in self.guests.items():
            result = guest.run_script("journalctl --output=short-monotonic", check=False)
            (self.directory / f"{name}.journal").write_text(result.stdout)

    def verify_data(self):
        self.run_script("""
            printf '[read]\\nfilename=load\\nrw=read\\nbs=64k\\n' >read.fio
            dyad-host read.fio --io-timeout 2s --history read.history
            dyad check load.history read.history
        """)
        if "db1" not in self.guests:
            return
        self.wait_for_host_paths()
        self.guests["db1"].run_script(
            f"for disk in {HOST_DISKS}; do dd if=$disk bs=4k count=64 iflag=direct | cmp data; done"
        )


def install_array(site):
    shutil.copy(site.first_package, site.home)
    site.install_package_everywhere()
    site.run_script("install /dev/stdin /usr/local/bin/editor", input=EDITOR_SCRIPT)
    site.run_code_block("install", "Initialize the array")


def connect_host(site):
    site.run_code_block("install", "Connect a host", 0)
    site.run_script("""
        dyad volume create archive --size 1GiB
        dyad host add db1-iscsi --iqn "$(ssh db1 sed -n s/^InitiatorName=//p '/etc/iscsi/*.iscsi')"
        dyad host map db1-iscsi archive
        for host in db1-iscsi db1-iscsi db1; do dyad host connect $host | ssh root@db1 sh; done
    """)
    site.wait_for_host_paths()
    site.guests["db1"].run_script(f"""
        udevadm settle
        head -c 256k /dev/urandom >data
        for disk in {HOST_DISKS}; do dd if=data of=$disk bs=4k oflag=direct conv=nocreat; done
    """)


def check_process_attributes(site):
    for name, unit in UNITS.items():
        site.guests[name].run_script(f"""
            set -x
            process_ids=$(cat /sys/fs/cgroup/system.slice/{unit}.service/cgroup.procs)
            for process_id in $process_ids; do
              test "$(ps -o user= $process_id)" = dyad
              grep -E '^CapBnd:\\s+0+$' /proc/$process_id/status
              grep -E '^Max open files +65536' /proc/$process_id/limits
              grep -x -- -900 /proc/$process_id/oom_score_adj
            done
            ps -L -o class= $process_ids | grep RR
            for process_id in $process_ids; do ls -l /proc/$process_id/fd; done | grep -c io_uring
        """)


def start_load(site):
    site.run_script("dyad volume create load --size 4MiB")
    (site.home / "load.fio").write_text(LOAD_JOB)
    flags = "--io-timeout 2s --history load.history --ready-file load.ready"
    site.load = site.workstation.start_script(f"{ARRAY_VARIABLE}; exec dyad-host load.fio {flags}")
    wait_until((site.home / "load.ready").exists, "the load to begin I/O")


def kill_services(site):
    boot_id = site.list_controller_values("boot_id")[0]
    site.guests["a"].run_script("systemctl kill --signal=KILL dyad-controller")
    wait_until(
        lambda: site.list_controller_values("boot_id")[0] not in (boot_id, None), "a to restart"
    )
    site.wait_until_redundant()
    site.guests["enclosure"].run_script("systemctl kill --signal=KILL dyad-enclosure")


def reset_controller_machine(site):
    with site.expect_reboot("a"):
        site.guests["a"].run_script("echo b >/proc/sysrq-trigger", check=False)


def service_controller(site):
    with site.expect_reboot("b"):
        # ssh exits with 255 if the reboot closes its connection first.
        script = read_code_blocks("runbooks", "Reboot or service a controller")[0]
        assert site.run_script(script, check=False).returncode in (0, 255)
    site.run_code_block("runbooks", "Reboot or service a controller", 1)


def rotate_credentials(site):
    for heading in ("Tokens", "Certificate", "Array secret"):
        site.run_code_block("access", heading, index=-1)  # An import needs a CA's certificate.
    site.run_script("""
        ssh enclosure dyad node reset-token --output new.token
        scp enclosure:new.token ledger-01/token
        dyad audit | grep reset-token
    """)


def replace_controller(site):
    site.run_script("dyad controller drain b")
    site.guests["b"].power_off()
    site.guests["b"] = Guest("b", site.workstation)
    site.install_package("b")
    site.run_code_block("runbooks", "Replace a controller")


def raise_failure_timeout(site):
    """A stall of an emulated CPU must not restart a controller during the package upgrade."""
    for name in "ab":
        site.guests[name].run_script("""
            sed -i 's/^failure_timeout.*/failure_timeout = "5s"/' /etc/dyad/controller.toml
            systemctl restart dyad-controller
        """)
        site.wait_until_redundant()


def upgrade_package(site):
    def list_process_ids():
        return [site.guests[name].run_script("pgrep --euid dyad").stdout for name in UNITS]

    tree = site.directory / "new-package"
    run_program("dpkg-deb", "--raw-extract", site.package, tree)
    shutil.copyfile(pack_full_image(site.directory), tree / "usr/lib/dyad/firmware/current.img")
    run_program("sed", "-i", f"s/^Version:.*/Version: {NEW_VERSION}/", tree / "DEBIAN/control")
    (site.home / site.package.name).unlink()
    run_program("dpkg-deb", "-Zzstd", "-z1", "--build", tree, site.home)
    process_ids = list_process_ids()
    site.install_package_everywhere()
    assert "is running" in site.guests["a"].run_script("dpkg --remove dyad", check=False).stderr
    assert list_process_ids() == process_ids


def check_components(site, version):
    status = site.get_status()
    assert [entry["version"] for entry in status["components"]] == [version] * 7, status
    assert status["upgrade"]["outdated_nodes"] == []


def upgrade_firmware(site):
    site.wait_for_host_paths()
    site.run_code_block("runbooks", "Upgrade the firmware")
    assert site.list_controller_values("firmware") == [NEW_VERSION] * 2
    check_components(site, NEW_VERSION)


def leave_previous_package(site):
    (site.home / site.first_package.name).unlink()
    shutil.copy(site.package, site.home)
    (site.home / ".ssh/config").write_text(SHARED_SSH_CONFIGURATION)
    (site.home / "fleet.toml").write_text(INVENTORY)
    script = read_code_blocks("install", "Leaving release 1.3.0")[0]
    # An emulated CPU cannot meet the default limits.
    flags = "--soak=0s --max-pause=30s --ignore-load --array-timeout=30m"
    site.run_script(f"{script.rstrip()} {flags}", timeout=1800)
    check_components(site, run_program("dpkg-deb", "-f", site.package, "Version").stdout.strip())
    site.guests["a"].run_script("""
        root=/proc/$(systemctl show --property=MainPID --value dyad-portals)/root
        test "$(ls $root/etc/dyad $root/var/lib/dyad | xargs -n 1 basename | xargs)" = \
          "dyad: trusted-key-1.pub dyad: firmware"
    """)


def roll_firmware_back(site):
    site.wait_for_host_paths()
    site.run_script("dyad upgrade rollback --wait")
    check_components(site, site.get_status()["upgrade"]["source"]["version"])


def run_monitoring_commands(site):
    site.run_script("""
        dyad status; dyad iostat --count 1; dyad host paths; dyad support-bundle bundle.json
        dyad events | grep takeover
    """)


def reboot_with_dirty_caches(site):
    assert site.get_status()["dirty_bytes"] > 0
    # Without the enclosure, neither controller can destage or record its partner's exit.
    site.guests["enclosure"].run_script("systemctl stop dyad-enclosure")
    site.reboot_guests(*UNITS)


def stop_load(site):
    assert site.load.poll() is None
    site.load.terminate()
    assert site.load.wait() == 0
    site.verify_data()


def reboot_host(site):
    site.guests["db1"].run_script("""
        systemctl show --property=Wants nvmf-autoconnect | grep network-online
        echo [] >/etc/nvme/config.json
    """)
    site.reboot_guests("db1")
    site.verify_data()
    script = "systemctl is-active dyad-nvme-monitor; cat /sys/class/nvme/*/nvme*/queue/io_timeout"
    assert site.guests["db1"].run_script(script).stdout.split() == ["active", *["252"] * 4]


def shut_down_and_start(site):
    assert "--force" in site.run_script("dyad shutdown", check=False).stderr
    site.run_script("dyad shutdown --force")
    script = "for name in a b; do ssh $name systemctl is-active dyad-controller || true; done"
    wait_until(lambda: site.run_script(script).stdout == "inactive\n" * 2, "both services to stop")
    site.run_script("for name in a b; do ssh $name rm /var/lib/dyad/cache/cache; done")
    site.reboot_guests(*UNITS)
    site.wait_until_redundant()
    site.verify_data()


def check_logs_and_file_modes(site):
    secrets = [(site.home / "ledger-01" / name).read_text().strip() for name in ("secret", "token")]
    for name in UNITS:
        guest = site.guests[name]
        log = guest.run_script("journalctl; ps -e -ww -o args").stdout
        assert not any(secret in log for secret in secrets)
        script = "find /etc/dyad/secret /srv /var/lib/dyad -type f -perm /o=rw"
        assert guest.run_script(script).stdout == ""
        assert "dyad" not in guest.run_script("systemctl --failed").stdout


STEPS = [
    *(install_array, connect_host, check_process_attributes, start_load, kill_services),
    *(reset_controller_machine, service_controller, rotate_credentials, replace_controller),
    *(raise_failure_timeout, upgrade_package, upgrade_firmware, run_monitoring_commands),
    *(reboot_with_dirty_caches, stop_load, reboot_host, shut_down_and_start),
    *(check_process_attributes, check_logs_and_file_modes),
]

STEPS_FROM_PREVIOUS_PACKAGE = [
    *(install_array, raise_failure_timeout, start_load, leave_previous_package),
    *(upgrade_package, upgrade_firmware, check_process_attributes, roll_firmware_back, stop_load),
    check_logs_and_file_modes,
]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_directory", type=Path, help="the result of tests/package/build-root")
    parser.add_argument("package_file", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory, for disks and logs")
    parser.add_argument("--previous-package", type=Path, help="start with this one, of 1.3.0")
    arguments = parser.parse_args()
    if os.getpid() != 1 or len(json.loads(run_program("ip", "-json", "link").stdout)) != 1:
        parser.error("run this under: unshare --net --pid --fork --kill-child --mount-proc")
    arguments.output_directory.mkdir()
    create_network()
    site = Site(*(path and path.resolve() for path in vars(arguments).values()))
    for step in STEPS_FROM_PREVIOUS_PACKAGE if arguments.previous_package else STEPS:
        start_time = time.monotonic()
        try:
            step(site)
            site.wait_until_redundant()
        except AssertionError:
            site.save_journals()
            raise
        print(f"{step.__name__}: passed in {time.monotonic() - start_time:.0f} s", flush=True)


if __name__ == "__main__":
    main()
