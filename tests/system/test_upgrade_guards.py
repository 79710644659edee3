"""An upgrade that would fail a host's I/O is refused beforehand."""

from conformance.iscsi.client import HOST_IQN, log_in
from lab_harness import CURRENT_IMAGE, DYAD, run_program


def test_upgrade_from_the_previous_release_is_refused_beside_single_path_sessions(lab, tmp_path):
    lab.create(firmware="previous", host_iqn=HOST_IQN)
    _sessions = [log_in(lab.get_status(), slot) for slot in "ab"]
    lab.wait_for_status(lambda status: len(status["hosts"][0]["paths"]) == 2, "both sessions")
    cause = "host host1 may have iSCSI sessions without multipath"

    lab.expect_failure(cause, "upgrade", "start", CURRENT_IMAGE)
    assert cause in lab.run_command("upgrade", "check", CURRENT_IMAGE, check=False).stdout
    inventory_path = tmp_path / "fleet.toml"
    inventory_path.write_text(f"[[array]]\nname = 'a1'\nprofile = '{lab.directory}/profile.toml'\n")
    fleet_command = [DYAD, "fleet", "upgrade", CURRENT_IMAGE, "--inventory", inventory_path]
    result = run_program(*fleet_command, "--array-timeout=1s", check=False, cwd=tmp_path)
    assert cause in result.stderr
    assert lab.get_status()["upgrade"]["phase"] == "none"

    upgrade = lab.run_json("upgrade", "start", CURRENT_IMAGE, "--assume-multipath")
    assert upgrade["phase"] == "upgrading"
