"""The part of the audit that CI runs. `python3 -m conformance.audit` runs all of it."""

import os

import pytest

from .catalog import SCENARIOS
from .runner import Case, run_case

HAS_PAUSE_LIMITS = "--no-pause-limits" not in os.environ.get("DYAD_RUN_FLAGS", "")
CASES = [
    Case(name, "nvme", "1", has_pause_limits=HAS_PAUSE_LIMITS)
    for name, scenario in SCENARIOS.items()
    if "nvme" in scenario.modes and "level4" in scenario.profiles
]
# Up to 19 hosts share one Python thread, so on a busy machine their waits measure the client.
CASES += [
    Case("kill_both_and_restart_one", "mixed", "1", has_pause_limits=False),
    Case("clear_reservation_without_recording", "iscsi", "1", has_pause_limits=False),
    Case("revoke_held_writes-takeover", "mixed", "1", has_pause_limits=False),
    Case("change_configuration_during-pause", "mixed", "1", has_pause_limits=False),
    Case("lose_power-mirrored", "mixed", "1", has_pause_limits=False, profile="nobattery"),
    Case("kill_both_and_restart_one", "mixed", "1", has_pause_limits=False, profile="level2"),
    Case("lose_power-solo", "nvme", "1", has_pause_limits=False, profile="level3nobattery"),
    Case(
        "kill_with_mixed_versions", "nvme", "1", has_pause_limits=HAS_PAUSE_LIMITS, profile="level3"
    ),
]


@pytest.mark.timing
@pytest.mark.parametrize("case", CASES, ids=str)
def test_promises_hold(lab, tmp_path, case):
    run_case(case, lab, tmp_path)
