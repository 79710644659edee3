"""The audit log of format level 4 and its forwarding, on real processes."""

import re
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

from access_harness import issue_certificate
from api_harness import send_request
from lab_harness import CURRENT_IMAGE, DYAD, run_program, wait_until

MESSAGE_PATTERN = re.compile(
    r"<(109|110)>1 \d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z [!-~]+ dyad - audit "
    r'\[meta sequenceId="(?P<sequence>\d+)"\] array=[-\w]+ sequence=(?P=sequence) '
    r"token=[!-~]+ client=[!-~]+ request=(?P<request>[ -~]+)"
)


class SyslogServer:
    """Receives the frames of RFC 5425 on loopback. Its port stays bound through an outage."""

    def __init__(self, directory, names="IP:127.0.0.1,DNS:localhost"):
        self.authority = issue_certificate(directory, "syslog-authority")
        identity = issue_certificate(directory, "syslog", self.authority, names)
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(identity.certificate, identity.key)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.mode = "serve"
        self.dropped_count = 0
        self.streams = []
        self.thread = threading.Thread(target=self.accept_connections)
        self.thread.start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                with self.listener.accept()[0] as connection, suppress(OSError):
                    connection.settimeout(10)
                    self.serve_connection(connection)

    def serve_connection(self, connection):
        mode = self.mode
        self.dropped_count += mode != "serve"
        if mode == "refuse":
            return
        with self.context.wrap_socket(connection, server_side=True) as stream:
            if mode == "serve":
                self.streams.append(stream.makefile("rb").read())
            elif mode == "close unread":
                socket.socket.recv(stream, 1, socket.MSG_PEEK)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.thread.join()
        self.listener.close()

    def list_requests(self):
        """Returns each entry's request by its sequence."""
        requests = {}
        for stream in list(self.streams):
            offset = 0
            while offset < len(stream):
                start = stream.index(b" ", offset) + 1
                offset = start + int(stream[offset:start])
                match = MESSAGE_PATTERN.fullmatch(stream[start:offset].decode("ascii"))
                assert match, stream[start:offset]
                requests[int(match["sequence"])] = match["request"]
        return requests

    def get_flags(self, host="127.0.0.1"):
        return f"--syslog=tls://{host}:{self.port}", f"--ca-file={self.authority.certificate}"

    def wait_until_complete(self, lab):
        expected = {entry["sequence"]: entry["request"] for entry in list_entries(lab)}
        wait_until(lambda: self.list_requests() == expected, "the server to have every entry")


@pytest.fixture
def syslog(tmp_path):
    with closing(SyslogServer(tmp_path)) as server:
        yield server


def list_entries(lab, *flags):
    return lab.run_json("audit", *flags)["entries"]


def list_sequences(lab, *flags):
    return [entry["sequence"] for entry in list_entries(lab, *flags)]


def make_routine_changes(lab, count, slot="a"):
    def change_limit(index):
        return send_request(lab, slot, "POST", "/v1/volumes/vol1/limits", {"max_iops": 99 + index})

    with ThreadPoolExecutor(4) as pool:
        assert {status for status, _ in pool.map(change_limit, range(count))} == {200}


def test_deletion_outlasts_a_flood_and_the_swap_of_each_controller(lab, tmp_path):
    lab.create()
    lab.run_command("volume", "delete", "vol2", "--force")
    make_routine_changes(lab, 1100)
    for slot in "ab":
        lab.inject_fault("replace", slot)
        lab.wait_until_balanced()
    token_path = tmp_path / "token"
    config_path = lab.directory / "a.toml"
    run_program(DYAD, "node", "reset-token", "--config", config_path, "--output", token_path)
    token_path.replace(lab.directory / "token")

    entries = list_entries(lab)
    assert [entry["sequence"] for entry in entries] == list(range(1, 1103))
    assert [entry["request"].split()[:2] for entry in entries if entry["critical"]] == [
        ["DELETE", "/v1/volumes/vol2"],
        ["dyad", "node"],
    ]
    assert list_sequences(lab, "--limit=2") == [1101, 1102]
    assert list_sequences(lab, "--after=0", "--limit=1001") == list(range(1, 1002))
    assert list_sequences(lab, "--after=5", "--before=8") == [6, 7]
    make_routine_changes(lab, 1)
    assert list_entries(lab)[:-1] == entries


def test_entries_survive_an_activation_and_a_rollback(lab):
    lab.create(firmware="previous", volumes=1)
    lab.run_command("volume", "delete", "vol1", "--force")
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    lab.run_command("upgrade", "activate")
    lab.wait_for_status(lambda status: not status["upgrade"]["in_progress"], "the activation")
    lab.run_command("host-group", "create", "cluster")
    lab.expect_failure("dyad host-group delete", "upgrade", "rollback")
    lab.run_command("host-group", "delete", "cluster")
    requests = [entry["request"] for entry in list_entries(lab)]
    lab.run_command("upgrade", "rollback", "--wait")

    entries = list_entries(lab)
    assert "critical" not in entries[0], "release 1.3.0 answers"
    assert [entry["request"] for entry in entries[:-1]] == requests
    assert [entry["sequence"] for entry in entries] == list(range(1, len(requests) + 2))


def test_forwarding_has_no_gap_after_outages_and_a_failover(lab, syslog):
    lab.create()
    make_routine_changes(lab, 3)
    assert lab.run_json("audit", "forward", *syslog.get_flags("localhost"))["error"] is None
    syslog.wait_until_complete(lab)

    for mode in ("refuse", "close at once", "close unread"):
        syslog.mode = mode
        target_count = syslog.dropped_count + 2
        make_routine_changes(lab, 3)
        wait_until(lambda count=target_count: syslog.dropped_count >= count, "two attempts")
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    make_routine_changes(lab, 3, "b")
    wait_until(lambda: lab.run_json("audit", "forward")["error"], "the error")
    syslog.mode = "serve"
    syslog.wait_until_complete(lab)

    lab.run_command("audit", "forward", "--off")
    syslog.wait_until_complete(lab)
    assert lab.run_json("audit", "forward")["syslog"] is None


def test_text_of_a_client_stays_in_its_message(lab, syslog):
    lab.create()
    lab.run_command("audit", "forward", *syslog.get_flags())
    note = '"] 12 <13>1 - [x y="z\\'
    assert send_request(lab, "a", "POST", "/v1/upgrade/note", {"note": note})[0] == 200
    syslog.wait_until_complete(lab)
    assert "12 <13>1" in syslog.list_requests()[2]


def test_forwarding_refuses_a_server_that_it_cannot_verify(lab, tmp_path):
    lab.create()
    with closing(SyslogServer(tmp_path, names="DNS:other.example.com")) as server:
        url_flag, ca_flag = server.get_flags()
        lab.expect_failure("IP address mismatch", "audit", "forward", url_flag, ca_flag)
        lab.expect_failure("hostname mismatch", "audit", "forward", *server.get_flags("localhost"))
        lab.expect_failure("unable to get local issuer", "audit", "forward", url_flag)
        lab.expect_failure("expected tls://", "audit", "forward", url_flag.replace("tls", "udp"))

        server.mode = "refuse"
        lab.run_command("audit", "forward", url_flag, ca_flag)
        server.mode = "serve"
        log_path = lab.directory / "a.log"
        wait_until(lambda: "is not trusted" in log_path.read_text(), "a refused attempt")
        assert server.list_requests() == {}
