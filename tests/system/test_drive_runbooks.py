"""Runs the commands of docs/drive-runbooks.md as they are written, and checks what it quotes."""

import re
from contextlib import contextmanager

import pytest

from lab_harness import DYAD, run_program, wait_until
from manual_harness import read_code_blocks, read_section

PAGE = "drive-runbooks"
OPTIONS = {"drive_size": "256MiB", "volumes": 1, "cache_size": "16MiB"}


class Operator:
    """Follows the page on a lab whose volume `ledger` is full of data."""

    def __init__(self, lab, **options):
        self.lab = lab
        self.heading = ""
        lab.create(**OPTIONS, **options)
        lab.wait_until_balanced()
        lab.run_command("volume", "delete", "vol1", "--now")
        lab.run_command("volume", "create", "ledger", "--size", "128MiB")
        self.histories = [lab.run_job("fill", "rw=write bs=128k")]
        lab.wait_until_writes_are_destaged(128 * 8)

    def get_path(self, index):
        return self.lab.get_drive_directory() / f"drive-{index:02}.img"

    def run_block(self, index=0, expected_exit_code=0):
        """Returns the output of one code block of the current section."""
        script = read_code_blocks(PAGE, self.heading)[index]
        variables = {"DRIVES": str(self.lab.get_drive_directory())}
        result = self.lab.run_script(script, variables, check=False)
        assert result.returncode == expected_exit_code, script + result.stdout + result.stderr
        return result.stdout + result.stderr

    def check_quote(self, text, output):
        assert f"`{text}`" in read_section(PAGE, self.heading)
        assert text in output

    def wait_for_quote(self, text, *arguments):
        def find_output():
            output = self.lab.run_command(*arguments, check=False).stdout
            return output if text in output else None

        self.check_quote(text, wait_until(find_output, f"'{text}' in 'dyad {arguments[0]}'"))

    def wait_for_health(self, health):
        self.lab.wait_for_status(lambda status: status["health"] == health, f"health={health}")

    def insert_copy(self, source, index):
        temporary_path = self.get_path(index).with_suffix(".new")
        run_program("cp", "--sparse=always", source, temporary_path)
        temporary_path.rename(self.get_path(index))

    @contextmanager
    def run_load(self):
        """Hosts get no error during the block, and every block is right afterwards."""
        with self.lab.run_load("load", "rw=randrw bs=4k rate_iops=200") as history:
            yield
        self.histories.append(history)
        self.verify_volume()

    def verify_volume(self):
        run_program(DYAD, "check", *self.histories, self.lab.run_job("verify", "rw=read bs=128k"))


@pytest.mark.duration(seconds=20)
@pytest.mark.parametrize(
    ("fault", "health", "io_backend"),
    [("fail", "failed", "epoll"), ("slow", "slow", "auto"), ("hang", "unresponsive", "auto")],
)
def test_faulty_drive_is_rebuilt_and_replaced(lab, fault, health, io_backend):
    operator = Operator(lab, io_backend=io_backend)
    with operator.run_load():
        operator.heading = "Replace a drive"
        operator.run_block(expected_exit_code=1)
        assert operator.get_path(7).exists()

        operator.heading = "A failed, slow or hung drive"
        lab.inject_fault(f"{fault}-drive", "7")
        wait_until(lambda: re.search(rf"^7 +{health} ", operator.run_block(), re.M), health)
        operator.check_quote("tolerates 2 drive failure(s)", operator.run_block(1))
        operator.wait_for_quote("out-of-use", "drive", "list")
        operator.wait_for_health("degraded")

        operator.heading = "Replace a drive"
        lab.inject_fault("repair-drive", "7")  # An injected fault belongs to the bay.
        operator.check_quote("Drive 7 is in use", operator.run_block())
        operator.wait_for_health("ok")


def test_two_faulty_drives_are_rebuilt_before_the_pool_grows_and_loses_its_store(lab):
    operator = Operator(lab)
    with operator.run_load():
        operator.heading = "Two faulty drives"
        lab.inject_fault("remove-drive", "7")
        lab.inject_fault("remove-drive", "12")
        operator.wait_for_quote("tolerates 0 drive failure(s)", "status")
        assert "tolerates 2" in operator.run_block()

        operator.heading = "Grow the pool"
        usable_bytes = lab.get_status()["pool"]["usable_bytes"]
        lab.expect_failure("The smallest is drive 0", "pool", "grow")
        operator.run_block()
        assert lab.get_status()["pool"]["usable_bytes"] > 4 * usable_bytes
        operator.heading = "Replace a drive"
        operator.run_block()

        operator.heading = "The enclosure's store is lost"
        store_path = lab.get_drive_directory() / "reservations.mdb"
        store_path.unlink()
        wait_until(store_path.exists, "the next commit")
        lab.inject_fault("kill", "enclosure")
        store_path.write_bytes(b"damaged")
        lab.inject_fault("restart", "enclosure")
        lab.wait_until_balanced()
        assert "0 pages repaired, 0 pages lost" in operator.run_block()


@pytest.mark.duration(seconds=25)
def test_wrong_drive_returns_early_and_late(lab):
    operator = Operator(lab)
    operator.heading = "The wrong drive was removed"
    removed_path = lab.get_drive_directory() / "removed.img"
    with operator.run_load():
        lab.run_command("drive", "fail", "7", "--wait")
        operator.get_path(8).rename(removed_path)
        operator.wait_for_quote("put it back", "status")
        operator.run_block()
        wait_until(lambda: lab.run_json("drive", "list")["drives"][8]["health"] == "ok", "drive 8")

        operator.get_path(8).rename(removed_path)
        lab.wait_until_drives_are_out_of_use([7, 8])
        lab.wait_until_protected()
        operator.run_block()
        operator.run_block(1)
        lab.wait_until_drives_are_out_of_use([7])


