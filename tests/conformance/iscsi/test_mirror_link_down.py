"""With the mirror link down, the controller that the iSCSI hosts reach serves them."""

import contextlib
import os

import pytest

from conformance.iscsi.client import (
    GOOD,
    HOST_IQN,
    OPERATIONAL_TO_FULL_FEATURE,
    Session,
    get_portal,
    log_in,
)
from lab_harness import wait_until

SERVICE_UNAVAILABLE = 0x301


def has_one_owner_and_two_controllers(status):
    return (
        status["state"] == "solo"
        and len({volume["owner"] for volume in status["volumes"]}) == 1
        and all(entry["online"] and entry["serving"] for entry in status["controllers"])
    )


@pytest.fixture
def status(lab):
    lab.create(volumes=2, block_size=512, link_faults=True, host_iqn=[HOST_IQN])
    boot_ids = [entry["boot_id"] for entry in lab.wait_until_balanced()["controllers"]]
    lab.inject_fault("cut", "mirror")
    return lab.wait_for_status(
        lambda status: (
            has_one_owner_and_two_controllers(status)
            and [entry["boot_id"] for entry in status["controllers"]] != boot_ids
        ),
        "the reboot of the fenced controller",
    )


@pytest.mark.timing
def test_partner_takes_over_when_the_owners_session_is_silent(status):
    owner = status["volumes"][0]["owner"]
    partner = "b" if owner == "a" else "a"
    data = os.urandom(512)
    # The client answers no NOP-In while it executes no command.
    silent_session = log_in(status, owner)
    assert silent_session.write_blocks(0, 0, data) == GOOD

    def try_login():
        with contextlib.suppress(ConnectionError):
            session = Session(get_portal(status, partner))
            response = session.exchange_login(
                OPERATIONAL_TO_FULL_FEATURE, InitiatorName=HOST_IQN, TargetName=status["iqn"]
            )
            assert response.login_status in (0, SERVICE_UNAVAILABLE)
            return session if response.login_status == 0 else None

    session = wait_until(try_login, f"a login at controller {partner}")
    session.take_attentions(0)
    assert session.read_blocks(0, 0) == data
