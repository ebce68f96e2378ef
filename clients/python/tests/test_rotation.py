import pytest

from fedfence.rotation import Rotation
from fedfence.server_list import Server, ServerDirectory


@pytest.mark.parametrize(
    ("gateway_count", "was_busy", "has_refused", "expected_kinds"),
    [(5, True, False, "gggggg"), (5, False, False, "ggglgg"), (5, True, True, "ggglgg"), (3, True, False, "gglggg")],
)
def test_voters_are_skipped_only_behind_many_busy_gateways(gateway_count, was_busy, has_refused, expected_kinds):
    names = ["ledger-0", *(f"gateway-{index}" for index in range(gateway_count))]
    rotation = Rotation(
        ServerDirectory([Server("ledger", name, f"{name}:1") for name in names], None).order_servers("ledger")
    )
    for expected_kind in expected_kinds:
        server = rotation.take_server()
        assert server.name.startswith(expected_kind)
        rotation.return_server(server, was_busy=was_busy, has_refused=has_refused)


def test_voters_are_tried_after_busy_gateways_fail():
    names = ["gateway-0", "gateway-1", "gateway-2", "ledger-0", "gateway-3"]
    rotation, tried_names = Rotation([Server("ledger", name, f"{name}:1") for name in names]), []
    for attempt_index in range(6):
        server = rotation.take_server()
        tried_names.append(server.name)
        rotation.return_server(server, was_busy=attempt_index == 0, has_refused=False)
    assert tried_names.index("ledger-0") == 5
