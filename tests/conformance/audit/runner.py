"""Runs one scenario on a new array, and checks the hosts' record."""

import contextlib
import gc
import tempfile
import time
import traceback
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from lab_harness import PREVIOUS_IMAGE, Lab

from .audited_array import PROFILES, AuditedArray
from .catalog import SCENARIOS
from .checker import list_waits
from .record import CONFLICT, MISCOMPARE

OUTCOMES = {0: "success", CONFLICT: "conflict", MISCOMPARE: "miscompare"}


@dataclass(frozen=True)
class Case:
    scenario_name: str
    mode: str
    seed: str  # Selects the workload, the slots and the random faults. Timing is not repeatable.
    min_duration: float = 0  # The scenario repeats on its array for at least this long.
    has_pause_limits: bool = True
    profile: str = "level4"

    def __str__(self):
        return f"{self.profile}-{self.mode}-{self.scenario_name}-{self.seed}"


@contextlib.contextmanager
def open_array(lab, case, output_directory):
    """Yields an AuditedArray, and saves its evidence if the block raises an exception."""
    array = AuditedArray(lab, f"{case.seed} {case.scenario_name}", case.mode, case.profile)
    gc.disable()  # A full collection traverses the whole record, and would stall every host.
    try:
        with contextlib.ExitStack() as stack:
            stack.callback(array.disconnect_hosts)
            yield array
    except BaseException:
        array.save_evidence(output_directory)
        raise
    finally:
        gc.enable()


def run_case(case, lab, output_directory, **lab_options):
    """Returns the record, or raises AssertionError on an unexpected verdict of the checker."""
    scenario = SCENARIOS[case.scenario_name]
    lab_options |= PROFILES[case.profile]
    with open_array(lab, case, output_directory) as array:
        if scenario.is_upgrade and array.format_level < 4:
            lab_options["firmware"] = PREVIOUS_IMAGE
        array.start(**lab_options | scenario.lab_options)
        deadline = time.monotonic() + case.min_duration
        while True:
            scenario.function(array)
            array.wait_for_recovery()
            if time.monotonic() >= deadline or not scenario.is_repeatable:
                break
        array.complete_record()
        violations = array.report_violations()
        if not case.has_pause_limits:
            violations.pop("pause", None)
        if expected := scenario.expected_violation:
            assert expected in violations, f"{case} did not violate {expected!r}"
        else:
            assert not violations, f"{case} violated {sorted(violations)}"
    return array.record


def run_logged_case(case, output_directory):
    """Runs case beside other labs. Returns its error or None, command counts and longest waits."""
    output_directory.mkdir()
    with (
        (output_directory / "audit.txt").open("w", buffering=1) as log,
        contextlib.redirect_stdout(log),
        tempfile.TemporaryDirectory(prefix="dyad-audit-") as directory,
    ):
        lab = Lab(Path(directory) / "lab")
        try:
            record = run_case(case, lab, output_directory, shared_cpus=True, cores=2)
        except Exception as error:
            traceback.print_exc(file=log)
            return repr(error), Counter(), Counter()
        finally:
            lab.stop("--remove", check=False)
    command_counts = Counter(
        (command.request.kind, OUTCOMES.get(command.status, "other")) for command in record.commands
    )
    longest_waits = Counter()
    for duration, limit, _ in list_waits(record):
        longest_waits[limit] = max(longest_waits[limit], duration)
    return None, command_counts, longest_waits
