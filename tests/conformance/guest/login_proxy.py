"""A loopback iSCSI proxy that can interrupt a login."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Callable


class LoginProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, server_portal: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.portal = f"127.0.0.1:{self.server_address[1]}"
        self._target_port = int(server_portal.split(":")[1])
        self._interruptions: dict[int, Callable[[], None]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def interrupt_login(self, response_index: int, action: Callable[[], None]) -> None:
        """Once, runs action and closes the connection in place of passing that response on."""
        self._interruptions[response_index] = action

    def finish_request(self, client: socket.socket, _address: object) -> None:
        # A close before the first request can stop open-iscsi 2.1.8's recovery (docs/iscsi.md).
        select.select([client], [], [])
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self._target_port)) as target,
        ):
            response_index = 0
            while True:
                source = select.select([client, target], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is target and data[0] == 0x23:
                    if action := self._interruptions.pop(response_index, None):
                        action()
                        return
                    response_index += 1
                (client if source is target else target).sendall(data)
