"""A TCP proxy on loopback that adds a round trip."""

import contextlib
import queue
import socket
import threading
import time


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def forward_delayed_bytes(source, destination, round_trip_seconds):
    chunks, handshake_end_time = queue.Queue(), time.monotonic() + round_trip_seconds

    def read_chunks():
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((max(time.monotonic(), handshake_end_time) + round_trip_seconds / 2, data))
        chunks.put(None)

    start_thread(read_chunks)
    with contextlib.suppress(OSError):
        while chunk := chunks.get():
            delivery_time, data = chunk
            time.sleep(max(delivery_time - time.monotonic(), 0))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def start_proxy(address, round_trip_seconds):
    """Returns the value of --route for address."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client, _ = listener.accept()
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", int(address.split(":")[1])))
                for source, destination in ((client, server), (server, client)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    start_thread(forward_delayed_bytes, source, destination, round_trip_seconds)

    start_thread(accept_connections)
    return f"{address}=127.0.0.1:{listener.getsockname()[1]}"
