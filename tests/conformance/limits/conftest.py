import resource
from contextlib import ExitStack

import pytest

from conformance.limits.memory_cap import cap_memory
from lab_harness import DYAD, run_program


@pytest.fixture
def start_capped_lab(lab):
    """Returns a function that starts `lab` with a cap on one node, and returns the status.

    After the test, the array must serve the data that it held before.
    """
    histories = []
    with ExitStack() as caps:

        def start_lab(node, max_growth_bytes, **options):
            # A takeover under CPU starvation would change the replies that the tests expect.
            lab.create(cores=1, setting='failure_timeout="30s"', **options)
            histories.append(lab.run_job("write", "filename=vol3 rw=write bs=64k size=128k"))
            caps.enter_context(cap_memory(lab, node, max_growth_bytes))
            return lab.wait_until_balanced()

        yield start_lab
        histories.append(lab.run_job("read", "filename=vol3 rw=read bs=64k size=128k"))
    run_program(DYAD, "check", *histories)


@pytest.fixture
def sockets(start_capped_lab):
    """Returns an ExitStack for the test's sockets, which it closes before the lab's final check."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:
        yield stack
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
