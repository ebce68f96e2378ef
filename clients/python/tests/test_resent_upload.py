import json
from http import HTTPStatus

import pytest
from conftest import TIMEOUT_SECONDS, wait_until
from test_participant import build_participant

from fedfence import RefusalError, UnavailableError
from fedfence.connection import Connection


@pytest.mark.parametrize(
    ("first_error", "expected_type"),
    [(None, RefusalError), (ConnectionResetError, UnavailableError), (TimeoutError, UnavailableError)],
)
def test_round_closed_is_a_refusal_only_for_the_first_copy(study, patient, monkeypatch, first_error, expected_type):
    exchange_messages, statuses = Connection._exchange_messages, []

    def refuse_upload(connection, path, *arguments):
        response = exchange_messages(connection, path, *arguments)
        if path != "/v2/upload":
            return response
        statuses.append(response[0])
        if first_error and len(statuses) == 1:
            raise first_error
        return HTTPStatus.CONFLICT, json.dumps({"code": "round_closed", "message": "injected"}).encode()

    def find_injected_error():
        """A round can also close by itself on a slow machine."""
        statuses.clear()
        with pytest.raises((RefusalError, UnavailableError)) as raised:
            participant.run_round(timeout_seconds=TIMEOUT_SECONDS)
        return raised.value if "injected" in str(raised.value) else None

    patient.grant_consent(study)
    participant = build_participant(patient, study, lambda parameters, _: (parameters, 1, {}))
    monkeypatch.setattr(Connection, "_exchange_messages", refuse_upload)
    assert type(wait_until(find_injected_error)) is expected_type
    assert len(statuses) == (2 if first_error else 1)
