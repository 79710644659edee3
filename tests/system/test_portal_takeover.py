"""Portal takeover, in network namespaces, for hosts that have no Dyad settings."""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest

from conformance.iscsi.client import HOST_IQN, log_in
from conformance.iscsi.test_commands import NON_OPTIMIZED, OPTIMIZED, read_group_states
from firmware_images import (
    NEW_VERSION,
    make_defective_component_image,
    pack_full_image,
    read_manifest,
)
from lab_harness import BUILD_DIRECTORY, CURRENT_IMAGE, PREVIOUS_IMAGE, run_program, wait_until
from portal_harness import (
    IPV6_PORTAL_ADDRESSES,
    PORTAL_ADDRESSES,
    build_host_command,
    build_node_command,
    call_on_host,
    is_withholding,
    kill_portal_service,
    list_node_addresses,
    run_stock_host,
    set_carrier,
    signal_program,
    wait_for_adopted_addresses,
    wait_for_path_counts,
)
from upgrade_harness import get_component_versions, wait_for_components

pytestmark = [
    pytest.mark.timing,
    pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root"),
]

# Without a takeover, the host waits for at least its keep-alive timeout of 5 s.
MAX_WAIT_MS = 2000
# It only shortens the tests: with Linux's 10 s, the host uses its other paths meanwhile.
RECONNECT_FLAG = "--reconnect-delay=300ms"


def create_lab(lab, **options):
    lab.create(network_namespaces=True, host_iqn=HOST_IQN, **options)
    wait_for_adopted_addresses(lab, a=[], b=[])


def build_iscsi_url(lab, address):
    return f"iscsi://{address}:3260/{lab.get_status()['iqn']}/0"


def read_port_identity(lab, url):
    """Returns the device identification page, which has the port's number, group and name."""
    command = build_host_command(lab, "iscsi-inq", "-i", HOST_IQN, "-e", "1", "-c", "131", url)
    return subprocess.run(command, capture_output=True, timeout=60, check=True).stdout


