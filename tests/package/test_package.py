"""The Debian package, and arrays that `dyad init` installs from it on three test machines."""

import json
import os
import shutil
import signal
import socket
from contextlib import ExitStack
from ipaddress import IPv4Address
from pathlib import Path

import pytest

from firmware_images import NEW_VERSION, make_outdated_image, pack_full_image, read_manifest
from lab_harness import (
    BUILD_DIRECTORY,
    CURRENT_IMAGE,
    DYAD,
    PREVIOUS_IMAGE,
    SOURCE_DIRECTORY,
    Lab,
    format_flags,
    run_program,
    wait_until,
)
from manual_harness import read_code_blocks
from package.machine import CONTROLLER_UNIT, ENCLOSURE_UNIT, Machine, MachineUnavailableError
from upgrade_harness import wait_for_components

HOST_NQN = "nqn.2025-01.com.example:db1"
HOST_FLAG = f"--host-nqn={HOST_NQN}"
NODE_NAMES = ["enclosure", "a", "b"]


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    script = SOURCE_DIRECTORY / "packaging/build-package"
    directory = tmp_path_factory.mktemp("package")
    return run_program(script, BUILD_DIRECTORY, directory, "--depends=libc6").stdout.strip()


@pytest.fixture
def create_machine(tmp_path, package):
    machines = []

    def add_machine(**options):
        try:
            machines.append(Machine(tmp_path / f"machine{len(machines)}", **options))
        except MachineUnavailableError as error:
            pytest.skip(f"cannot create a test machine: {error}")
        machines[-1].install_package(package)
        return machines[-1]

    yield add_machine
    for machine in machines:
        machine.destroy()


def find_free_addresses(address_count):
    """The IP address is this process's own: outgoing connections and labs use 127.0.0.1."""
    address = str(IPv4Address("127.64.0.0") + os.getpid())  # A process ID has at most 22 bits.
    with ExitStack() as stack:
        servers = [socket.create_server((address, 0)) for _ in range(address_count)]
        return ["{}:{}".format(*stack.enter_context(server).getsockname()) for server in servers]


class InstalledArray(Lab):
    """Three machines and the administrator's directory. Lab faults do not apply."""

    def __init__(self, directory, machines):
        super().__init__(directory)
        directory.mkdir()
        self.machines = machines
        self.controllers = [machines["a"], machines["b"]]
        self.file = directory / "array.toml"
        self.addresses = find_free_addresses(9)
        self.write_array_file()

    def write_array_file(self, manual_nodes=()):
        def format_shell(name):
            return json.dumps([] if name in manual_nodes else self.machines[name].remote_shell)

        addresses = iter(self.addresses)
        text = f"""
            name = "ledger-01"
            cache_size = "32MiB"
            cores = 1
            [enclosure]
            remote_shell = {format_shell("enclosure")}
            address = "{next(addresses)}"
            drive_directory = "/srv/drives"
            drive_size = "1GiB"
        """
        for slot in "ab":
            text += f"""
                [controller.{slot}]
                remote_shell = {format_shell(slot)}
                management_address = "{next(addresses)}"
                mirror_address = "{next(addresses)}"
                image_address = "{next(addresses)}"
                nvme_portals = ["{next(addresses)}"]
                cache_directory = "/srv/cache"
            """
        self.file.write_text(text, encoding="utf-8-sig", newline="\r\n")

    def initialize(self):
        run_program(DYAD, "init", self.file, "--timeout=60s")
        self.run_command("volume", "create", "ledger", "--size=8MiB")
        self.run_command("host", "add", "db1", "--nqn", HOST_NQN)
        self.run_command("host", "map", "db1", "ledger")

    def boot_controllers(self):
        for machine in self.controllers:
            machine.simulate_reboot()
            machine.run_program("systemctl", "start", CONTROLLER_UNIT)

    def cycle_power(self):
        for machine in self.machines.values():
            machine.cut_power()
        self.machines["enclosure"].run_program("systemctl", "start", ENCLOSURE_UNIT)
        self.boot_controllers()

    def get_boot_ids(self):
        return [controller["boot_id"] for controller in self.get_status()["controllers"]]

    def verify_data(self, history):
        run_program(DYAD, "check", history, self.run_job("verify", "rw=read bs=128k", HOST_FLAG))


