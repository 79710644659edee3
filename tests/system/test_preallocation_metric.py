"""benchmarks/throughput.py relies on dyad_preallocating_shards to start on an idle array."""

import re

from api_harness import send_request
from lab_harness import DYAD, count_drive_bytes, run_program, wait_until


def count_preallocating_shards(lab):
    texts = [send_request(lab, slot, "GET", "/metrics")[1].decode() for slot in "ab"]
    return sum(int(re.findall(r"\ndyad_preallocating_shards\S* (\d+)", text)[0]) for text in texts)


def test_metric_is_positive_until_the_journal_pool_is_preallocated(lab, tmp_path):
    lab.create(format_level=3, cores=1, drive_write_rate="1MB", drive_dir=tmp_path / "drives")
    wait_until(lambda: count_preallocating_shards(lab) == 2, "both shards to preallocate")

    run_program(DYAD, "lab", "drive-rate", lab.directory, "0")
    wait_until(lambda: count_preallocating_shards(lab) == 0, "the end of the preallocation")
    assert count_drive_bytes(tmp_path / "drives") >= 2 * lab.get_status()["cache_bytes"]
