"""Scenarios that make a real array appear to break a promise. The checker must name it."""

import dataclasses

from .access_scenarios import disconnect_hosts, hold_writes
from .catalog import register_scenario
from .iscsi_host import IscsiHost
from .record import Command, Request


@register_scenario(modes=("iscsi",), expected_violation="data")
def zero_blocks_without_recording(array):
    [host], volume = array.list_hosts("stock"), array.create_extra_volume()
    array.workload.access_volume("write", volume)
    send_unrecorded_command(array, host, Request("write-zeroes", volume.nsid, 8, 8))
    array.workload.access_volume("read", volume)


@register_scenario(modes=("iscsi", "mixed"), expected_violation="reservation")
def register_without_recording(array):
    request = Request("register", array.clusters[0].volume.nsid, key=1)
    send_unrecorded_command(array, array.list_hosts("stock")[0], request)


@register_scenario(modes=("iscsi", "mixed"), expected_violation="fencing")
def clear_reservation_without_recording(array):
    """A host that has never registered can then write."""
    cluster, host = array.clusters[0], array.list_hosts("stock")[0]
    array.run_command("volume", "reservations", cluster.volume.name, "--clear")
    request = cluster.build_request("write", block_index=1 + len(cluster.members))
    array.workload.run_coroutine(host.submit_request(request))


@register_scenario(modes=("mixed",), expected_violation="compare-and-write")
def write_without_comparing(array):
    """A member's COMPARE AND WRITE of an outdated value is sent as a plain WRITE."""
    cluster = array.clusters[0]
    host = next(member for member in cluster.members if isinstance(member, IscsiHost))

    def encode_without_compare(command):
        if command.request.kind == "compare-and-write":
            request = dataclasses.replace(command.request, kind="write")
            command = dataclasses.replace(command, request=request)
        return IscsiHost.encode_command(host, command)

    host.encode_command = encode_without_compare
    while True:
        request = cluster.build_request("compare-and-write", 0, expected_value=0)
        if array.workload.run_coroutine(host.submit_request(request)).status == 0:
            break
        array.wait_for_clusters()


@register_scenario(modes=("iscsi", "mixed"), expected_violation="revocation")
def hold_writes_without_revoking(array):
    """Shows that the delay alone does not stop the writes of revoke_held_writes."""
    hosts, held_writes = hold_writes(array, [array.create_extra_volume()])
    array.wait_for_io()
    held_writes.send_data()
    assert all(request.status == 0 for request in held_writes.requests)
    disconnect_hosts(array, hosts)


def send_unrecorded_command(array, host, request):
    async def send_until_success():
        command = Command(0, request, "", 0)
        while command.status != 0:
            session = await host.select_session(request.nsid)
            command.status, _ = await host.execute_command(session, command)

    array.workload.run_coroutine(send_until_success())