@pytest.fixture
def array(tmp_path, create_machine):
    return InstalledArray(tmp_path / "ledger-01", {name: create_machine() for name in NODE_NAMES})


def get_error(result):
    assert result.returncode != 0
    return result.stderr


def test_package_works_without_the_checkout(create_machine):
    # The machine has its own /var/tmp, so other labs cannot see its claim of a port block.
    machine = create_machine(has_own_network=True)
    lab_flags = ["--volumes=4", "--volume-size=8MiB", "--cache-size=32MiB", "--link-faults"]
    lab_flags += format_flags(Lab.default_options)
    machine.run_program("dyad", "lab", "up", "/srv/lab", *lab_flags)
    try:
        for job, fault in [("prefill", "replace"), ("read-back", "kill")]:
            job_path = f"/usr/share/dyad/examples/{job}.fio"
            machine.run_program("dyad-host", "--array=/srv/lab", job_path, f"--history=/srv/{job}")
            machine.run_program("dyad", "lab", "fault", "/srv/lab", fault, "a")
        machine.run_program("dyad", "check", "/srv/prefill", "/srv/read-back")
    finally:
        machine.run_program("dyad", "lab", "down", "/srv/lab", "--remove")

    manual = machine.run_program("man", "--warnings", "dyad")
    assert "--accept-data-loss" in manual.stdout and not manual.stderr
    script = """. /usr/share/bash-completion/completions/dyad
        COMP_WORDS=(dyad --array x volume rec) COMP_CWORD=4
        _dyad_complete_word dyad rec volume; echo "${COMPREPLY[@]}" """
    assert machine.run_program("bash", "-c", script).stdout == "recover\n"
    verification = machine.run_program("systemd-analyze", "verify", CONTROLLER_UNIT, ENCLOSURE_UNIT)
    assert "dyad" not in verification.stderr


def test_package_upgrade_starts_the_portal_service_beside_a_running_controller(create_machine):
    machine = create_machine()
    machine.run_program("mkdir", "-p", "/run/systemd/system")
    for state, expected_output in [("inactive", ""), ("active", "dyad-portals.service\n")]:
        systemctl = f"#!/bin/sh\ncase $1 in is-active) echo {state};; start) echo $2;; esac\n"
        machine.run_program("tee", "/usr/local/bin/systemctl", input=systemctl)
        result = machine.run_program("/var/lib/dpkg/info/dyad.postinst", "configure")
        assert result.stdout == expected_output


def test_package_upgrade_succeeds_with_a_masked_portal_service(create_machine):
    machine = create_machine()
    machine.run_program("mkdir", "-p", "/run/systemd/system")
    systemctl = "#!/bin/sh\ncase $1 in is-active) echo active;; start) echo masked; exit 1;; esac\n"
    machine.run_program("tee", "/usr/local/bin/systemctl", input=systemctl)
    assert machine.run_program("/var/lib/dpkg/info/dyad.postinst", "configure").stdout == "masked\n"


