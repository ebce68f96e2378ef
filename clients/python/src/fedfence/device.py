"""The requests of one device key, on one connection to an aggregator. This module does not check consent."""

import json
import math
import threading
import time
from collections.abc import Callable, Sequence
from http import HTTPStatus
from typing import TypeVar

from fedfence.client import Client
from fedfence.connection import Connection
from fedfence.device_messages import SessionReply, StudyCheckIn, encode_session_check_in, parse_session_reply
from fedfence.errors import InvalidDataError, RefusalError
from fedfence.keys import PrivateKey
from fedfence.transport import RetryableError, RetryBudget

# A second aggregator replaces a dead one, and more timeouts would feed a congestion.
CHECK_IN_RETRY_BUDGET = RetryBudget(failure_count=5, congestion_count=2)
UPLOAD_RETRY_BUDGET = RetryBudget(failure_count=8, congestion_count=4)

_Result = TypeVar("_Result")


class Device:
    def __init__(self, client: Client, key: PrivateKey, window_end_time: float = math.inf) -> None:
        self.token = b""
        # Either Connection or Fedfence-Idle, for the next request.
        self.reuse_headers: dict[str, str] = {}
        self._client = client
        self._key = key
        self._window_end_time = window_end_time
        self._connection: Connection | None = None

    def close_connection(self) -> None:
        if self._connection:
            self._connection.close()

    def retry_request(
        self,
        send_request: Callable[[Connection], _Result],
        deadline: float,
        retry_budget: RetryBudget,
        server_name: str,
        check_cancellation: Callable[[], None],
    ) -> _Result:
        """Start on the open connection, or else at `server_name`. The end of the execution window aborts an attempt."""

        def send_attempt(connection: Connection) -> _Result:
            self._connection = connection
            timer = threading.Timer(self._window_end_time - time.monotonic(), connection.abort_request)
            if self._window_end_time < math.inf:
                timer.start()
            try:
                return send_request(connection)
            except InvalidDataError as error:
                raise RetryableError(str(error)) from error
            finally:
                timer.cancel()

        return self._client.aggregators.retry_request(
            send_attempt,
            min(deadline, self._window_end_time),
            retry_budget=retry_budget,
            first_server_name=server_name,
            kept_connection=self._connection if self._connection and self._connection.sock else None,
            keep_connection=True,
            check_cancellation=check_cancellation,
        )

    def send_upload(self, connection: Connection, upload: bytes) -> None:
        self._post_request(connection, "/v2/upload", upload)

    def send_check_in(
        self, connection: Connection, studies: Sequence[StudyCheckIn], upload: bytes = b""
    ) -> SessionReply:
        """A reply also means that `upload`, if any, was accepted."""

        def post_check_in() -> bytes:
            stay_seconds = self._window_end_time - time.monotonic()
            check_in = encode_session_check_in(self._client.cluster_id, self._key, self.token, stay_seconds, studies)
            return self._post_request(connection, "/v3/session", check_in + upload)

        try:
            body = post_check_in()
        except RefusalError as refusal:
            if refusal.code != "bad_token" or not self.token:
                raise
            self.token = b""
            body = post_check_in()
        reply = SessionReply(self.token, 0, {}) if upload and not body else parse_session_reply(body)
        self.token = reply.token
        return reply

    def _post_request(self, connection: Connection, path: str, body: bytes) -> bytes:
        headers = {"Content-Type": "application/octet-stream"} | self.reuse_headers
        status, response = connection.post_request(path, body, headers)
        if status != HTTPStatus.OK:
            raise _parse_refusal(status, response)
        return response


def _parse_refusal(status: int, body: bytes) -> RefusalError | RetryableError:
    try:
        content = json.loads(body)
        code, message, retry_after_ms = content["code"], content["message"], int(content.get("retry_after_ms", 0))
    except (KeyError, TypeError, ValueError):
        return RetryableError(f"response has HTTP status {status} and a body that is not a refusal")
    if status >= HTTPStatus.INTERNAL_SERVER_ERROR:
        return RetryableError(f"{code}: {message}", retry_after_ms / 1000, is_failure=code != "no_open_round")
    return RefusalError(code, message, retry_after_ms)
