"""Deleted volumes at format level 4, through the command line."""

from lab_harness import DYAD, run_program

STORE_OPTIONS = {"drive_size": "256MiB", "volumes": 2}


def list_names(lab, *flags):
    return [volume["name"] for volume in lab.run_json("volume", "list", *flags)["volumes"]]


def test_undeletion_returns_cached_writes_after_a_crash_of_the_owner(lab):
    lab.create(**STORE_OPTIONS)
    original = lab.wait_until_balanced()["volumes"][0]
    lab.set_drive_rate("1MB")
    writes = lab.run_job("fill", "filename=vol1 rw=write bs=128k")
    assert (
        "dyad volume undelete vol1" in lab.run_command("volume", "delete", "vol1", "--force").stdout
    )
    assert (list_names(lab), list_names(lab, "--deleted")) == (["vol2"], ["vol1"])

    lab.inject_fault("kill", original["owner"])
    lab.set_drive_rate("0")
    lab.run_command("volume", "create", "vol1", "--size", "16MiB")
    lab.expect_failure("--as", "volume", "undelete", "vol1")
    lab.run_command("volume", "delete", "vol1", "--now", "--force")
    volume = lab.run_json("volume", "undelete", "vol1")
    assert (volume["uuid"], volume["nsid"]) == (original["uuid"], original["nsid"])
    run_program(DYAD, "check", writes, lab.run_job("read", "filename=vol1 rw=read bs=128k"))


def test_enclosure_starts_after_an_undeletion_that_followed_a_grant_of_regions(lab):
    def count_grants():
        logs = [(lab.directory / f"{slot}.log").read_text() for slot in "ab"]
        return sum(log.count("region_granted") for log in logs)

    lab.create(drive_size="48MiB", volumes=2, volume_size="256MiB", cache_size="8MiB", cores=1)
    writes = lab.run_job("first", "filename=vol1 rw=write bs=128k size=1m")
    lab.run_command("volume", "delete", "vol1", "--force")
    grant_count = count_grants()
    lab.run_job("fill", "filename=vol2 rw=write bs=128k")
    assert count_grants() > grant_count

    lab.run_command("volume", "undelete", "vol1")
    lab.inject_fault("restart", "enclosure")

    reads = lab.run_job("read", "filename=vol1 rw=read bs=128k size=1m")
    run_program(DYAD, "check", writes, reads)


def test_now_erases_a_volume_or_a_deleted_one(lab):
    lab.create(**STORE_OPTIONS)
    lab.run_command("volume", "delete", "vol1", "--now")
    lab.run_command("volume", "delete", "vol2")
    assert list_names(lab, "--deleted") == ["vol2"]
    lab.expect_failure("volume 'vol2' does not exist", "volume", "delete", "vol2")
    lab.run_command("volume", "delete", "vol2", "--now")
    for name in ("vol1", "vol2"):
        lab.expect_failure("no deleted volume", "volume", "undelete", name)
