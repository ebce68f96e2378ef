"""Device library for fedfence. docs/python.md in the repository is its manual."""

from fedfence.audit import Audit, AuditMandate, AuditRevocation, AuditStudy, Contribution
from fedfence.client import Client, Study
from fedfence.consent import Grant, Mandate
from fedfence.errors import (
    BudgetExhaustedError,
    FedfenceError,
    InvalidDataError,
    MandateExpiredError,
    NoExamplesError,
    NoMandateError,
    NotEligibleError,
    NotPermittedError,
    RefusalError,
    RejectionError,
    TrainingCodeError,
    UnavailableError,
    UnsupportedQueryError,
)
from fedfence.keys import PrivateKey
from fedfence.linked_patient import LinkedPatient, prepare_device_file
from fedfence.model import load_model, save_model
from fedfence.participant import Participant, ParticipantGroup
from fedfence.patient import Patient
from fedfence.privacy import Privacy
from fedfence.receipt import Receipt
from fedfence.scope import Scope
from fedfence.session_loop import Outcome
from fedfence.standardization import load_standardization
from fedfence.terms import Terms, Text
from fedfence.training import FitClient

__all__ = [
    "Audit",
    "AuditMandate",
    "AuditRevocation",
    "AuditStudy",
    "BudgetExhaustedError",
    "Client",
    "Contribution",
    "FedfenceError",
    "FitClient",
    "Grant",
    "InvalidDataError",
    "LinkedPatient",
    "Mandate",
    "MandateExpiredError",
    "NoExamplesError",
    "NoMandateError",
    "NotEligibleError",
    "NotPermittedError",
    "Outcome",
    "Participant",
    "ParticipantGroup",
    "Patient",
    "Privacy",
    "PrivateKey",
    "Receipt",
    "RefusalError",
    "RejectionError",
    "Scope",
    "Study",
    "Terms",
    "Text",
    "TrainingCodeError",
    "UnavailableError",
    "UnsupportedQueryError",
    "load_model",
    "load_standardization",
    "prepare_device_file",
    "save_model",
]
