"""Prints the longest wait of a host with Linux's timers, with and without portal takeover.

Run it as root: PYTHONPATH=tests python3 -m measure_portal_takeover
"""

import argparse
import tempfile
from pathlib import Path

from lab_harness import Lab
from portal_harness import (
    kill_portal_service,
    run_stock_host,
    set_carrier,
    wait_for_adopted_addresses,
)

FAULTS = {
    "power-loss": lambda lab: lab.inject_fault("power-loss", "a"),
    "hang": lambda lab: lab.inject_fault("pause", "a"),
    "carrier": lambda lab: set_carrier(lab, "a", False),
}


def measure_wait(fault_name, has_takeover, options):
    with tempfile.TemporaryDirectory() as directory:
        lab = Lab(Path(directory) / "lab")
        try:
            lab.create(network_namespaces=True, volumes=96, volume_size="4MiB", **options)
            wait_for_adopted_addresses(lab, a=[], b=[])
            if not has_takeover:
                kill_portal_service(lab, "b")
            with run_stock_host(lab) as summary:
                FAULTS[fault_name](lab)
                lab.wait_for_writes(400)
            return summary["longest_wait_ms"]
        finally:
            lab.stop("--remove", check=False)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--ipv6", action="store_true")
    arguments = parser.parse_args()
    options = {"ipv6": True} if arguments.ipv6 else {}
    for fault_name in FAULTS:
        waits_ms = {True: [], False: []}
        for _ in range(arguments.runs):
            for has_takeover, waits in waits_ms.items():
                waits.append(round(measure_wait(fault_name, has_takeover, options)))
        print(
            f"{fault_name}: {sorted(waits_ms[True])} ms with takeover,"
            f" {sorted(waits_ms[False])} ms without",
            flush=True,
        )


if __name__ == "__main__":
    main()