def test_initialization_never_overwrites_data_and_can_be_repeated(array):
    data_path = array.machines["enclosure"].get_path("/srv/drives/drive-00.img")
    data_path.parent.mkdir()
    data_path.write_text("ledger")
    assert "holds data" in get_error(run_program(DYAD, "init", array.file, check=False))
    assert data_path.read_text() == "ledger"

    data_path.unlink()
    array.write_array_file(manual_nodes=["b"])
    error = get_error(run_program(DYAD, "init", array.file, "--timeout=0s", check=False))
    assert "dyad node install b.bundle" in error
    install_command = ["dyad", "node", "install", array.directory / "b.bundle"]
    assert "already controller a" in get_error(
        array.machines["a"].run_program(*install_command, check=False)
    )
    enclosure = array.machines["enclosure"]
    enclosure.run_program("sh", "-ec", "mv /srv/drives /srv/unmounted; mkdir /srv/drives")
    assert "mount its file system" in get_error(
        run_program(DYAD, "init", array.file, "--timeout=0s", check=False)
    )
    enclosure.run_program("sh", "-ec", "rmdir /srv/drives; mv /srv/unmounted /srv/drives")
    array.machines["b"].run_program(*install_command)
    config_path = array.machines["b"].get_path("/etc/dyad/controller.toml")
    config_path.write_text(config_path.read_text().replace('"2s"', '"3s"'))
    array.machines["b"].run_program(*install_command)
    assert 'failure_timeout = "3s"' in config_path.read_text()
    array.initialize()
    assert {path.name: path.stat().st_mode & 0o077 != 0 for path in array.directory.iterdir()} == {
        "array.toml": True,
        "profile.toml": True,
        "certificate.pem": True,
        "secret": False,
        "token": False,
    }

    assert "already initialized" in get_error(run_program(DYAD, "init", array.file, check=False))
    second_array = InstalledArray(array.directory.with_name("second"), array.machines)
    assert "another array" in get_error(run_program(DYAD, "init", second_array.file, check=False))
    assert array.get_status()["volumes"][0]["name"] == "ledger"


def test_initialization_refuses_a_tmpfs(array):
    for key, name in [("drive_directory", "drives"), ("cache_directory", "cache")]:
        array.file.write_text(array.file.read_text().replace(f"/srv/{name}", f"/run/new/{name}"))
        error = get_error(run_program(DYAD, "init", array.file, check=False))
        assert f"{key}=/run/new/{name} is on a tmpfs" in error
        array.write_array_file()
    array.initialize()


def test_initialization_refuses_drives_without_usable_capacity(array):
    array.file.write_text(array.file.read_text().replace('"32MiB"', '"8GiB"'))
    assert "no usable capacity" in get_error(run_program(DYAD, "init", array.file, check=False))
    assert list(array.directory.iterdir()) == [array.file]


def test_initialization_refuses_firmware_that_cannot_read_the_level(array, package, tmp_path):
    machine = array.machines["a"]
    image = make_outdated_image(tmp_path, max_format_level=2)
    shutil.copyfile(image, machine.get_path("/usr/lib/dyad/firmware/current.img"))
    error = get_error(run_program(DYAD, "init", array.file, "--timeout=0s", check=False))
    assert "cannot read the new array's format level 4" in error
    assert not machine.get_path("/etc/dyad/secret").exists()

    machine.install_package(package)
    array.initialize()


def test_hosts_run_through_a_package_upgrade_a_secret_rotation_and_a_replacement(
    array, package, create_machine
):
    array.initialize()
    boot_ids = array.get_boot_ids()
    secrets = [(array.directory / "secret").read_text()]
    with array.run_load("load", "rw=randrw rate_iops=200", HOST_FLAG) as history:
        for name, unit in [("enclosure", ENCLOSURE_UNIT), ("a", CONTROLLER_UNIT)]:
            machine = array.machines[name]
            process_directory = Path(f"/proc/{machine.get_process_id(unit)}")
            machine.install_package(package)
            assert "is running" in get_error(
                machine.run_program("dpkg", "--no-triggers", "--remove", "dyad", check=False)
            )
            assert (process_directory / "exe").readlink().name.endswith("(deleted)")
            assert process_directory.stat().st_uid != 0
            assert machine.get_path(
                f"/etc/systemd/system/multi-user.target.wants/{unit}"
            ).is_symlink()

        run_program(DYAD, "secret", "rotate", array.file)
        secrets.append((array.directory / "secret").read_text())
        assert secrets[0] != secrets[1]
        assert array.get_boot_ids() == boot_ids

        assert "is online" in get_error(run_program(DYAD, "enroll", array.file, "b", check=False))
        retired_machine = array.machines["b"]
        retired_machine.cut_power()
        array.machines["b"] = create_machine()
        array.write_array_file()
        array.wait_for_status(lambda status: not status["controllers"][1]["online"], "b to fail")
        certificate_path = array.directory / "certificate.pem"
        certificate = certificate_path.read_text()
        options = ["-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=other"]
        run_program("openssl", "req", *options, "-keyout", "/dev/null", "-out", certificate_path)
        result = run_program(DYAD, "enroll", array.file, "a", "--timeout=1s", check=False)
        certificate_path.write_text(certificate)
        assert "its certificate" in get_error(result)
        assert not (array.directory / "a.enrollment").exists()
        assert "is redundant" in run_program(DYAD, "enroll", array.file, "b").stdout
        array.wait_for_writes(50)
    array.verify_data(history)

    reset_command = ["dyad", "node", "reset-token", "--output=/srv/token"]
    error = get_error(retired_machine.run_program(*reset_command, check=False))
    assert "different array secret" in error
    secrets.append((array.directory / "secret").read_text())
    for machine in array.machines.values():
        assert machine.get_path("/etc/dyad/secret").read_text() == secrets[2]
        assert not machine.run_program(
            "find", "/etc/dyad/secret", "/srv", "-type", "f", "-perm", "/o=rw"
        ).stdout
        for path in machine.get_path("/var/log").glob("dyad-*.log"):
            assert not any(secret in path.read_text() for secret in secrets)


