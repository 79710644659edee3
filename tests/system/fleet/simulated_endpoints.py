"""Upgrades and rolls back simulated arrays: HTTPS management endpoints with no storage behind them.

Usage, in tests/: python3 -m system.fleet.simulated_endpoints DIRECTORY [--arrays 1000]
"""

import argparse
import asyncio
import copy
import json
import multiprocessing
import os
import resource
import ssl
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from firmware_images import read_manifest
from lab_harness import CURRENT_IMAGE, PREVIOUS_IMAGE, Lab, run_program
from system.fleet.fleet_commands import Fleet, read_events

ARRAYS_PER_DOMAIN = 10


class SimulatedArray:
    """Serves a copy of a real array's status. An upgrade or rollback takes a fixed time."""

    def __init__(self, status, new_image, operation_seconds):
        self.upgrade = copy.deepcopy(status["upgrade"])
        self.status = status | {"upgrade": self.upgrade}
        self.images = {"start": new_image, "rollback": self.upgrade["target"]}
        self.operation_seconds = operation_seconds
        self.command_count = 0

    def start_operation(self, action):
        image = self.images[action]
        self.command_count += 1
        self.upgrade.update(
            source=self.images["rollback"],
            target=self.images["start"],
            assigned=dict.fromkeys("ab", image["id"]),
            phase="upgrading" if action == "start" else "rolling-back",
            in_progress=True,
        )
        final_state = {
            "running": dict.fromkeys("ab", image),
            "phase": "complete" if action == "start" else "rolled-back",
            "in_progress": False,
        }
        loop = asyncio.get_running_loop()
        loop.call_later(self.operation_seconds, self.upgrade.update, final_state)

    def handle_request(self, action, parameters):
        """Returns the HTTP status and the document."""
        if action in ("ping", "status"):
            return 200, self.status
        if action == "check":
            return 200, {"obstacles": []}
        if parameters["if_revision"] != self.upgrade["revision"]:
            return 409, {"error": {"code": "failed_precondition", "message": "if_revision"}}
        self.upgrade.update(note=parameters["note"], revision=self.upgrade["revision"] + "x")
        if action != "note":
            self.start_operation(action)
        return 200, self.upgrade

    async def serve_connection(self, reader, writer):
        try:
            request_line, *header_lines = (
                (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
            )
            headers = dict(line.lower().split(": ", 1) for line in header_lines if line)
            if "expect" in headers:
                writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            await reader.readexactly(int(headers.get("content-length", 0)))
            url = urlsplit(request_line.split()[1])
            code, document = self.handle_request(Path(url.path).name, dict(parse_qsl(url.query)))
            body = json.dumps(document)
            header = f"HTTP/1.1 {code} \r\nDyad-Generation: 1\r\nContent-Length: {len(body)}"
            writer.write(f"{header}\r\n\r\n{body}".encode())
        except (OSError, asyncio.IncompleteReadError):
            pass  # The client cancels a request once the other controller has answered.
        writer.close()


def record_real_status(directory):
    lab = Lab(directory / "template")
    lab.create(volumes=96, firmware=PREVIOUS_IMAGE)
    try:
        return lab.wait_for_status(lambda status: status["upgrade"]["target"], "an assigned image")
    finally:
        lab.stop("--remove")


def create_credentials(directory):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=array"
    run_program(*command.split(), "-keyout", "key.pem", "-out", "certificate.pem", cwd=directory)
    (directory / "token").touch(0o600)
    (directory / "token").write_text(os.urandom(16).hex())


async def serve_arrays(directory, arrays, pipe):
    """Serves each array on two loopback ports, until pipe asks for the arrays' final states."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    for name, array in arrays:
        array.status["nqn"] = name
        profile = f'nqn = "{name}"\ncertificate_file = "certificate.pem"\ntoken_file = "token"\n'
        for slot in "ab":
            server = await asyncio.start_server(array.serve_connection, "127.0.0.1", 0, ssl=context)
            port = server.sockets[0].getsockname()[1]
            profile += f'[controller.{slot}]\nmanagement_address = "127.0.0.1:{port}"\n'
        (directory / f"{name}.toml").write_text(profile)
    pipe.send("ready")
    await asyncio.to_thread(pipe.recv)
    pipe.send({(array.command_count, array.upgrade["phase"]) for _, array in arrays})


def start_server_process(directory, arrays):
    """Returns the pipe to a process that runs serve_arrays."""
    pipe, server_pipe = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=lambda: asyncio.run(serve_arrays(directory, arrays, server_pipe)), daemon=True
    ).start()
    server_pipe.close()
    assert pipe.recv() == "ready"
    return pipe


def write_inventory(directory, names):
    tables = [
        f'[[array]]\nname = "{name}"\nprofile = "{name}.toml"\n'
        f'failure_domain = "rack{index // ARRAYS_PER_DOMAIN + 1}"\n'
        for index, name in enumerate(names)
    ]
    (directory / "fleet.toml").write_text("".join(tables))


def measure_command(fleet, *arguments):
    with fleet.start_command(*arguments) as process:
        done_count = sum(state == "done" for _, state in read_events(process))
        _, wait_status, usage = os.wait4(process.pid, 0)
    assert wait_status == 0
    return {
        "simulated_arrays": done_count,
        "seconds": fleet.load_report(arguments[0])["duration_seconds"],
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_memory_mib": usage.ru_maxrss // 1024,
    }


def run_simulation(directory, array_count, operation_seconds):
    directory.mkdir(parents=True)
    status = record_real_status(directory)
    new_image = read_manifest(CURRENT_IMAGE)
    names = [f"simulated{number}" for number in range(1, array_count + 1)]
    arrays = [(name, SimulatedArray(status, new_image, operation_seconds)) for name in names]
    create_credentials(directory)
    write_inventory(directory, names)
    # One process cannot keep up with the TLS handshakes of a large fleet.
    process_count = min(len(os.sched_getaffinity(0)), array_count)
    pipes = [
        start_server_process(directory, arrays[index::process_count])
        for index in range(process_count)
    ]
    result = {
        "upgrade": measure_command(Fleet(directory), "upgrade", CURRENT_IMAGE, "--soak=0"),
        "rollback": measure_command(Fleet(directory), "rollback"),
    }
    for pipe in pipes:
        pipe.send("stop")
        assert pipe.recv() == {(2, "rolled-back")}
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="gets the inventory and the reports")
    parser.add_argument("--arrays", type=int, default=1000)
    parser.add_argument("--operation-seconds", type=float, default=2)
    arguments = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    directory = arguments.directory.resolve() / "simulated"
    result = run_simulation(directory, arguments.arrays, arguments.operation_seconds)
    print(json.dumps(result, indent=2))


if __name__ == "__main__":
    main()
