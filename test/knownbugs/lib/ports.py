"""Reserves loopback TCP ports as the package freeport does, with UDP sockets that last until the process exits."""

import random
import socket
from contextlib import ExitStack, suppress

reservations = ExitStack()


def reserve_ports(port_count):
    """Returns the first of port_count consecutive ports below the ephemeral range."""
    for _ in range(100):
        base_port = random.randrange(20000, 30000)
        with suppress(OSError), ExitStack() as stack:
            for port in range(base_port, base_port + port_count):
                stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            reservations.enter_context(stack.pop_all())
            return base_port
    raise OSError(f"no range of {port_count} free loopback ports")