def install_previous_programs(array, package, directory):
    """Leaves the array as release 1.3.0 installs it, except for the `dyad` command."""
    tree = directory / "previous-package"
    run_program("dpkg-deb", "--raw-extract", package, tree)
    for name in ("dyad-enclosure", "dyad-supervisor"):
        shutil.copy(BUILD_DIRECTORY / "previous/bin" / name, tree / "usr/lib/dyad/bin")
    run_program("sed", "-i", "s/^Version:.*/Version: 1.3.0/", tree / "DEBIAN/control")
    run_program("dpkg-deb", "-Znone", "--build", tree, directory / "previous.deb")
    array.run_command("upgrade", "start", PREVIOUS_IMAGE, "--wait")
    array.machines["enclosure"].run_program(
        "sed", "-i", "/^firmware_directory/d; /^trusted_key_files/d", "/etc/dyad/enclosure.toml"
    )
    for name, machine in array.machines.items():
        machine.install_package(directory / "previous.deb")
        unit = ENCLOSURE_UNIT if name == "enclosure" else CONTROLLER_UNIT
        machine.run_program("systemctl", "restart", unit)
        array.wait_for_state("redundant")


def kill_command_at(array, node_name, remote_text, *arguments):
    """Runs `dyad ARGUMENTS`, which is killed in place of its remote command with remote_text."""
    machine = array.machines[node_name]
    shell = machine.remote_shell
    script = f'case "$*" in *"{remote_text}"*) kill -KILL $PPID;; *) exec "$@";; esac'
    machine.remote_shell = ["sh", "-c", script, "sh", *shell]
    array.write_array_file()
    result = array.run_command(*arguments, check=False)
    machine.remote_shell = shell
    array.write_array_file()
    assert result.returncode == -signal.SIGKILL, result.stderr


def kill_package_step_during_a_drain(array, package):
    command = ["upgrade", "package", package, array.file]
    kill_command_at(array, "a", "restart dyad-controller", *command)
    assert array.get_status()["controllers"][0]["drained"]


@pytest.mark.parametrize("is_firmware_upgraded", [False, True])
def test_fleet_upgrade_runs_the_package_step_once(array, package, tmp_path, is_firmware_upgraded):
    def upgrade_fleet(image, *flags):
        flags = [*flags, "--inventory", inventory, "--soak=0s", "--report", tmp_path / "report"]
        return run_program(DYAD, "fleet", "upgrade", image, "--package", package, *flags)

    inventory = tmp_path / "fleet.toml"
    inventory.write_text('[[array]]\nname = "ledger-01"\nprofile = "ledger-01/profile.toml"\n')
    array.initialize()
    install_previous_programs(array, package, tmp_path)
    if is_firmware_upgraded:
        array.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        assert array.get_status()["upgrade"]["outdated_nodes"] == ["a", "b", "enclosure"]
    array.write_array_file(manual_nodes=["b"])
    assert "node b has no remote_shell" in upgrade_fleet(CURRENT_IMAGE, "--dry-run").stdout
    machine_b, array.machines["b"] = array.machines["b"], array.machines["a"]
    array.write_array_file()
    assert "machine of another node" in upgrade_fleet(CURRENT_IMAGE, "--dry-run").stdout
    array.machines["b"] = machine_b
    array.write_array_file()

    with array.run_load("load", "rw=randrw bs=4k rate_iops=100", HOST_FLAG) as history:
        kill_package_step_during_a_drain(array, package)
        upgrade_fleet(CURRENT_IMAGE)
        wait_for_components(array, read_manifest(CURRENT_IMAGE)["version"])
        assert "installing" not in upgrade_fleet(pack_full_image(tmp_path)).stderr
        wait_for_components(array, NEW_VERSION)
    array.verify_data(history)


