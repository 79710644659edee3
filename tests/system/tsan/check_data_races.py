"""Run by `make test-tsan`. The file's name keeps it out of the default pytest run."""

import subprocess

from lab_harness import BUILD_DIRECTORY, CURRENT_IMAGE, DYAD, DYAD_HOST, run_program

JOB = """[mixed]
rw=randrw
bs=4k
numjobs=4
iodepth=8
rate_iops=100,150
time_based
runtime=1h
"""


def test_programs_are_instrumented():
    for path in (CURRENT_IMAGE, BUILD_DIRECTORY / "bin/dyad-enclosure"):
        assert b"ThreadSanitizer" in path.read_bytes(), path


def change_configuration(lab):
    for command in (
        "volume create extra --size 16MiB --owner a",
        "volume resize extra --size 32MiB",
        "volume move extra b",
        "host add extra --nqn nqn.2026-01.test:extra",
        "host map extra extra",
        "host remove extra",
        "volume delete extra --force",
    ):
        lab.run_command(*command.split())


def inject_faults(lab):
    for slot, recovery in (("a", "restart"), ("b", "replace"), ("both", "restart")):
        lab.wait_for_status(lambda status: status["dirty_bytes"] > 2**21, "2 MiB of dirty data")
        change_configuration(lab)
        lab.inject_fault("kill", slot)
        if slot != "both":
            lab.wait_for_state("solo")
        lab.inject_fault(recovery, slot)
        lab.wait_until_balanced()
    lab.run_command("controller", "drain", "a")
    lab.run_command("controller", "rejoin", "a")
    lab.wait_until_balanced()


def test_failover_and_configuration_changes_have_no_data_race(lab, tmp_path):
    lab.create(cores=3, volumes=8, cache_size="32MiB")
    job_path, history = tmp_path / "mixed.fio", tmp_path / "mixed.history"
    job_path.write_text(JOB)

    command = [DYAD_HOST, "--array", lab.directory, job_path, "--history", history]
    with subprocess.Popen(command) as host:
        try:
            inject_faults(lab)
        finally:
            host.terminate()
    lab.stop()

    log_paths = sorted(lab.directory.rglob("*.log"))
    assert len(log_paths) >= 3
    for path in log_paths:
        _, marker, report = path.read_text(errors="replace").partition("ThreadSanitizer")
        assert not marker, f"{path}{report[:10_000]}"
    assert host.returncode == 0
    run_program(DYAD, "check", history)
