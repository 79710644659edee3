"""DH-HMAC-CHAP through faults and firmware changes. The guest tests check it against Linux."""

import asyncio
import base64
import hmac
import os
import struct
import zlib

import pytest

from conformance.audit.association import FABRICS, Association
from conformance.audit.multipath import STOCK_TIMEOUTS
from conformance.audit.nvme_host import READ, WRITE, NvmeHost
from conformance.audit.nvme_tcp import build_entry
from conformance.audit.record import Record
from firmware_images import NEW_VERSION, pack_image
from upgrade_harness import get_versions

AUTHENTICATION_SEND, AUTHENTICATION_RECEIVE, DHCHAP_PROTOCOL = 5, 6, 0xE9010100
NEGOTIATE, REPLY, SUCCESS1, SHA256_ID = 0x0000, 0x0201, 0x0301, 1
HOST_NAME, HOST_KEY = "db1", bytes(range(32))
HOST_NQN = NvmeHost.format_initiator_name(HOST_NAME)
NSID, BLOCK_BYTES = 1, 4096


class AuthenticatingAssociation(Association):
    async def connect_queue(self, queue, *arguments):
        async def exchange_messages(message):
            entry = build_entry(FABRICS, AUTHENTICATION_SEND, [DHCHAP_PROTOCOL, len(message)])
            await queue.execute_command(entry, None, message)
            entry = build_entry(FABRICS, AUTHENTICATION_RECEIVE, [DHCHAP_PROTOCOL, 48])
            completion = await queue.execute_command(entry, None, read_bytes=48)
            if completion.status:
                raise ConnectionError(f"Authentication Receive: status={completion.status:#x}")
            return completion.data

        controller_id = await super().connect_queue(queue, *arguments)
        # The transaction's ID is 0. One protocol, one hash function and the NULL group are offered.
        negotiate = struct.pack("<H5xBBxBBB59x", NEGOTIATE, 1, 1, 1, 1, SHA256_ID)
        sequence, challenge = struct.unpack("12x4s32s", await exchange_messages(negotiate))
        names = f"HostHost{HOST_NQN}\0{self.host.target_name}".encode()
        response = hmac.digest(self.host.key, challenge + sequence + bytes(3) + names, "sha256")
        verdict = await exchange_messages(struct.pack("<H4xB9x32s32x", REPLY, 32, response))
        if struct.unpack_from("<H", verdict) != (SUCCESS1,):
            raise PermissionError("the array rejected the response")
        return controller_id


class AuthenticatingHost(NvmeHost):
    def __init__(self, status, task_group, key):
        super().__init__(HOST_NAME, STOCK_TIMEOUTS, status["nqn"], Record(), task_group)
        self.key = key
        self.portals = {entry["slot"]: entry["nvme_portals"][0] for entry in status["controllers"]}

    def create_session(self, path):
        return AuthenticatingAssociation(self, path)

    async def access_block(self, opcode, write_data=b"", read_bytes=0):
        """Accesses block 0, and repeats the command after a path error."""
        while True:
            association = await self.select_session(NSID)
            entry = build_entry(opcode, NSID)
            completion = await association.execute_io(entry, write_data, read_bytes)
            if completion.status & 0x700 != 0x300:
                assert completion.status == 0
                return completion.data

    async def verify_io_during(self, function, *arguments):
        event = asyncio.create_task(asyncio.to_thread(function, *arguments))
        while not event.done():
            data = os.urandom(BLOCK_BYTES)
            await self.access_block(WRITE, data)
            await asyncio.wait([event], timeout=0.005)
            assert await self.access_block(READ, read_bytes=BLOCK_BYTES) == data
        await event

    async def expect_rejection(self):
        for path, portal in self.portals.items():
            association = self.create_session(path)
            with pytest.raises(PermissionError) as error:
                await association.connect(portal)
            association.close(error.value)


def add_host(lab, directory):
    """Returns the command that sets the new host's secret."""
    lab.run_command("host", "add", HOST_NAME, "--nqn", HOST_NQN)
    lab.run_command("host", "map", HOST_NAME, "--all")
    encoded_key = base64.b64encode(HOST_KEY + struct.pack("<I", zlib.crc32(HOST_KEY))).decode()
    secret_path = directory / "host.key"
    secret_path.touch(mode=0o600)
    secret_path.write_text(f"DHHC-1:00:{encoded_key}:\n")
    return ["host", "set-dhchap", HOST_NAME, "--secret-file", secret_path]


def test_authentication_begins_at_activation(lab, tmp_path):
    lab.create(volumes=1, format_level=1)
    set_secret_command = add_host(lab, tmp_path)
    lab.expect_failure("upgrade activate", *set_secret_command)

    lab.run_command("upgrade", "activate")
    lab.run_command(*set_secret_command)
    asyncio.run(AuthenticatingHost(lab.get_status(), None, bytes(32)).expect_rejection())


def test_authenticated_host_has_no_error_through_a_crash_a_swap_and_an_upgrade(lab, tmp_path):
    lab.create(volumes=1)
    lab.run_command(*add_host(lab, tmp_path))
    status, image = lab.get_status(), pack_image(tmp_path)

    def crash_and_recover(recovery):
        lab.inject_fault("kill", "a")
        lab.wait_for_state("solo")
        lab.inject_fault(recovery, "a")
        lab.wait_until_balanced()

    async def run_hosts():
        async with asyncio.timeout(300), asyncio.TaskGroup() as group:
            host = AuthenticatingHost(status, group, HOST_KEY)
            wrong_key_host = AuthenticatingHost(status, group, bytes(32))
            await host.connect_paths(host.portals)
            for event in [
                (crash_and_recover, "restart"),
                (crash_and_recover, "replace"),
                (lab.run_command, "upgrade", "start", image, "--wait"),
            ]:
                while not all(session.is_live for session in host.sessions.values()):
                    await asyncio.sleep(0.01)
                await host.verify_io_during(*event)
                await wrong_key_host.expect_rejection()
            await host.disconnect_paths()

    asyncio.run(run_hosts())
    assert get_versions(lab.get_status()) == [NEW_VERSION] * 2
