"""Safety rule 12, with the retry of an unmodified Linux kernel."""

import pytest

from conformance.guest.delaying_proxy import DelayingProxy
from conformance.guest.nvme_initiator import (
    HOST_NQN,
    IO_TIMEOUT_MS,
    find_disk,
    list_live_paths,
    run_connect,
)
from lab_harness import wait_until

RESPONSE_PDU_TYPE = 0x05
RESPONSE_PDU_BYTES = 24
INTERNAL_PATH_ERROR = 0x300


def list_late_io_statuses(proxy):
    """Returns the status of the first response on each I/O queue (SQID > 0) since the delay."""
    return [
        int.from_bytes(reply[22:24], "little") >> 1
        for reply in proxy.late_replies
        if len(reply) >= RESPONSE_PDU_BYTES and reply[0] == RESPONSE_PDU_TYPE and any(reply[18:20])
    ]


@pytest.mark.duration(seconds=25)
@pytest.mark.parametrize("moves_volume", [False, True], ids=["same-owner", "new-owner"])
def test_delayed_write_does_not_overwrite_a_later_one(guest, lab, moves_volume):
    lab.create(volumes=1, host_nqn=HOST_NQN)
    status = lab.get_status()
    (volume,) = status["volumes"]
    partner, owner = sorted(status["controllers"], key=lambda item: item["slot"] == volume["owner"])
    with DelayingProxy(owner["nvme_portals"][0]) as proxy:
        portals = [proxy.portal, partner["nvme_portals"][0]]
        guest.forward_portals(portals)
        for portal in portals:
            # The keep-alive timer must not be what stops the write.
            run_connect(guest, "connect", portal, f"--nqn={status['nqn']} --keep-alive-tmo=3600")
        wait_until(
            lambda: [path.io_timeout_ms for path in list_live_paths(guest)] == [IO_TIMEOUT_MS] * 2,
            "two paths",
        )
        disk = find_disk(guest, volume["nsid"])
        write_block = f"dd of={disk} bs=4096 seek=100 count=1 conv=sync oflag=direct"
        # Otherwise udev reads the disk after each write.
        guest.run_command("udevadm settle; udevadm control --stop-exec-queue")

        proxy.start_delay()
        guest.run_command(f"echo retried | {write_block}; echo latest | {write_block}")
        if moves_volume:
            lab.run_command("volume", "move", volume["name"], partner["slot"])
            lab.wait_for_status(
                lambda status: status["volumes"][0]["owner"] == partner["slot"], "the new owner"
            )
        proxy.deliver_delayed_bytes()
        statuses = wait_until(lambda: list_late_io_statuses(proxy), "the delayed write's response")

        block = guest.run_command(f"dd if={disk} bs=4096 skip=100 count=1 iflag=direct status=none")
        assert block.rstrip("\0") == "latest\n"
        assert statuses == [INTERNAL_PATH_ERROR]
