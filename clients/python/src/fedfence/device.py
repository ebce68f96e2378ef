"""Check-ins and uploads. This module does not check consent: Participant does."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from http import HTTPStatus

from fedfence.device_messages import Assignment, MandateSigner, parse_assignment
from fedfence.errors import InvalidDataError, RefusalError, UnavailableError
from fedfence.transport import Connection, RetryableError, ServerGroup

_CONTENT_TYPE = {"Content-Type": "application/octet-stream"}


@dataclass(frozen=True)
class Selection:
    """A device's membership in one cohort. The caller must close `connection`."""

    assignment: Assignment
    connection: Connection
    receive_time: float

    def convert_ledger_time(self, time_ms: int) -> float:
        """Return a time on the monotonic clock. It does not depend on the wall clock."""
        return self.receive_time + (time_ms - self.assignment.time_ms) / 1000


class Device:
    def __init__(self, aggregators: ServerGroup) -> None:
        self._aggregators = aggregators
        self._token: bytes | None = None

    def request_assignment(
        self, signer: MandateSigner, deadline: float, check_cancellation: Callable[[], None]
    ) -> Selection:
        """Check in, and retry while the study has no open round. A device that is not selected gets a RefusalError."""

        def send_check_in(connection: Connection) -> Selection:
            status, body = connection.post_request("/v1/check-in", signer.encode_check_in(self._token), _CONTENT_TYPE)
            receive_time = time.monotonic()
            if status != HTTPStatus.OK:
                error = _parse_refusal(status, body, honor_retry_after=True)
                if self._token and isinstance(error, RefusalError) and error.code == "bad_signature":
                    self._token = None
                    return send_check_in(connection)
                raise error
            try:
                assignment = parse_assignment(body)
            except InvalidDataError as invalid:
                raise RetryableError(str(invalid)) from invalid
            self._token = assignment.token
            return Selection(assignment, connection, receive_time)

        return self._aggregators.retry_request(
            send_check_in, deadline, keep_connection=True, check_cancellation=check_cancellation
        )

    def upload_update(self, selection: Selection, body: bytes, check_cancellation: Callable[[], None]) -> None:
        """Send `body` first to the aggregator that selected the device, and retry until the round closes."""

        def send_upload(connection: Connection) -> None:
            status, response = connection.post_request("/v1/upload", body, _CONTENT_TYPE | {"Connection": "close"})
            if status != HTTPStatus.OK:
                raise _parse_refusal(status, response, honor_retry_after=False)

        deadline = selection.convert_ledger_time(selection.assignment.close_time_ms)
        check_cancellation()
        if (overrun_seconds := time.monotonic() - deadline) >= 0:
            raise UnavailableError(f"training ended {overrun_seconds:.1f} s after the round's upload deadline")
        self._aggregators.retry_request(
            send_upload, deadline, kept_connection=selection.connection, check_cancellation=check_cancellation
        )


def _parse_refusal(status: int, body: bytes, *, honor_retry_after: bool) -> RefusalError | RetryableError:
    try:
        content = json.loads(body)
        refusal = RefusalError(content["code"], content["message"], int(content.get("retry_after_ms", 0)))
    except (KeyError, TypeError, ValueError):
        return RetryableError(f"response has HTTP status {status} and a body that is not a refusal")
    if status < HTTPStatus.INTERNAL_SERVER_ERROR:
        return refusal
    return RetryableError(str(refusal), refusal.retry_after_ms / 1000 if honor_retry_after else 0)
