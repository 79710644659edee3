"""The guest's open-iscsi and multipathd."""

import time

from conformance.guest.linux_guest import Guest
from conformance.iscsi.client import HOST_IQN
from lab_harness import Lab, wait_until


def list_portals(lab: Lab, protocol: str = "iscsi") -> list[str]:
    controllers = lab.get_status()["controllers"]
    return [portal for controller in controllers for portal in controller[f"{protocol}_portals"]]


def start_iscsid(guest: Guest) -> None:
    guest.run_command(f"""
        modprobe --all iscsi_tcp scsi_dh_alua sd_mod dm-multipath dm-service-time
        mkdir -p /run/lock
        echo root:x:0:0::/:/bin/sh >>/etc/passwd
        echo InitiatorName={HOST_IQN} >/etc/iscsi/initiatorname.iscsi
        iscsid
    """)


def log_in_to_all_portals(guest: Guest, lab: Lab, has_host_settings: bool = True) -> None:
    """The caller has forwarded the portals."""
    start_iscsid(guest)
    portal = list_portals(lab)[0]
    if has_host_settings:
        guest.run_command(f"dyad-iscsi-login {portal}")
    else:
        guest.run_command(f"""
            printf 'defaults {{\\nfind_multipaths yes\\n}}\\n' >/etc/multipath/conf.d/dyad.conf
            iscsiadm --mode discovery --type sendtargets --portal {portal} --login
        """)
    guest.run_command(
        "udevadm settle --timeout=900; multipathd -d >/run/multipathd.log 2>&1 &",
        timeout_seconds=900,
    )
    wait_for_all_paths(guest, lab)


def list_paths(guest: Guest, wildcards: str) -> list[list[str]]:
    """Returns each path's SCSI host and LUN, and the values of multipathd's format wildcards."""
    output = guest.run_command(f"multipathd show paths raw format 'path %i {wildcards}' || true")
    rows = [line.split()[1:] for line in output.splitlines() if line.startswith("path ")]
    return [[*address.split(":")[::3], *values] for address, *values in rows]


def wait_for_all_paths(guest: Guest, lab: Lab) -> None:
    """Waits until each volume has four usable paths, of which the owner's have priority 50."""

    def has_expected_paths() -> bool:
        time.sleep(1)  # Polling is expensive for an emulated CPU.
        status = lab.wait_for_state("redundant")
        portals = guest.run_command("""
            cd /sys/class/iscsi_host
            for host in host*; do
              set -- $host/device/session*/iscsi_session/*/tpgt
              read tag <$1
              echo ${host#host} $tag
            done
        """)
        tag_by_host = dict(map(str.split, portals.splitlines()))
        paths = [
            [lun, tag_by_host[host], *states]
            for host, lun, *states in list_paths(guest, "%t %T %p")
        ]
        return sorted(paths) == sorted(
            [str(volume["lun"]), tag, "active", "ready", "50" if volume["owner"] == slot else "10"]
            for volume in status["volumes"]
            for tag, slot in zip("1234", "abab", strict=True)
        )

    wait_until(has_expected_paths, "multipathd's paths to match the array's status", timeout=300)


def list_disks(guest: Guest) -> dict[int, str]:
    """Returns the multipath devices by LUN."""
    return {int(lun): f"/dev/mapper/{name}" for _, lun, name in list_paths(guest, "%m")}