@pytest.mark.parametrize("has_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_addresses_move_after_a_power_loss_and_return(lab, has_ipv6):
    create_lab(lab, **({"ipv6": True} if has_ipv6 else {}))
    addresses = IPV6_PORTAL_ADDRESSES if has_ipv6 else PORTAL_ADDRESSES
    with run_stock_host(lab, RECONNECT_FLAG) as summary:
        for lost_slot, survivor in ("ab", "ba"):
            lab.inject_fault("power-loss", lost_slot)
            wait_for_adopted_addresses(lab, **{survivor: addresses[lost_slot]})
            wait_for_path_counts(lab, *(4 * (slot == survivor) for slot in "ab"))
            assert f"{survivor} also serves" in lab.run_command("status", check=False).stdout

            lab.inject_fault("restart", lost_slot)
            lab.wait_until_balanced()
            wait_for_path_counts(lab, 2, 2)
            assert list_node_addresses(lab, survivor) == addresses[survivor]
            lab.wait_for_writes(100)
    assert summary["longest_wait_ms"] < MAX_WAIT_MS


def test_image_upgrades_the_portal_service_which_then_moves_addresses(lab, tmp_path):
    create_lab(lab)
    with run_stock_host(lab, RECONNECT_FLAG) as summary:
        lab.run_command("upgrade", "start", pack_full_image(tmp_path), "--wait")
        versions = get_component_versions(lab.get_status())
        assert [versions[slot, "dyad-portals"] for slot in "ab"] == [NEW_VERSION] * 2
        wait_for_path_counts(lab, 2, 2)
        lab.inject_fault("power-loss", "a")
        wait_for_adopted_addresses(lab, b=PORTAL_ADDRESSES["a"])
        lab.inject_fault("restart", "a")
        lab.wait_until_balanced()
        lab.run_command("upgrade", "rollback", "--pause-at=restart-portals", "--wait")
        wait_for_path_counts(lab, 2, 2)
        lab.run_command("upgrade", "resume")
        lab.inject_fault("restart", "b")
        wait_until(
            lambda: len(wait_for_components(lab, read_manifest(CURRENT_IMAGE)["version"])) == 7,
            "both dyad-portals to run the previous image",
        )
    assert summary["longest_wait_ms"] < MAX_WAIT_MS


@pytest.mark.parametrize(
    ("commands", "cause"), [("exit 3", "exited with code 3"), ("exec sleep 600", "hung")]
)
def test_defective_portal_service_rolls_every_component_back(lab, tmp_path, commands, cause):
    create_lab(lab)
    image = make_defective_component_image(tmp_path, "dyad-portals", commands)
    message = lab.run_command("upgrade", "start", image, "--wait", check=False).stderr
    assert "in dyad-portals of controller" in message and cause in message
    wait_for_components(lab, read_manifest(CURRENT_IMAGE)["version"])
    wait_for_adopted_addresses(lab, a=[], b=[])


def test_machine_of_a_hung_controller_withholds_its_addresses(lab):
    create_lab(lab)
    with run_stock_host(lab, RECONNECT_FLAG) as summary:
        for name in ("dyad-supervisor", "dyad-controller"):
            signal_program(lab, "a", name, signal.SIGSTOP)
        wait_for_path_counts(lab, 0, 4)
        wait_until(lambda: is_withholding(lab, "a"), "a's machine to withhold its addresses")
        run_program(*build_host_command(lab, "ip", "neighbor", "flush", "dev", "hosts"))
        lab.wait_for_writes(100)
        read_port_identity(lab, build_iscsi_url(lab, PORTAL_ADDRESSES["a"][0]))

        lab.inject_fault("resume", "a")
        lab.wait_until_balanced()
        wait_for_path_counts(lab, 2, 2)
        assert not is_withholding(lab, "a")
    assert summary["longest_wait_ms"] < MAX_WAIT_MS


def test_single_path_host_survives_the_loss_of_the_carrier(lab):
    create_lab(lab)
    portal_flag = f"--portal={PORTAL_ADDRESSES['a'][0]}:4420"
    with run_stock_host(lab, RECONNECT_FLAG, portal_flag) as summary:
        wait_for_path_counts(lab, 1, 0)
        set_carrier(lab, "a", False)
        wait_for_path_counts(lab, 0, 1)
        lab.wait_for_writes(20)
        assert lab.get_status()["state"] == "redundant"
        set_carrier(lab, "a", True)
        wait_for_path_counts(lab, 1, 0)
    # Each move also costs the reconnect delay, and a lost SYN costs 1 s.
    assert summary["longest_wait_ms"] < 2 * MAX_WAIT_MS


def test_iscsi_host_finds_the_same_port_at_the_old_address(lab):
    create_lab(lab)
    address = PORTAL_ADDRESSES["a"][1]
    url = build_iscsi_url(lab, address)
    expected_identity = read_port_identity(lab, url)
    assert read_port_identity(lab, url.replace(address, "198.18.1.21")) != expected_identity
    options = (
        f"driver=iscsi,transport=tcp,portal={address},lun=0,initiator-name={HOST_IQN},"
        f"target={lab.get_status()['iqn']}"
    )
    command = build_host_command(lab, "qemu-io", "--image-opts", options)
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as qemu:

        def run_io(io_command):
            print(io_command, file=qemu.stdin, flush=True)
            assert "4096/4096 bytes" in qemu.stdout.readline()
            qemu.stdout.readline()

        try:
            run_io("write -P 7 0 4k")
            lab.inject_fault("power-loss", "a")
            run_io("read -P 7 0 4k")
            assert read_port_identity(lab, url) == expected_identity
            run_io("write -P 8 0 4k")
            lab.inject_fault("restart", "a")
            wait_for_adopted_addresses(lab, a=[], b=[])
            run_io("read -P 8 0 4k")
            wait_for_path_counts(lab, 1, 0)
        finally:
            qemu.kill()


def test_idle_iscsi_session_is_reset_and_the_adopted_port_is_not_preferred(lab):
    create_lab(lab)
    status = lab.get_status()
    session = call_on_host(lab, log_in, status, "a")
    wait_for_path_counts(lab, 1, 0)
    # A change completes only after an exchange of reports, so b then knows the connection.
    lab.run_command("volume", "move", "vol2", "a")
    lab.wait_until_balanced()
    lab.inject_fault("power-loss", "a")
    with pytest.raises(ConnectionResetError):
        session.receive_reply()
    sessions = [call_on_host(lab, log_in, status, slot) for slot in "ab"]
    for session in sessions:
        session.take_attentions(0)
        assert read_group_states(session, 0) == [NON_OPTIMIZED, OPTIMIZED]
    paths = lab.wait_for_status(lambda latest: len(latest["hosts"][0]["paths"]) == 2, "both paths")
    expected_path = {"controller": "b", "protocol": "iscsi", "portal": "198.18.1.10:3260"}
    assert expected_path in paths["hosts"][0]["paths"]


def test_adopted_port_is_not_preferred_for_a_volume_of_its_owner(lab):
    create_lab(lab)
    lab.run_command("volume", "move", "vol1", "a")
    set_carrier(lab, "a", False)
    status = wait_for_adopted_addresses(lab, b=PORTAL_ADDRESSES["a"])
    read_port_identity(lab, build_iscsi_url(lab, PORTAL_ADDRESSES["a"][0]))
    for slot in "ab":
        session = call_on_host(lab, log_in, status, slot)
        session.take_attentions(0)
        assert read_group_states(session, 0) == [NON_OPTIMIZED, OPTIMIZED]

    set_carrier(lab, "a", True)
    wait_until(lambda: session.take_attentions(0), "b to announce new access states")
    assert read_group_states(session, 0) == [OPTIMIZED, NON_OPTIMIZED]


def test_falsely_suspected_controller_yields_its_addresses(lab):
    create_lab(lab)
    with run_stock_host(lab, RECONNECT_FLAG) as summary:
        lab.inject_fault("cut", "enclosure-a")
        lab.inject_fault("cut", "mirror")
        wait_until(lambda: is_withholding(lab, "a"), "the isolated a to withhold its addresses")
        assert list_node_addresses(lab, "a") == PORTAL_ADDRESSES["a"]
        lab.inject_fault("heal")
        lab.wait_until_balanced()
        wait_for_adopted_addresses(lab, a=[], b=[])
        wait_for_path_counts(lab, 2, 2)
    assert summary["longest_wait_ms"] < MAX_WAIT_MS


@contextmanager
def restart_a_without_its_addresses(lab, address):
    """b keeps them, because it has no mirror session and its only host uses that address."""
    portal = f"[{address}]" if ":" in address else address
    options = (
        f"driver=iscsi,transport=tcp,portal={portal},lun=0,initiator-name={HOST_IQN},"
        f"target={lab.get_status()['iqn']}"
    )
    command = build_host_command(lab, "qemu-io", "--image-opts", options, "-c", "sleep 3600000")
    with subprocess.Popen(command) as qemu:
        try:
            lab.wait_for_status(lambda status: status["hosts"][0]["paths"], "the host's session")
            lab.inject_fault("cut", "mirror")
            lab.inject_fault("restart", "a")
            wait_until(lambda: is_withholding(lab, "a"), "the rebooted a to withhold its addresses")
            yield
        finally:
            qemu.kill()


def test_addresses_return_after_every_process_of_the_holder_is_killed(lab):
    create_lab(lab)
    lab.run_command("controller", "drain", "a")
    lab.inject_fault("power-loss", "a")
    wait_for_adopted_addresses(lab, b=PORTAL_ADDRESSES["a"])
    url = build_iscsi_url(lab, PORTAL_ADDRESSES["a"][0])
    with restart_a_without_its_addresses(lab, PORTAL_ADDRESSES["a"][0]):
        # With no controller left, only the kernel and the end of b's announcements can return them.
        signal_program(lab, "a", "dyad-supervisor", signal.SIGSTOP)
        signal_program(lab, "a", "dyad-controller", signal.SIGKILL)
        lab.inject_fault("kill", "b")
    wait_until(lambda: list_node_addresses(lab, "b") == PORTAL_ADDRESSES["b"], "b's leases to end")
    wait_until(lambda: not is_withholding(lab, "a"), "a's machine to answer for its addresses")
    assert list_node_addresses(lab, "a") == PORTAL_ADDRESSES["a"]
    lab.inject_fault("heal")
    lab.inject_fault("restart", "both")
    lab.wait_for_state("solo")
    lab.run_command("controller", "rejoin", "a")
    wait_for_adopted_addresses(lab, a=[], b=[])
    read_port_identity(lab, url)


def power_off_controller_a(lab, addresses=PORTAL_ADDRESSES):
    lab.inject_fault("power-loss", "a")
    wait_for_adopted_addresses(lab, b=addresses["a"])


def run_ip(lab, namespace, *arguments):
    return run_program(*build_node_command(lab, namespace, "ip", *arguments)).stdout


def wait_for_obstacle(lab, slot, cause):
    """Returns the controller's portal_takeover member."""
    index = "ab".index(slot)
    status = lab.wait_for_status(
        lambda latest: cause in latest["controllers"][index]["portal_takeover"]["cause"], cause
    )
    return status["controllers"][index]["portal_takeover"]


def test_survivor_adopts_the_addresses_after_a_site_outage(lab):
    create_lab(lab)
    power_off_controller_a(lab)
    lab.wait_for_status(lambda status: status["single_copy_bytes"] == 0, "a second copy")
    lab.inject_fault("power-loss", "b")
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("restart", "b")
    lab.wait_for_state("solo")
    wait_for_adopted_addresses(lab, b=PORTAL_ADDRESSES["a"])


def test_partner_adopts_addresses_that_are_removed_with_the_carrier(lab):
    create_lab(lab)
    set_carrier(lab, "a", False)
    run_ip(lab, "a", "address", "flush", "dev", "hosts", "scope", "global")
    wait_for_adopted_addresses(lab, a=[], b=PORTAL_ADDRESSES["a"])
    read_port_identity(lab, build_iscsi_url(lab, PORTAL_ADDRESSES["a"][0]))


def test_adopted_addresses_stay_when_a_new_portal_excludes_takeover(lab):
    create_lab(lab)
    power_off_controller_a(lab)
    portals = [*lab.get_status()["controllers"][1]["iscsi_portals"], "127.0.0.1:3260"]
    lab.run_command("controller", "set-iscsi-portals", "b", *portals)
    wait_for_obstacle(lab, "b", "loopback")
    read_port_identity(lab, build_iscsi_url(lab, PORTAL_ADDRESSES["a"][0]))
    lab.inject_fault("restart", "a")
    wait_until(lambda: list_node_addresses(lab, "b") == PORTAL_ADDRESSES["b"], "b's leases to end")


@pytest.mark.parametrize("has_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_holder_announces_the_return_to_a_machine_without_the_service(lab, has_ipv6):
    create_lab(lab, **({"ipv6": True} if has_ipv6 else {}))
    addresses = IPV6_PORTAL_ADDRESSES if has_ipv6 else PORTAL_ADDRESSES
    power_off_controller_a(lab, addresses)
    mac_addresses = {
        slot: run_ip(lab, slot, "-brief", "link", "show", "hosts").split()[2] for slot in "ab"
    }
    # The host does not probe an unused entry, so only an announcement changes it.
    entry = [addresses["a"][0], "dev", "hosts"]
    stale_entry = [*entry, "lladdr", mac_addresses["b"], "nud", "stale"]
    with restart_a_without_its_addresses(lab, addresses["a"][1]):
        run_ip(lab, "hosts", "neighbor", "replace", *stale_entry)
        kill_portal_service(lab, "a")
        lab.inject_fault("heal")  # b keeps the host's address until a has a mirror session.
        wait_until(lambda: list_node_addresses(lab, "b") == addresses["b"], "b's leases to end")
    wait_until(
        lambda: mac_addresses["a"] in run_ip(lab, "hosts", "neighbor", "show", *entry),
        "the host's neighbor entry to name a",
    )
    wait_for_obstacle(lab, "a", "dyad-portals")


@pytest.mark.parametrize("has_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_isolated_holder_yields_to_a_machine_without_the_service(lab, has_ipv6):
    create_lab(lab, **({"ipv6": True} if has_ipv6 else {}))
    addresses = IPV6_PORTAL_ADDRESSES if has_ipv6 else PORTAL_ADDRESSES
    power_off_controller_a(lab, addresses)
    lab.inject_fault("cut", "mirror")
    lab.inject_fault("cut", "enclosure-b")
    # Without its enclosure link, a cannot announce anything before its service has ended.
    lab.inject_fault("cut", "enclosure-a")
    assert list_node_addresses(lab, "b") == addresses["a"] + addresses["b"]
    lab.inject_fault("restart", "a")
    kill_portal_service(lab, "a")
    wait_until(lambda: list_node_addresses(lab, "b") == addresses["b"], "b's leases to end")


def test_multipath_host_regains_its_paths_to_a_partner_without_a_mirror_link(lab):
    create_lab(lab)
    with run_stock_host(lab, RECONNECT_FLAG):
        power_off_controller_a(lab)
        lab.inject_fault("cut", "mirror")
        lab.inject_fault("restart", "a")
        wait_for_adopted_addresses(lab, a=[], b=[])
        wait_for_path_counts(lab, 2, 2)


def test_hung_service_stops_withholding_and_addresses_return_with_the_carrier(lab):
    create_lab(lab)
    set_carrier(lab, "a", False)
    wait_until(lambda: is_withholding(lab, "a"), "a's machine to withhold its addresses")
    signal_program(lab, "a", "dyad-portals", signal.SIGSTOP)
    wait_for_obstacle(lab, "a", "does not answer")
    # A change completes only after an exchange of reports, so b then knows of the failure.
    lab.run_command("volume", "move", "vol2", "a")
    url = build_iscsi_url(lab, PORTAL_ADDRESSES["a"][0])
    expected_identity = read_port_identity(lab, url)

    set_carrier(lab, "a", True)
    wait_for_adopted_addresses(lab, b=[])
    run_ip(lab, "hosts", "neighbor", "flush", "dev", "hosts")
    assert read_port_identity(lab, url) == expected_identity
    kill_portal_service(lab, "a")


def test_service_keeps_an_adopted_address_that_the_operator_configures(lab):
    create_lab(lab, ipv6=True)
    power_off_controller_a(lab, IPV6_PORTAL_ADDRESSES)
    address, leased_address = IPV6_PORTAL_ADDRESSES["a"]
    run_ip(lab, "b", "address", "replace", f"{address}/64", "dev", "hosts", "nodad")
    takeover = wait_for_obstacle(lab, "b", "is configured on this machine")
    assert takeover["adopted_addresses"] == IPV6_PORTAL_ADDRESSES["a"]
    signal_program(lab, "b", "dyad-portals", signal.SIGTERM)
    wait_until(lambda: leased_address not in list_node_addresses(lab, "b"), "b's lease to end")
    assert address in list_node_addresses(lab, "b")


def test_status_reports_a_service_without_capabilities(lab):
    create_lab(lab)
    kill_portal_service(lab, "b")
    program = BUILD_DIRECTORY / "bin/dyad-portals"
    command = build_node_command(lab, "b", "setpriv", "--bounding-set=-all", program)
    assert "CAP_NET_RAW" in run_program(*command, check=False).stderr
    lab.wait_for_status(
        lambda status: "portal_takeover_failed" in str(status["warnings"]), "the warning"
    )
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    lab.run_job("write", "rw=write bs=64k size=1m")
    assert (
        "no takeover: dyad-portals is not running" in lab.run_command("status", check=False).stdout
    )
    assert list_node_addresses(lab, "b") == PORTAL_ADDRESSES["b"]

    command = build_node_command(lab, "b", "setpriv", "--bounding-set=-all,+net_admin,+net_raw")
    with subprocess.Popen([*command, program]) as service:
        try:
            wait_for_adopted_addresses(lab, b=PORTAL_ADDRESSES["a"])
        finally:
            service.terminate()
    assert list_node_addresses(lab, "b") == PORTAL_ADDRESSES["b"]


def test_service_starts_while_another_process_has_its_abstract_name(lab):
    create_lab(lab)
    kill_portal_service(lab, "b")
    wait_for_obstacle(lab, "b", "dyad-portals is not running")
    script = (
        "import socket, sys; holder = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET);"
        r"holder.bind('\0dyad-portals'); print('bound', flush=True); sys.stdin.read()"
    )
    command = build_node_command(lab, "b", sys.executable, "-c", script)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"bound\n"
        command = build_node_command(lab, "b", BUILD_DIRECTORY / "bin/dyad-portals")
        with subprocess.Popen(command) as service:
            try:
                wait_for_adopted_addresses(lab, b=[])
                assert run_program(*command, check=False).returncode == 1
            finally:
                service.terminate()


def test_service_starts_without_a_writable_socket_directory(lab):
    create_lab(lab)
    kill_portal_service(lab, "b")
    wait_for_obstacle(lab, "b", "dyad-portals is not running")
    script = 'mount -t tmpfs -o ro tmpfs /run/dyad-portals && exec "$0"'
    program = ["unshare", "--mount", "sh", "-c", script, BUILD_DIRECTORY / "bin/dyad-portals"]
    with subprocess.Popen(build_node_command(lab, "b", *program)) as service:
        try:
            wait_for_adopted_addresses(lab, b=[])
        finally:
            service.terminate()


def test_takeover_begins_at_activation_and_outlasts_a_rollback(lab):
    lab.create(network_namespaces=True, firmware=PREVIOUS_IMAGE, format_level=2)
    with run_stock_host(lab, RECONNECT_FLAG) as summary:
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        assert "no takeover: it needs format level 3" in lab.run_command("status").stdout
        assert "portals: adopted" not in (lab.directory / "b.log").read_text()

        lab.run_command("upgrade", "activate")
        wait_for_adopted_addresses(lab, a=[], b=[])
        lab.wait_for_writes(100)
        lab.inject_fault("power-loss", "a")
        wait_for_adopted_addresses(lab, b=PORTAL_ADDRESSES["a"])
        lab.inject_fault("restart", "a")
        lab.wait_until_balanced()

        lab.run_command("upgrade", "rollback", "--wait")
        wait_for_path_counts(lab, 2, 2)
    assert summary["longest_wait_ms"] < MAX_WAIT_MS
    for slot in "ab":
        assert list_node_addresses(lab, slot) == PORTAL_ADDRESSES[slot]
        assert not is_withholding(lab, slot)
