"""The exceptions of the library."""

import zlib
from collections.abc import Iterator
from contextlib import contextmanager


class FedfenceError(Exception):
    """Base class of the library's exceptions."""


class InvalidDataError(FedfenceError, ValueError):
    """A file, a message, an argument or an update violates its format."""


class TrainingCodeError(InvalidDataError):
    """The training code has a defect that does not depend on the patient's records. Nothing was uploaded."""


class UnavailableError(FedfenceError):
    """No server gave a final answer before the timeout. A write may or may not have taken effect."""


class RejectionError(FedfenceError):
    """The ledger's final answer to a request that changed nothing.

    `reason` is a rejection reason such as "grant_conflict", or else the Connect error code.
    `current_position` is set for "grant_conflict", and `time_ms` for "request_expired".
    """

    def __init__(self, reason: str, message: str, current_position: int = 0, time_ms: int = 0) -> None:
        super().__init__(f"ledger rejected the request ({reason}): {message}")
        self.reason = reason
        self.current_position = current_position
        self.time_ms = time_ms


class RefusalError(FedfenceError):
    """An aggregator's answer to a request that changed nothing. `code` is a refusal code such as "cohort_full"."""

    def __init__(self, code: str, message: str, retry_after_ms: int = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.retry_after_ms = retry_after_ms


class NoMandateError(FedfenceError):
    """The patient has no mandate for the study that names this device, or has revoked it."""


class MandateExpiredError(NoMandateError):
    """The patient's mandate for the study has expired."""


class BudgetExhaustedError(NoMandateError):
    """Another contribution would exceed the privacy budget that the patient signed."""


class NotEligibleError(NoMandateError):
    """The device has no eligible records for the study."""


class NoRecordsError(NotEligibleError):
    """The device has no record yet, so its eligibility is undecided."""


class AppTooOldError(NotEligibleError):
    """The participant cannot serve the study's terms with any records."""


class MissingColumnError(FedfenceError):
    """Raise it from a function that supplies data. The patient and the researcher then see the column's name."""

    def __init__(self, column: str) -> None:
        super().__init__(f"records lack the column {column!r}")
        self.column = column


class NotReadyError(FedfenceError):
    """The device cannot read its records now. It spends no budget, and does not check in until a read succeeds."""


class TrainerBlockedError(NotReadyError):
    """A call of the training code has outlasted its own turn and the next. The device waits until it returns."""


class NoExamplesError(FedfenceError):
    """`fit` reported 0 examples."""


class UnsupportedQueryError(FedfenceError):
    """The device skipped a round, because it does not know or cannot answer the round's query."""


class NotPermittedError(FedfenceError):
    """The round exceeds the patient's mandate, or the participant cannot be limited to its terms."""


@contextmanager
def report_malformed(source: str) -> Iterator[None]:
    """Convert the exceptions of reading decoded JSON into an InvalidDataError that names `source`."""
    try:
        yield
    except KeyError as error:
        raise InvalidDataError(f"{source} lacks the key {error}") from error
    except (AttributeError, IndexError, RecursionError, TypeError, ValueError, zlib.error) as error:
        raise InvalidDataError(f"{source} is invalid: {error}") from error


def check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    if isinstance(value, bool) or not isinstance(value, int) or not minimum <= value <= maximum:
        raise InvalidDataError(f"{name} is {value!r}, expected an integer from {minimum} to {maximum}")