def test_machine_of_another_array_receives_no_secret(array):
    array.initialize()
    array.machines["b"].get_path("/etc/dyad/secret").write_text("secret-of-another-array")
    error = get_error(run_program(DYAD, "secret", "rotate", array.file, check=False))
    assert "node b belongs to another array" in error
    for machine in array.machines.values():
        assert not machine.get_path("/etc/dyad/secret.next").exists()

    # Controller b still runs, on connections that proved the old secret.
    run_program(DYAD, "secret", "rotate", array.file, "--skip=b")
    status = array.wait_for_status(
        lambda status: status["state"] == "solo" and not status["controllers"][1]["online"],
        "b to lose its links",
    )
    assert not status["mirror_connected"]


def test_failed_rotation_neither_prevents_a_boot_nor_admits_a_skipped_controller(array):
    array.initialize()
    enclosure, skipped_machine = array.machines["enclosure"], array.machines["b"]
    enclosure.run_program("sh", "-ec", "chmod 600 /etc/dyad/secret; chown dyad /etc/dyad/secret")
    skipped_machine.run_program("systemctl", "stop", CONTROLLER_UNIT)
    # The files of a rotation that failed after its staging. The enclosure cannot read its own.
    staged_secret = "secret-of-an-unfinished-rotation"
    staged_path = array.directory / "secret.next"
    for path in (staged_path, enclosure.get_path("/etc/dyad/secret.next")):
        path.touch(0o600)
        path.write_text(staged_secret)
    skipped_machine.run_program("dyad", "node", "stage-secret", staged_path)
    for verb in ("stop", "start"):
        enclosure.run_program("systemctl", verb, ENCLOSURE_UNIT)
    array.wait_for_state("solo")

    run_program(DYAD, "secret", "rotate", array.file, "--skip=b")
    secret = (array.directory / "secret").read_text()
    assert secret != staged_secret
    skipped_machine.get_path("/etc/dyad/secret").write_text(secret)
    skipped_machine.run_program("systemctl", "start", CONTROLLER_UNIT)
    array.wait_until_balanced()
    run_program(DYAD, "secret", "rotate", array.file)


@pytest.mark.duration(seconds=20)
@pytest.mark.parametrize("step", ["stage-secret", "commit-secret"])
def test_rotation_survives_a_power_loss_before_each_step(array, step):
    array.initialize()
    history = array.run_job("write", "rw=write bs=64k size=1m", HOST_FLAG)
    for node_name in reversed(NODE_NAMES):
        kill_command_at(array, node_name, step, "secret", "rotate", array.file)
        array.cycle_power()
        array.wait_until_balanced()
        array.verify_data(history)

    run_program(DYAD, "secret", "rotate", array.file)
    secret = (array.directory / "secret").read_text()
    for machine in array.machines.values():
        assert [path.read_text() for path in machine.get_path("/etc/dyad").glob("secret*")] == [
            secret
        ]
    array.cycle_power()
    array.wait_until_balanced()
    array.verify_data(history)


