"""Host groups and the renaming of volumes, on real processes."""

from access_harness import create_client
from lab_harness import DYAD, run_program

MEMBER_NQN = "nqn.2025-01.com.example:node1"


def create_cluster(lab):
    """Returns a provisioner, which has put node1 into the group and left node2 outside."""
    lab.create(format_level=4)
    client = create_client(lab, "automation", "--role", "provisioner")
    for name in ("ledger", "archive", "boot"):
        client.run_command("volume", "create", name, "--size", "8MiB")
    for name in ("node1", "node2"):
        names = (f"--nqn=nqn.2025-01.com.example:{name}", f"--iqn=iqn.2025-01.com.example:{name}")
        client.run_command("host", "add", name, *names)
    client.run_command("host-group", "create", "cluster", "node1")
    client.run_command("host-group", "map", "cluster", "ledger")
    return client


def get_host(lab, name):
    return next(host for host in lab.run_json("host", "list")["hosts"] if host["name"] == name)


def test_members_get_and_lose_the_volumes_of_their_group(lab):
    client = create_cluster(lab)
    default_lun = next(
        volume["lun"]
        for volume in lab.run_json("volume", "list")["volumes"]
        if volume["name"] == "archive"
    )
    client.run_command("host", "map", "node2", "boot", "--lun", str(default_lun))
    client.run_command("host-group", "add", "cluster", "node2")
    client.run_command("host-group", "map", "cluster", "archive", "--read-only")
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")

    first, second = get_host(lab, "node1"), get_host(lab, "node2")
    assert second["luns"] == first["luns"] | {"boot": default_lun}
    assert first["read_only_volumes"] == second["read_only_volumes"] == ["archive"]
    assert "read-only" in lab.run_command("host-group", "list").stdout
    client.expect_failure("needs the role admin", "host-group", "map", "cluster", "archive")
    lab.expect_failure("through host group 'cluster'", "host", "unmap", "node2", "ledger")
    lab.expect_failure("cannot map all volumes", "host", "map", "node2", "--all")

    lab.run_command("host-group", "remove", "cluster", "node2")
    assert get_host(lab, "node2")["volumes"] == ["boot"]
    lab.run_command("volume", "delete", "archive", "--force")
    (group,) = lab.run_json("host-group", "list")["host_groups"]
    assert [mapping["volume"] for mapping in group["mappings"]] == ["ledger"]
    lab.run_command("host-group", "delete", "cluster")
    assert get_host(lab, "node1")["volumes"] == ["ledger"]


def test_connected_member_keeps_its_volume_through_a_rename(lab):
    create_cluster(lab)
    with lab.run_load("load", "rw=randrw rate_iops=200", f"--host-nqn={MEMBER_NQN}") as history:
        lab.expect_failure("already exists", "volume", "rename", "ledger", "boot")
        assert lab.run_json("volume", "rename", "ledger", "books")["name"] == "books"
        lab.expect_failure("is connected", "host-group", "unmap", "cluster", "books")
        lab.expect_failure("is connected", "host-group", "remove", "cluster", "node1")
        lab.inject_fault("kill", "a")
        lab.wait_for_writes(20)
    run_program(DYAD, "check", history)
    assert get_host(lab, "node1")["volumes"] == ["books"]
