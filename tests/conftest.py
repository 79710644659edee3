import os

import pytest

from lab_harness import Lab


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """With DYAD_FORBID_SKIPS set, as in CI, a skipped test fails."""
    report = (yield).get_result()
    is_expected_failure = hasattr(report, "wasxfail")  # pytest reports it as skipped.
    if report.skipped and not is_expected_failure and os.environ.get("DYAD_FORBID_SKIPS"):
        report.outcome = "failed"
        report.longrepr = f"DYAD_FORBID_SKIPS is set. {report.longrepr[2]}"


@pytest.fixture
def make_lab(tmp_path):
    """Returns a factory of labs that are not started yet, and removes them after the test."""
    labs = []

    def add_lab(name="lab"):
        labs.append(Lab(tmp_path / name))
        return labs[-1]

    yield add_lab
    for lab in labs:
        lab.print_log_tails()  # pytest shows them if the test failed.
        lab.stop("--remove", check=False)


@pytest.fixture
def lab(make_lab):
    """Returns a lab that is not started yet."""
    return make_lab()
