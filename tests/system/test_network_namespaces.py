"""The lab's option --network-namespaces, and `dyad lab exec`."""

import json
import os
import sys
import tomllib
from pathlib import Path

import pytest

from lab_harness import DYAD, run_program

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

CONNECT_SCRIPT = (
    "import socket, sys; socket.create_connection((sys.argv[1], 4420), int(sys.argv[2]))"
)


def run_on_host(lab, *command, check=True):
    return run_program(DYAD, "lab", "exec", lab.directory, "--", *command, check=check)


@pytest.mark.timing
def test_cut_drops_packets_and_down_removes_the_namespaces(lab):
    lab.create(network_namespaces=True)
    assert run_on_host(lab, "sh", "-c", "exit 7", check=False).returncode == 7
    routes = json.loads(run_on_host(lab, "ip", "--json", "route").stdout)
    assert {route["dst"] for route in routes} == {"198.18.0.0/24", "198.18.1.0/24"}

    connect = [sys.executable, "-c", CONNECT_SCRIPT, "198.18.1.10"]
    lab.inject_fault("cut", "hosts-a")
    lab.inject_fault("cut", "hosts-b")
    assert "timed out" in run_on_host(lab, *connect, 1, check=False).stderr
    lab.inject_fault("heal")
    run_on_host(lab, *connect, 60)

    profile = tomllib.loads((lab.directory / "profile.toml").read_text())
    lab.stop()
    assert not Path(profile["network_namespace"]).exists()
    lab.start()
    lab.inject_fault("power-loss", "a")
    lab.wait_for_state("solo")
    lab.inject_fault("restart", "a")
    lab.wait_until_balanced()
    lab.run_job("write", "rw=write bs=64k size=1m")


def test_ipv6_needs_network_namespaces(lab):
    assert "--ipv6 needs --network-namespaces" in lab.create(ipv6=True, check=False).stderr
