"""DH-HMAC-CHAP with an unmodified Linux host. Debian builds 6.1 without it."""

import pytest

from conformance.guest.nvme_initiator import HOST_NQN, find_disk, list_live_paths, run_connect
from lab_harness import wait_until


def set_secrets(lab, directory, secrets, check=True):
    arguments = ["host", "set-dhchap", "linux"]
    for flag, secret in zip(["secret-file", "controller-secret-file"], secrets, strict=False):
        path = directory / flag
        path.touch(mode=0o600)
        path.write_text(secret + "\n")
        arguments += [f"--{flag}", path]
    return lab.run_command(*arguments, check=check)


def list_arrays_for_discovery(guest):
    """Returns the NQNs for which dyad-nvme-monitor would connect missing paths."""
    monitor = "runpy.run_path('/usr/sbin/dyad-nvme-monitor')"
    script = f"import runpy; print(*{monitor}['map_live_portals']())"
    return guest.run_command(f'python3 -c "{script}"').split()


@pytest.mark.duration(seconds=25)
@pytest.mark.parametrize("guest", ["6.12"], indirect=True)
def test_only_matching_secrets_connect(guest, lab, tmp_path):
    lab.create(volumes=1)
    lab.run_command("host", "add", "linux", "--nqn", HOST_NQN)
    lab.run_command("host", "map", "linux", "--all")
    status = lab.get_status()
    portal = status["controllers"][0]["nvme_portals"][0]
    guest.forward_portals([portal])
    secrets = [
        guest.run_command(f"nvme gen-dhchap-key -m {hash_id} -n {HOST_NQN} -s {key.hex()}").strip()
        for hash_id, key in ((0, b"h" * 32), (1, b"c" * 32), (3, b"o" * 64))
    ]
    host_secret, controller_secret, other_secret = secrets

    def connect_and_read(options, expected_nqns=None):
        run_connect(guest, "connect", portal, f"--nqn={status['nqn']} -k 3600 {options}")
        wait_until(lambda: list_live_paths(guest), "a live path")
        guest.run_command(f"dd if={find_disk(guest, 1)} of=/dev/null bs=4k count=1 iflag=direct")
        if expected_nqns is not None:
            assert list_arrays_for_discovery(guest) == expected_nqns
        guest.run_command("nvme disconnect-all")

    set_secrets(lab, tmp_path, [host_secret, controller_secret])
    connect_and_read(f"-S {host_secret}", expected_nqns=[status["nqn"]])
    connect_and_read(f"-S {host_secret} -C {controller_secret}", expected_nqns=[])
    assert "controller authenticated" in guest.run_command("dmesg")
    for options in ("", f"-S {other_secret}", f"-S {host_secret} -C {other_secret}"):
        with pytest.raises(RuntimeError, match="nvme connect"):
            connect_and_read(options)

    assert "DHHC-1" in set_secrets(lab, tmp_path, [host_secret[:-1]], check=False).stderr
    assert "different key" in set_secrets(lab, tmp_path, [host_secret] * 2, check=False).stderr
    set_secrets(lab, tmp_path, [other_secret])
    connect_and_read(f"-S {other_secret}")

    output = lab.run_command("host", "list", "--json").stdout
    output += (lab.directory / "a.log").read_text()
    assert "does not match the host's secret" in output
    assert "the host rejected the array's" in output
    assert not any(secret in output for secret in secrets)

    lab.run_command("host", "clear-dhchap", "linux")
    connect_and_read("")
