"""A loopback TCP proxy that can delay what clients send until after they have disconnected."""

import contextlib
import socket
import threading


class DelayingProxy:
    """The server never sees a client close its connection while the proxy exists."""

    def __init__(self, server_portal: str) -> None:
        address, port = server_portal.split(":")
        self._server_address = (address, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.portal = f"127.0.0.1:{self._listener.getsockname()[1]}"
        # For each connection, what the server has sent since start_delay.
        self.late_replies: list[bytearray] = []
        self._sockets = [self._listener]
        self._has_delayed = False
        self._is_released = threading.Event()

    def __enter__(self) -> "DelayingProxy":
        threading.Thread(target=self._accept_connections, daemon=True).start()
        return self

    def __exit__(self, *_exception: object) -> None:
        for open_socket in self._sockets:
            with open_socket, contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)
        self._is_released.set()

    def start_delay(self) -> None:
        """Holds the clients' bytes, records the server's, and refuses new connections."""
        self._has_delayed = True
        self._listener.shutdown(socket.SHUT_RDWR)

    def deliver_delayed_bytes(self) -> None:
        self._is_released.set()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                server = socket.create_connection(self._server_address)
                self._sockets += [client, server]
                for connection in (client, server):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for relay in (self._relay_requests, self._relay_replies):
                    threading.Thread(target=relay, args=(client, server), daemon=True).start()

    def _relay_requests(self, client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if self._has_delayed:
                    self._is_released.wait()
                server.sendall(data)

    def _relay_replies(self, client: socket.socket, server: socket.socket) -> None:
        late_reply = bytearray()
        self.late_replies.append(late_reply)
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                if self._has_delayed:
                    late_reply.extend(data)
                else:
                    client.sendall(data)
