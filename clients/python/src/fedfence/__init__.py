"""Device library for fedfence. docs/python.md in the repository is its manual."""

from fedfence.audit import Audit, AuditMandate, AuditRevocation, Contribution
from fedfence.client import Client, Study
from fedfence.consent import Grant, Mandate, Scope
from fedfence.errors import (
    FedfenceError,
    InvalidDataError,
    MandateExpiredError,
    NoMandateError,
    NotPermittedError,
    RefusalError,
    RejectionError,
    UnavailableError,
)
from fedfence.keys import PrivateKey
from fedfence.linked_patient import LinkedPatient, prepare_device_file
from fedfence.model import load_model, save_model
from fedfence.participant import FitClient, Outcome, Participant
from fedfence.patient import Patient, Receipt

__all__ = [
    "Audit",
    "AuditMandate",
    "AuditRevocation",
    "Client",
    "Contribution",
    "FedfenceError",
    "FitClient",
    "Grant",
    "InvalidDataError",
    "LinkedPatient",
    "Mandate",
    "MandateExpiredError",
    "NoMandateError",
    "NotPermittedError",
    "Outcome",
    "Participant",
    "Patient",
    "PrivateKey",
    "Receipt",
    "RefusalError",
    "RejectionError",
    "Scope",
    "Study",
    "UnavailableError",
    "load_model",
    "prepare_device_file",
    "save_model",
]
