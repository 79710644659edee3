"""Prints the longest write latency that open-iscsi and multipathd see in each kind of event."""

import argparse
import tempfile
from pathlib import Path

from conformance.guest.guest_image import build_guest_image
from conformance.guest.iscsi_initiator import (
    list_disks,
    list_portals,
    log_in_to_all_portals,
    wait_for_all_paths,
)
from conformance.guest.linux_guest import Guest
from conformance.guest.measure_pauses import measure_latency_ms
from conformance.iscsi.client import HOST_IQN
from firmware_images import pack_image
from lab_harness import Lab

# The arguments of `dyad` that start and that reverse each event.
EVENTS = {
    "none": ("status", "status"),
    "crash": ("lab fault {lab} kill a", "lab fault {lab} restart a"),
    "swap": ("lab fault {lab} replace a", "--version"),
    "hang": ("lab fault {lab} pause a", "lab fault {lab} resume a"),
    "cut": ("lab fault {lab} cut hosts-a", "lab fault {lab} heal"),
    "drain": ("controller drain a", "controller rejoin a"),
    "upgrade": ("upgrade start {image} --wait", "upgrade rollback --wait"),
}


def measure_events(guest: Guest, lab: Lab, arguments: argparse.Namespace) -> None:
    guest.start_all_cpus()
    image = pack_image(lab.directory.parent)
    guest.forward_portals(list_portals(lab))
    log_in_to_all_portals(guest, lab, has_host_settings=not arguments.linux_defaults)
    # multipathd triggers a udev event for each path of each map that it creates.
    guest.run_command("udevadm settle --timeout=900", timeout_seconds=900)
    # fio limits its list of files to 4,096 characters, so use the short names: dm-N.
    # Copy the device nodes, since udev reruns its rules whenever a writer closes one in /dev.
    links = " ".join(list_disks(guest).values())
    disks = ":".join(guest.run_command(f"cp -a $(realpath {links}) /run; echo /run/dm-*").split())

    def measure_command(command: str, is_recovery: bool) -> int:
        def run_event() -> None:
            lab.run_command(
                *(word.format(lab=lab.directory, image=image) for word in command.split())
            )
            if is_recovery:
                lab.wait_until_balanced()
                wait_for_all_paths(guest, lab)

        return round(measure_latency_ms(guest, disks, arguments.queue_depth, run_event))

    for event in arguments.events:
        pauses_ms, reversal_pauses_ms = [], []
        for _ in range(arguments.cycles):
            if arguments.linux_defaults:
                guest.run_command("multipathd reconfigure")  # This replaces the missing failback.
                wait_for_all_paths(guest, lab)
            pauses_ms.append(measure_command(EVENTS[event][0], is_recovery=False))
            reversal_pauses_ms.append(measure_command(EVENTS[event][1], is_recovery=True))
        print(
            f"{event}: {sorted(pauses_ms)} ms; reversal: {sorted(reversal_pauses_ms)} ms",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", choices=EVENTS, nargs="+", default=list(EVENTS))
    parser.add_argument("--cycles", type=int, default=5)
    parser.add_argument("--volumes", type=int, default=2)
    parser.add_argument("--queue-depth", type=int, default=4)
    parser.add_argument("--guest-cpus", type=int, default=2, help="at least 2; each has 256 MiB")
    parser.add_argument("--linux-defaults", action="store_true", help="omit the host settings")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        lab = Lab(Path(directory, "lab"))
        try:
            link_options = {"link_faults": True} if "cut" in arguments.events else {}
            lab.create(volumes=arguments.volumes, host_iqn=HOST_IQN, **link_options)
            image = build_guest_image("6.1", Path(directory))
            with Guest(image, Path(directory, "console.log"), arguments.guest_cpus) as guest:
                measure_events(guest, lab, arguments)
        finally:
            lab.stop("--remove", check=False)


if __name__ == "__main__":
    main()
