"""The order in which a consent write tries the servers."""

from fedfence.server_list import MAX_REPLACEABLE_GATEWAY_COUNT, Server

# A backlog's connections must not grow with the number of gateways.
_MAX_OPEN_ATTEMPT_COUNT = 3


class WriteRotation:
    """A gateway may be paused or partitioned, so attempts at gateways never count toward a majority."""

    def __init__(self, servers: list[Server]) -> None:
        # The servers without an open attempt, least recently tried first.
        self._idle_servers = list(servers)
        gateway_count = sum(server.is_gateway for server in servers)
        self.has_many_gateways = gateway_count > MAX_REPLACEABLE_GATEWAY_COUNT
        self.majority_count = (len(servers) - gateway_count) // 2 + 1
        self.open_gateway_count = self._open_voter_count = 0
        self._was_last_attempt_at_gateway = False

    def find_server(self, *, is_overdue: bool, is_confirmed: bool = False) -> Server | None:
        """Return the next attempt's server, or None if no further attempt may be open.

        A write that `is_overdue` has at most one attempt at a gateway, and sends at least every second one to a voter.
        One that `is_confirmed`, by a gateway's answer to a probe, starts no attempt at a voter.
        """
        # Attempts at a majority of the voters include one at a member of any majority that can commit.
        max_voter_count = min(self.majority_count, _MAX_OPEN_ATTEMPT_COUNT)
        if self.open_gateway_count + self._open_voter_count >= max(_MAX_OPEN_ATTEMPT_COUNT, max_voter_count + 1):
            return None
        allows_voter = self._open_voter_count < max_voter_count and not is_confirmed
        allows_gateway = self.open_gateway_count <= 1
        if is_overdue and not is_confirmed:
            allows_gateway = self.open_gateway_count == 0 and not (allows_voter and self._was_last_attempt_at_gateway)
        elif self.has_many_gateways and not allows_gateway:
            return None
        allowed = (server for server in self._idle_servers if (allows_gateway if server.is_gateway else allows_voter))
        return next(allowed, None)

    def take_server(self, server: Server) -> None:
        self._idle_servers.remove(server)
        self._was_last_attempt_at_gateway = server.is_gateway
        self._add_open_attempts(server, 1)

    def return_server(self, server: Server) -> None:
        self._idle_servers.append(server)
        self._add_open_attempts(server, -1)

    def _add_open_attempts(self, server: Server, count: int) -> None:
        if server.is_gateway:
            self.open_gateway_count += count
        else:
            self._open_voter_count += count
