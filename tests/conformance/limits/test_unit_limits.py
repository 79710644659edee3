"""Repeats under a memory cap the unit tests of limits that need a fake clock or fake storage."""

import pytest

from conformance.limits.memory_cap import MIB
from lab_harness import BUILD_DIRECTORY, run_program

TEST_NAMES_BY_PROGRAM = {
    "enclosure_test": [
        "CacheRegistry.ForgetsOnlyTheLeastRecentlyUsedId",
        "Connections.CloseBeyondThePendingCommandLimit",
        "Connections.StopReadingBeyondTheBufferLimit",
        "Heartbeats.RefuseAnOversizedPayload",
        "Reservations.RefuseInvalidTransactions",
    ],
    "nvme_test": [
        "NvmeIo.ExceedingTheQueueDepthTerminatesTheConnection",
        "NvmeIo.HostThatNeverReadsHoldsOnlyItsOwnBudget",
    ],
}


@pytest.mark.parametrize("program", TEST_NAMES_BY_PROGRAM)
def test_unit_tests_of_limits_pass_with_capped_memory(program):
    names = TEST_NAMES_BY_PROGRAM[program]
    patterns = ":".join(f"*{name}*" for name in names)
    command = [BUILD_DIRECTORY / "test" / program, f"--gtest_filter={patterns}"]
    output = run_program("prlimit", f"--data={512 * MIB}", f"--stack={8 * MIB}", *command).stdout
    assert [name for name in names if name not in output] == []