@pytest.mark.parametrize("is_rotation_interrupted", [False, True])
def test_runbook_replaces_both_controllers(array, create_machine, is_rotation_interrupted):
    array.initialize()
    history = array.run_job("write", "rw=randwrite bs=4k size=1m iodepth=8", HOST_FLAG)
    if (
        is_rotation_interrupted
    ):  # Only the new secret decrypts the keys, and only b has committed it.
        kill_command_at(array, "a", "commit-secret", "secret", "rotate", array.file)
    for machine in array.controllers:
        machine.cut_power()
    array.machines |= {slot: create_machine() for slot in "ab"}
    array.write_array_file()

    (script,) = read_code_blocks("runbooks", "Replace both controllers")
    result = array.run_script(script, cwd=array.directory.parent)

    assert "Array ledger-01 is redundant" in result.stdout
    array.verify_data(history)


def test_repeated_enrollment_rotates_the_secret_after_a_timeout(array):
    array.initialize()
    secret = (array.directory / "secret").read_text()
    array.machines["b"].run_program("systemctl", "stop", CONTROLLER_UNIT)
    array.wait_for_status(lambda status: not status["controllers"][1]["online"], "b to stop")
    array.write_array_file(manual_nodes=["b"])
    enroll_command = [DYAD, "enroll", array.file, "b"]
    assert "timed out" in get_error(run_program(*enroll_command, "--timeout=0s", check=False))
    array.machines["b"].run_program("dyad", "node", "install", array.directory / "b.bundle")
    array.wait_until_balanced()

    assert "still has the array secret" in array.run_command("status").stdout

    array.write_array_file()
    run_program(*enroll_command)
    assert "array secret" not in array.run_command("status").stdout
    assert (array.directory / "secret").read_text() != secret


def test_firmware_is_reinstalled_beside_a_spare_that_cannot_read_the_format_level(array, tmp_path):
    image_path = "/usr/lib/dyad/firmware/outdated.img"
    image = make_outdated_image(tmp_path, max_format_level=2)
    shutil.copyfile(image, array.machines["b"].get_path(image_path))
    array.initialize()
    array.run_command("shutdown")
    script = f"""systemctl stop {CONTROLLER_UNIT}
        rm -r /var/lib/dyad/firmware/*
        setpriv --reuid dyad --regid dyad --clear-groups dyad-supervisor \\
            --config /etc/dyad/controller.toml --install {image_path}
        systemctl start {CONTROLLER_UNIT}"""
    array.machines["a"].run_program("systemctl", "stop", CONTROLLER_UNIT)
    array.machines["b"].run_program("sh", "-ec", script)
    wait_until(
        lambda: "cannot read format level 4" in array.run_command("status", check=False).stdout,
        "the spare's status",
    )
    array.machines["a"].run_program("rm", "-r", "/var/lib/dyad/firmware")
    run_program(DYAD, "enroll", array.file, "a", "--timeout=60s")
    array.wait_until_balanced()


def test_erased_controllers_hold_nothing_and_can_be_enrolled_one_at_a_time(array):
    array.initialize()
    history = array.run_job("write", "rw=write bs=64k", HOST_FLAG)
    erase_command = ["dyad", "node", "erase", "--force"]
    for machine in array.machines.values():
        assert "is running" in get_error(machine.run_program(*erase_command, check=False))
    array.run_command("shutdown", "--force")
    for machine in array.controllers:
        machine.run_program("systemctl", "stop", CONTROLLER_UNIT)
        assert "/srv/cache" in get_error(machine.run_program(*erase_command[:-1], check=False))
        machine.run_program(*erase_command)
        directories = ["/etc/dyad", "/var/lib/dyad", "/srv"]
        assert not machine.run_program("find", *directories, "-type", "f").stdout
        assert not machine.run_program("find", "/run", "-type", "f", "-size", "+4k").stdout

    secret_path = array.directory / "secret"
    secret = secret_path.read_text()
    secret_path.write_text("secret-from-an-old-backup")
    error = get_error(run_program(DYAD, "enroll", array.file, "a", check=False))
    assert "replace 'secret' beside the array file" in error
    secret_path.write_text(secret)

    result = run_program(DYAD, "enroll", array.file, "a", "--timeout=60s")
    assert "is solo" in result.stdout and "still has the array secret" in result.stderr
    array.verify_data(history)
    assert "is redundant" in run_program(DYAD, "enroll", array.file, "b", "--timeout=60s").stdout
    assert secret_path.read_text() != secret


