"""The order in which one call tries the servers."""

from fedfence.server_list import MAX_REPLACEABLE_GATEWAY_COUNT, Server


class Rotation:
    """Yields servers in turn. It skips the voters while many gateways are only slow, to protect the leader."""

    def __init__(self, servers: list[Server]) -> None:
        # The servers without an open attempt.
        self.idle_servers = servers
        self._gateway_count = sum(server.is_gateway for server in servers)
        self._has_refusal = False
        # After this many attempts have failed to connect, the gateways count as down instead of busy.
        self._remaining_failure_count = 0

    def take_server(self) -> Server:
        are_gateways_busy = self._remaining_failure_count > 0 and not self._has_refusal
        skips_voters = self._gateway_count > MAX_REPLACEABLE_GATEWAY_COUNT and are_gateways_busy
        server = next(server for server in self.idle_servers if server.is_gateway or not skips_voters)
        self.idle_servers.remove(server)
        return server

    def return_server(self, server: Server, *, was_busy: bool, has_refused: bool) -> None:
        """Record a failed attempt. A busy server accepted or shed the connection. One without a majority refuses."""
        self.idle_servers.append(server)
        if server.is_gateway:
            self._remaining_failure_count = self._gateway_count if was_busy else self._remaining_failure_count - 1
            self._has_refusal |= has_refused
