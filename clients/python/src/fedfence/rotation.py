"""The order in which one call tries the servers."""

from fedfence.server_list import MAX_REPLACEABLE_GATEWAY_COUNT, Server


class Rotation:
    """Yields servers in turn. It skips the voters while many gateways are only slow, to protect the leader."""

    def __init__(self, servers: list[Server]) -> None:
        # The servers without an open attempt.
        self.idle_servers = servers
        self._has_many_gateways = sum(server.is_gateway for server in servers) > MAX_REPLACEABLE_GATEWAY_COUNT
        self._has_busy_gateway = self._has_refusal = False

    def take_server(self) -> Server:
        skips_voters = self._has_many_gateways and self._has_busy_gateway and not self._has_refusal
        server = next(server for server in self.idle_servers if server.is_gateway or not skips_voters)
        self.idle_servers.remove(server)
        return server

    def return_server(self, server: Server, *, was_busy: bool, has_refused: bool) -> None:
        """Record a failed attempt. A busy server accepted or shed the connection. One without a majority refuses."""
        self.idle_servers.append(server)
        self._has_busy_gateway |= server.is_gateway and was_busy
        self._has_refusal |= server.is_gateway and has_refused
