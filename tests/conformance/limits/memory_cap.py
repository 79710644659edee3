"""Caps the memory of a lab's running process."""

import re
import resource
from contextlib import contextmanager
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
MAX_NEW_THREAD_COUNT = 64


def read_memory_bytes(process_id, field):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+) kB", status)[1]) * KIB


def find_process_id(lab, node):
    if node == "enclosure":
        return int((lab.directory / "enclosure.pid").read_text().split()[0])
    return int(re.findall(r"as process (\d+)", (lab.directory / f"{node}.log").read_text())[-1])


@contextmanager
def cap_memory(lab, node, max_growth_bytes):
    """Afterwards, checks that the process survived, and how far its resident size grew."""
    process_id = find_process_id(lab, node)
    resident_bytes = read_memory_bytes(process_id, "VmHWM")
    # RLIMIT_DATA also counts the untouched part of each thread's stack.
    stack_bytes = MAX_NEW_THREAD_COUNT * max(resource.getrlimit(resource.RLIMIT_STACK)[0], 8 * MIB)
    cap_bytes = read_memory_bytes(process_id, "VmData") + stack_bytes + max_growth_bytes
    resource.prlimit(process_id, resource.RLIMIT_DATA, (cap_bytes, cap_bytes))
    yield
    assert find_process_id(lab, node) == process_id
    growth_bytes = read_memory_bytes(process_id, "VmHWM") - resident_bytes
    print(f"the resident size of node {node} grew by {growth_bytes // MIB} MiB")
    assert growth_bytes < max_growth_bytes
