"""Check-ins and uploads. This module does not check consent: Participant does."""

import json
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from http import HTTPStatus

from fedfence.connection import Connection, HandshakeDeclinedError
from fedfence.device_messages import Assignment, MandateSigner, parse_assignment
from fedfence.encoding import decode_base64
from fedfence.errors import InvalidDataError, RefusalError, UnavailableError
from fedfence.pacer import Appointment, Pacer
from fedfence.transport import RetryableError, ServerGroup

_CONTENT_TYPE = {"Content-Type": "application/octet-stream"}
_CHECK_IN_RETRY_BUDGET = 5
_UPLOAD_RETRY_BUDGET = 8


@dataclass(frozen=True)
class Selection:
    """A device's membership in one cohort. The caller must close `connection`."""

    assignment: Assignment
    connection: Connection
    receive_time: float
    download_seconds: float

    def compute_training_deadline(self) -> float:
        """A private study must get an upload, so time is reserved for one."""
        close_time = self.convert_ledger_time(self.assignment.close_time_ms)
        reserved_seconds = (close_time - self.receive_time) / 10 + self.download_seconds
        return close_time - reserved_seconds if self.assignment.charge else close_time

    def convert_ledger_time(self, time_ms: int) -> float:
        """Return a time on the monotonic clock. It does not depend on the wall clock."""
        return self.receive_time + (time_ms - self.assignment.time_ms) / 1000


class Device:
    def __init__(self, aggregators: ServerGroup, discover_aggregators: Callable[[], None]) -> None:
        self._discover_aggregators = discover_aggregators
        self.pacer = Pacer()
        self._aggregators = aggregators
        self._token: bytes | None = None

    def request_assignment(
        self, signer: MandateSigner, terms_hash: bytes, deadline: float, check_cancellation: Callable[[], None]
    ) -> Selection:
        """Check in, and schedule the next check-in. A device that is not selected gets a RefusalError."""
        pacer, appointment = self.pacer, self.pacer.appointment
        headers = _CONTENT_TYPE | {"Fedfence-Idle": str(appointment.round_ms // 4)}

        def send_check_in(connection: Connection, api_version: int = 2) -> Selection:
            connection.standby_token = pacer.take_standby_token()
            if api_version == 1:
                request = signer.encode_check_in(self._token)
            else:
                request = signer.encode_check_in_v2(self._token, terms_hash, appointment.proof)
            status, body = connection.post_request(f"/v{api_version}/check-in", request, headers)
            if status == HTTPStatus.OK:
                return self._accept_assignment(body, api_version, connection)
            refusal, next_appointment = _parse_refusal(status, body)
            if refusal.code == "malformed" and api_version > 1:
                # During a rolling upgrade, an aggregator may not know the path yet.
                return send_check_in(connection, 1)
            if refusal.code == "bad_signature" and self._token:
                self._token = None
                return send_check_in(connection, api_version)
            if next_appointment:
                pacer.set_appointment(next_appointment, connection.response_time)
            elif status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                raise RetryableError(
                    str(refusal), refusal.retry_after_ms / 1000, is_failure=refusal.code != "no_open_round"
                )
            else:
                pacer.postpone_check_in(refusal.retry_after_ms)
            raise refusal

        try:
            return self._aggregators.retry_request(
                send_check_in,
                deadline,
                # A standby device's turn is later anyway, so a retry would only add to an overload.
                retry_budget=1 if appointment.fallback_ms else _CHECK_IN_RETRY_BUDGET,
                first_server_name=appointment.aggregator,
                keep_connection=True,
                check_cancellation=check_cancellation,
            )
        except HandshakeDeclinedError:
            pacer.record_declined_handshake()
            raise RefusalError("not_due", "the aggregator declined the appointment's handshake") from None
        except UnavailableError:
            pacer.record_failure()
            self._discover_aggregators()
            raise

    def _accept_assignment(self, body: bytes, api_version: int, connection: Connection) -> Selection:
        try:
            assignment = parse_assignment(body, api_version)
        except InvalidDataError as invalid:
            raise RetryableError(str(invalid)) from invalid
        self._token = assignment.token
        if assignment.appointment and assignment.appointment.round_ms:
            self.pacer.set_appointment(assignment.appointment, connection.response_time)
        else:
            # An aggregator that gives no appointments selects at the start of the next round.
            self.pacer.postpone_check_in(
                100 + (assignment.close_time_ms - assignment.time_ms) * random.uniform(1, 1.25)
            )
        return Selection(assignment, connection, connection.response_time, time.monotonic() - connection.response_time)

    def upload_update(self, selection: Selection, body: bytes, check_cancellation: Callable[[], None]) -> None:
        """Send `body` first to the aggregator that selected the device, and retry until the round closes."""

        def send_upload(connection: Connection) -> None:
            status, response = connection.post_request(
                f"/v{selection.assignment.api_version}/upload", body, _CONTENT_TYPE | {"Connection": "close"}
            )
            if status != HTTPStatus.OK:
                refusal, _ = _parse_refusal(status, response)
                raise refusal if status < HTTPStatus.INTERNAL_SERVER_ERROR else RetryableError(str(refusal))

        deadline = selection.convert_ledger_time(selection.assignment.close_time_ms)
        check_cancellation()
        if (overrun_seconds := time.monotonic() - deadline) >= 0:
            raise UnavailableError(f"training ended {overrun_seconds:.1f} s after the round's upload deadline")
        self._aggregators.retry_request(
            send_upload,
            deadline,
            retry_budget=_UPLOAD_RETRY_BUDGET,
            kept_connection=selection.connection,
            check_cancellation=check_cancellation,
        )


def _parse_refusal(status: int, body: bytes) -> tuple[RefusalError, Appointment | None]:
    try:
        content = json.loads(body)
        refusal = RefusalError(content["code"], content["message"], int(content.get("retry_after_ms", 0)))
        if (item := content.get("appointment")) is None:
            return refusal, None
        return refusal, Appointment(
            delay_ms=item["delay_ms"],
            window_ms=item["window_ms"],
            round_ms=item["round_ms"],
            aggregator=item.get("aggregator", ""),
            proof=decode_base64(item.get("proof", "")),
            fallback_ms=item.get("fallback_ms", 0),
            standby_token=decode_base64(item.get("standby_token", "")),
        )
    except (KeyError, TypeError, ValueError):
        raise RetryableError(f"response has HTTP status {status} and a body that is not a refusal") from None
