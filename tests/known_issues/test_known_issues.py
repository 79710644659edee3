"""Shows the bugs of docs/known-issues.md on real processes. Each case is expected to fail.

A case exits with 0 if the product is right, 1 if the fault shows, and 2 if its set-up failed.
"""

import os
from pathlib import Path

import pytest

from lab_harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program

CASE_DIRECTORY = Path(__file__).parent / "cases"
CASE_NAMES = sorted(
    path.stem for path in CASE_DIRECTORY.glob("*.sh") if not path.stem.endswith("support")
)
# These are quick and do not depend on timing. `make test-known-issues` also runs the others.
DETERMINISTIC_CASE_NAMES = {"ghost-write-with-different-retry"}

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the cases mount file systems")


class ProductFaultError(Exception):
    """Unlike a failed set-up, it is the expected failure."""


def build_parameter(case_name):
    is_deterministic = case_name in DETERMINISTIC_CASE_NAMES
    marks = [
        pytest.mark.xfail(raises=ProductFaultError, strict=is_deterministic, reason="known issue")
    ]
    return pytest.param(case_name, marks=marks if is_deterministic else [*marks, pytest.mark.slow])


@pytest.mark.parametrize("case_name", [build_parameter(name) for name in CASE_NAMES])
def test_case_shows_no_fault(case_name):
    result = run_program(
        CASE_DIRECTORY / f"{case_name}.sh",
        check=False,
        cwd=SOURCE_DIRECTORY,
        env={**os.environ, "DYAD_BIN": str(BUILD_DIRECTORY / "bin")},
    )
    last_line = result.stdout.rstrip().rpartition("\n")[2]
    if result.returncode == 1 and last_line.startswith("FAIL"):
        raise ProductFaultError(last_line)
    assert result.returncode == 0, result.stdout + result.stderr
