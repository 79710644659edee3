"""Runs each scenario on a real array under load, and checks the hosts' record.

DYAD_AUDIT_SEED (1) selects the workload, the slots and the random faults; timing is not repeatable.
DYAD_AUDIT_SECONDS (0) repeats each scenario on its array for at least that long.
"""

import gc
import os
import time

import pytest

from .audited_array import AuditedArray
from .scenarios import SCENARIOS

SEED = os.environ.get("DYAD_AUDIT_SEED", "1")
DURATION_SECONDS = float(os.environ.get("DYAD_AUDIT_SECONDS", "0"))


@pytest.fixture(autouse=True)
def disable_garbage_collector():
    """A full collection traverses the whole record, and would stall every host."""
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("name", SCENARIOS)
def test_promises_hold(lab, name):
    run_scenario, lab_options = SCENARIOS[name]
    array = AuditedArray(lab, f"{SEED} {name}")
    try:
        array.start(**lab_options)
        deadline = time.monotonic() + DURATION_SECONDS
        while True:
            run_scenario(array)
            array.wait_for_recovery()
            if time.monotonic() >= deadline:
                break
        array.verify_promises()
    except BaseException:
        array.disconnect_hosts()
        array.save_evidence()
        raise
