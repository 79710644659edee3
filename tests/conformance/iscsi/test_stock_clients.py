"""libiscsi's conformance suite, and QEMU's iSCSI driver."""

import json
import os
import re

import pytest

from conformance.iscsi.client import HOST_IQN, OTHER_HOST_IQN, get_host_name, get_qemu_disk, get_url
from lab_harness import run_program

# The suites of the commands that docs/iscsi.md lists as unsupported, and of other kinds of device.
SKIPPED_SUITES = {
    *("NoMedia", "OrWrite", "PreventAllow", "ReadDefectData10", "ReadDefectData12", "Sanitize"),
    *("StartStopUnit", "WriteAtomic16"),
    "ReadOnly",  # It has its own test, with a read-only mapping.
}
SKIPPED_TESTS = {
    "Reserve6.TargetColdReset",
    "ModeSense6.Control-SWP",
    "WriteSame10.ZeroBlocks",
    "WriteSame16.ZeroBlocks",
}

# With 8 blocks in a physical block, it asks for block 9 and expects a descriptor for block 16.
# SBC and QEMU require one that covers block 9. So it runs on a volume with 4 KiB blocks instead.
UNALIGNED_TEST = "GetLBAStatus.UnmapSingle"


def run_conformance_family(status, family):
    """Returns each test's output by "suite.test". iscsi-test-cu reports a skip as a pass."""
    result = run_program(
        *("iscsi-test-cu", "--dataloss", f"--test={family}", "-i", HOST_IQN, "-I", OTHER_HOST_IQN),
        *(get_url(status, slot) for slot in "ba"),
        check=False,
    )
    print(result.stdout, result.stderr)
    outputs = {}
    for suite in result.stdout.partition("Run Summary")[0].split("\nSuite: ")[1:]:
        for name, output in re.findall(
            r"  Test: (\S+) \.\.\.(.*?(?:passed|FAILED\n))", suite, re.DOTALL
        ):
            outputs[f"{suite.split()[0]}.{name}"] = output
    return outputs


@pytest.mark.parametrize("family, test_count", [("SCSI", 215), ("iSCSI", 15)])
def test_conformance_family_has_no_failure_and_no_unexpected_skip(lab, family, test_count):
    lab.create(volumes=1, volume_size="1GiB", block_size=512, host_iqn=[HOST_IQN, OTHER_HOST_IQN])
    outputs = run_conformance_family(lab.wait_until_balanced(), family)
    failed = [name for name, output in outputs.items() if not output.endswith("passed")]
    skipped = {name for name, output in outputs.items() if "[SKIPPED]" in output}
    print(f"{len(outputs)} tests: {len(failed)} failed, {len(skipped)} skipped")
    assert failed == ([UNALIGNED_TEST] if family == "SCSI" else [])
    assert len(outputs) == test_count
    assert {name for name in skipped if name.split(".")[0] not in SKIPPED_SUITES} <= SKIPPED_TESTS


def test_lba_status_suite_passes_with_one_block_in_a_physical_block(lab):
    lab.create(volumes=1, volume_size="1GiB", block_size=4096, host_iqn=[HOST_IQN, OTHER_HOST_IQN])
    outputs = run_conformance_family(lab.wait_until_balanced(), "SCSI.GetLBAStatus")
    assert UNALIGNED_TEST in outputs
    assert set(outputs.values()) == {"passed"}


def test_read_only_suite_passes_on_a_read_only_mapping(lab):
    lab.create(volumes=1, block_size=512, host_iqn=[HOST_IQN, OTHER_HOST_IQN])
    status = lab.wait_until_balanced()
    lab.run_command("host", "map", get_host_name(status), "--all", "--read-only")
    (output,) = run_conformance_family(status, "SCSI.ReadOnly").values()
    assert output.endswith("passed")
    assert set(re.findall(r"\[SKIPPED\] (\S+)", output)) == {"ORWRITE"}


def test_qemu_img_maps_only_the_written_ranges_of_a_large_lun(lab):
    lab.create(volumes=1, volume_size="16GiB", block_size=512, host_iqn=HOST_IQN)
    status = lab.wait_until_balanced()
    disk = get_qemu_disk(status, "b")
    run_program("qemu-io", "-c", "write -q 0 4m", "-c", "write -q 8g 4k", disk)
    extents = json.loads(run_program("qemu-img", "map", "--output=json", disk).stdout)
    data_extents = [(entry["start"], entry["length"]) for entry in extents if entry["data"]]
    assert data_extents == [(0, 4 << 20), (8 << 30, 4096)]


@pytest.mark.parametrize("block_size", [512, 4096])
def test_qemu_img_writes_an_image_that_the_other_controller_reads(lab, tmp_path, block_size):
    lab.create(volumes=1, block_size=block_size, host_iqn=HOST_IQN)
    status = lab.wait_until_balanced()
    disk_a, disk_b = (get_qemu_disk(status, slot) for slot in "ab")
    dense_image, sparse_image = tmp_path / "dense.img", tmp_path / "sparse.img"
    dense_image.write_bytes(os.urandom(16 << 20))
    sparse_image.write_bytes(4 * os.urandom(1_000_001).ljust(4 << 20, b"\0"))
    for image in (dense_image, sparse_image):
        run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, disk_b)
        run_program("qemu-img", "compare", "-f", "raw", image, disk_a)
    difference = run_program("qemu-img", "compare", "-f", "raw", dense_image, disk_a, check=False)
    assert "Content mismatch" in difference.stdout