def test_declared_batteries_survive_reboots_and_their_failure_is_reported(array):
    setting = 'cache_directory = "/srv/cache"'
    array.file.write_text(
        array.file.read_text().replace(setting, f"{setting}\ncache_battery_backed = true")
    )
    array.initialize()
    histories = []
    for verb in ("stop", "kill"):
        histories.append(array.run_job(verb, "rw=write bs=64k", HOST_FLAG))
        # Without the enclosure, neither controller can destage or record its partner's exit.
        array.machines["enclosure"].run_program("systemctl", "stop", ENCLOSURE_UNIT)
        for machine in array.controllers:
            machine.run_program("systemctl", verb, CONTROLLER_UNIT)
        array.machines["enclosure"].run_program("systemctl", "start", ENCLOSURE_UNIT)
        array.boot_controllers()
        array.wait_until_balanced()
        histories.append(array.run_job(f"read-{verb}", "rw=read bs=128k", HOST_FLAG))
    run_program(DYAD, "check", *histories)

    array.cycle_power()
    array.wait_for_status(
        lambda status: all(entry.get("serving") for entry in status["controllers"]), "both to boot"
    )
    assert array.get_status()["state"] == "offline"
    array.run_command("volume", "recover", "ledger", "--accept-data-loss")
    array.wait_until_balanced()


def test_default_installation_loses_nothing_in_a_power_loss_of_all_machines(array):
    array.initialize()
    status = array.get_status()
    assert (status["format_level"], status["pool"]["tolerated_drive_failures"]) == (4, 2)
    history = array.run_job("write", "rw=randwrite bs=4k size=1m iodepth=8", HOST_FLAG)
    array.cycle_power()
    array.wait_until_balanced()
    array.verify_data(history)


def test_initialization_uses_only_blank_block_devices(array, tmp_path, request):
    def attach_device(name, sector_bytes, contents=b""):
        with (tmp_path / name).open("wb") as file:
            file.write(contents)
            file.truncate(1 << 30)
        flags = ["--find", "--show", f"--sector-size={sector_bytes}"]
        device = run_program("/sbin/losetup", *flags, tmp_path / name).stdout.strip()
        request.addfinalizer(lambda: run_program("/sbin/losetup", "--detach", device))
        # A private node gets the permissions that udev would set.
        script = f"cp -a {device} /srv/{name}; chgrp disk /srv/{name}; chmod 660 /srv/{name}"
        array.machines["enclosure"].run_program("sh", "-ec", script)

    attach_device("small-sectors", 512)
    attach_device("large-sectors", 4096)
    attach_device("used", 512, b"ledger")
    devices = 'drive_devices = ["/srv/small-sectors", "/srv/used"]'
    array.file.write_text(array.file.read_text().replace('drive_size = "1GiB"', devices))
    assert "set parity = 0" in get_error(run_program(DYAD, "init", array.file, check=False))
    assert list(array.directory.iterdir()) == [array.file]
    array.file.write_text(array.file.read_text().replace(devices, f"{devices}\nparity = 0"))
    assert "/srv/used holds data" in get_error(run_program(DYAD, "init", array.file, check=False))
    with (tmp_path / "used").open("rb") as file:
        assert file.read(8) == b"ledger\0\0"

    array.file.write_text(array.file.read_text().replace("/srv/used", "/srv/large-sectors"))
    array.initialize()
    status = array.get_status()
    assert (status["format_level"], status["pool"]["parity"]) == (4, 0)
    history = array.run_job("write", "rw=write bs=128k", HOST_FLAG)
    array.wait_until_hosts_have_left()
    array.run_command("shutdown")
    for machine in array.controllers:
        machine.run_program("systemctl", "stop", CONTROLLER_UNIT)
    array.machines["enclosure"].cut_power()
    array.machines["enclosure"].run_program("systemctl", "start", ENCLOSURE_UNIT)
    array.boot_controllers()
    array.wait_until_balanced()
    array.verify_data(history)