def test_foreign_drives_stay_unchanged_and_old_ones_are_erased(make_lab, tmp_path):
    other_lab = make_lab("other")
    other_lab.create(**OPTIONS)
    other_lab.stop()
    lab = make_lab()
    operator = Operator(lab)
    operator.heading = "A foreign or old drive was inserted"
    old_path, small_path = tmp_path / "old.img", tmp_path / "small.img"
    run_program("cp", "--sparse=always", operator.get_path(7), old_path)
    run_program("cp", "--sparse=always", operator.get_path(9), tmp_path / "drive-09.img")
    run_program("truncate", "--size=100M", small_path)
    with operator.run_load():
        for cause in ("is an old copy", "is a drive that has been replaced"):
            lab.wait_for_writes(200)
            operator.insert_copy(old_path, 7)
            operator.wait_for_quote(cause, "drive", "list")
            operator.run_block()
            operator.wait_for_health("ok")

        for source, cause in [
            (other_lab.get_drive_directory() / "drive-07.img", "belongs to another enclosure"),
            (tmp_path / "drive-09.img", "is labelled drive_index="),
            (small_path, "is too small"),
        ]:
            operator.insert_copy(source, 7)
            operator.wait_for_quote(cause, "drive", "list")
            operator.check_quote(cause, operator.run_block(expected_exit_code=1))
            run_program("cmp", source, operator.get_path(7))


@pytest.mark.duration(seconds=25)
def test_third_failure_waits_for_a_drive_or_for_the_accepted_loss(lab, tmp_path):
    dead_indexes = (3, 4, 5)
    operator = Operator(lab)
    operator.heading = "A third failure"
    inventory_path = tmp_path / "fleet.toml"
    inventory_path.write_text(f"[[array]]\nname = 'array1'\nprofile = '{lab.directory}'\n")

    def summarize_fleet():
        return run_program(DYAD, "fleet", "status", "--inventory", inventory_path).stdout

    def remove_drives():
        for index in dead_indexes:
            operator.get_path(index).rename(operator.get_path(index).with_suffix(".removed"))

    def return_drive(index):
        operator.get_path(index).with_suffix(".removed").rename(operator.get_path(index))

    with lab.run_load("reads", "rw=read bs=128k iodepth=4 rate_iops=500") as history:
        remove_drives()
        operator.wait_for_quote("more drives fail than the parity covers", "status")
        assert re.search(r"critical .* I/O waits .* more\)", summarize_fleet())
        assert "Do not discard it" in lab.run_command("status").stdout
        assert not lab.run_json("volume", "lost-blocks", "ledger")["final"]
        return_drive(4)
        wait_until(lambda: "I/O waits" not in summarize_fleet(), "I/O to continue")
        return_drive(3)
        return_drive(5)
    operator.histories.append(history)
    operator.verify_volume()
    operator.wait_for_health("ok")

    remove_drives()
    wait_until(
        lambda: lab.run_command("drive", "list").stdout.count("No such file") == 3, "three faults"
    )
    assert "--accept-data-loss" in operator.run_block(expected_exit_code=1)
    assert "OFFSET_BYTES" in operator.run_block(1)
    assert "lost-blocks" in operator.run_block(2, expected_exit_code=1)
    for index in map(str, dead_indexes):
        lab.inject_fault("insert-drive", index)
        lab.run_command("drive", "replace", index, "--wait")
    assert re.search(r"degraded .* are lost", summarize_fleet())

    operator.histories = [lab.run_job("restore", "rw=write bs=128k")]
    operator.run_block(2)
    operator.wait_for_health("ok")
    operator.verify_volume()


@pytest.mark.duration(seconds=25)
def test_recovery_without_the_journal_is_explicit_and_stays_in_the_list(lab):
    dead_indexes = [str(index) for index in range(8, 19)]
    operator = Operator(lab, no_battery=True)
    operator.heading = "A volume stays offline after drives were abandoned"
    assert lab.run_json("volume", "lost-blocks", "ledger")["unlisted_loss_time"] is None
    lab.run_job("update", "rw=randwrite bs=4k io_size=1m")
    lab.inject_fault("kill", "both")
    for index in dead_indexes:
        lab.inject_fault("remove-drive", index)
    for slot in "ab":
        lab.inject_fault("replace", slot)
    abandon_drives = ("drive", "abandon", *dead_indexes, "--accept-data-loss")
    wait_until(lambda: not lab.run_command(*abandon_drives, check=False).returncode, "the consent")

    operator.wait_for_quote("dyad volume recover", "status")
    lab.expect_failure("is offline", "volume", "lost-blocks", "ledger")
    lab.expect_failure("Any block of the volume", "volume", "recover", "ledger")
    operator.check_quote("gave up writes at unknown offsets", operator.run_block())
    loss_time = lab.run_json("volume", "lost-blocks", "ledger")["unlisted_loss_time"]
    lab.inject_fault("restart", "both")
    lab.wait_until_balanced()
    assert lab.run_json("volume", "lost-blocks", "ledger")["unlisted_loss_time"] == loss_time
