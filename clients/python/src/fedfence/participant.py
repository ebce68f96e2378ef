"""Taking part in the rounds of one study, or of all of a patient's studies."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime, timedelta, timezone
from typing import Any, NoReturn

from fedfence.client import Study
from fedfence.code_errors import check_signature
from fedfence.consent import ALL_STUDIES, Mandate
from fedfence.contributor import Contributor, RecordReader
from fedfence.errors import InvalidDataError, TrainingCodeError, check_range
from fedfence.linked_patient import LinkedPatient
from fedfence.patient import Patient
from fedfence.session_loop import Outcome, ServedStudies, SessionLoop
from fedfence.terms import Terms
from fedfence.training import FitClient, Scalar


class _SessionRunner:
    _served: ServedStudies

    def run_session(self, *, timeout_seconds: float = math.inf, stop_event: threading.Event | None = None) -> datetime:
        """Serve the rounds that fit in `timeout_seconds`, and return the earliest useful time for the next session.

        It returns early if nothing more fits. It also sends pending revocations, and reads a linked patient's mandates
        when that is due. The process may end at any moment: the next session continues from the saved state.
        Without a timeout it does what is due now, and the exchange expects the device at the returned time.
        Its exceptions are those of run_rounds.
        """
        if not timeout_seconds >= 0:
            raise InvalidDataError(f"timeout_seconds is {timeout_seconds}, expected at least 0")
        next_time = SessionLoop(self._served, time.monotonic() + timeout_seconds, stop_event).run_session()
        return datetime.now(timezone.utc) + timedelta(seconds=max(0, next_time - time.monotonic()))

    def run_rounds(self, *, stop_event: threading.Event | None = None) -> None:
        """Run one endless session until `stop_event` is set, and log each round to the logger "fedfence".

        A Participant raises a NoMandateError when its mandate ends, a TrainingCodeError, and outside a private study
        any exception of the training code. Other FedfenceErrors only skip a round. A ParticipantGroup logs all these.
        """
        SessionLoop(self._served, stop_event=stop_event).run_rounds()


class Participant(_SessionRunner):
    """Takes part in one study. It enforces the patient's mandate, whatever a server asks for.

    Use one Participant per study, from one thread. A ParticipantGroup runs several on one connection.
    """

    def __init__(
        self,
        patient: Patient | LinkedPatient,
        study: Study | str | int,
        build_client: Callable[[dict[str, Any]], FitClient],
        read_field: Callable[[str], Any] | None = None,
        *,
        read_columns: Callable[[str, tuple[str, ...]], Any] | None = None,
        config: Mapping[str, Scalar] | None = None,
        tensor_names: Sequence[str] | None = None,
        is_eligible: Callable[[Terms], bool | None] | None = None,
        read_records: RecordReader | None = None,
    ) -> None:
        """In each round, `build_client` receives the results of `read_field` for exactly the round's data fields.

        A result is a table, which the library reduces to the field's columns and to the rows that meet the criteria.
        Without criteria, it may be any other container of exactly the columns that the call has named.
        `fit` receives `config`, with the keys "server_round", "parent_version" and "remaining_seconds" added.
        `read_columns` replaces `read_field`, and also receives the field's columns, followed by those of the criteria.
        `tensor_names` is the order of the arrays of `fit`. `is_eligible` reports, once per grant, whether the device
        has records that meet the terms. Without any record, it returns None to be asked again.
        `read_records` answers rounds of statistics: it returns a table with the given columns.
        The participant serves only the criteria of `study`, or of its first mandate if `study` is a name or an ID.
        `build_client` and the client's methods run on another thread than the functions that supply data.
        """
        if (read_field is None) == (read_columns is None):
            raise InvalidDataError("expected exactly one of read_field and read_columns")
        check_signature(build_client, 1, "build_client", "a function of the dictionary of data fields")
        study_id = patient.find_study_id(study)
        check_range("study ID", study_id, 1, 2**32 - 1)
        self._contributor = contributor = Contributor(
            patient,
            study_id,
            build_client,
            read_field or (lambda _: None),
            read_columns,
            dict(config or {}),
            tensor_names,
            is_eligible,
            read_records,
            criteria=frozenset(study.terms.criteria) if isinstance(study, Study) and study.terms else None,
        )
        self._served = ServedStudies(
            patient, study_id, lambda mandate: contributor if mandate.grant.study_id == study_id else None
        )

    @staticmethod
    def wrap_client(*_arguments: object, **_options: object) -> NoReturn:
        """Raise a TrainingCodeError that says how to upgrade a program of an earlier release."""
        raise TrainingCodeError(
            "the library cannot check the records that a client already holds, so wrap_client was removed: "
            "use Participant(patient, study, build_client, read_field), and give the client the data of build_client"
        )

    def run_round(self, *, timeout_seconds: float = math.inf) -> Outcome:
        """Wait up to `timeout_seconds` for the device's next selection, then train and upload, which may take longer.

        Without a selection in time, it raises an UnavailableError. Unlike `run_rounds`, it also raises the error that
        costs one round, such as a RefusalError with the code cohort_full or round_closed.
        """
        return SessionLoop(self._served).run_round(time.monotonic() + timeout_seconds)


class ParticipantGroup(_SessionRunner):
    """Serves all of a patient's studies with one check-in. Each study trains on a thread of its own."""

    def __init__(
        self,
        patient: Patient | LinkedPatient,
        participants: Iterable[Participant] | Callable[[Mandate], Participant | None],
    ) -> None:
        """`participants` may be a function, which receives each new mandate, and returns None to skip its study."""

        def get_contributor(participant: Participant) -> Contributor:
            if participant._contributor.patient.device_key.public_key != patient.device_key.public_key:
                raise InvalidDataError("participant has another patient than its group")
            return participant._contributor

        listed = [] if callable(participants) else list(map(get_contributor, participants))
        contributors = {contributor.study_id: contributor for contributor in listed}
        if len(contributors) < len(listed):
            raise InvalidDataError("participants has two for the same study")

        def find_contributor(mandate: Mandate) -> Contributor | None:
            study_id = mandate.grant.study_id
            if not callable(participants) or (participant := participants(mandate)) is None:
                return contributors.get(study_id)
            if (contributor := get_contributor(participant)).study_id != study_id:
                raise InvalidDataError(f"participant is for study {contributor.study_id}, expected {study_id}")
            return contributor

        self._served = ServedStudies(patient, ALL_STUDIES, find_contributor)
