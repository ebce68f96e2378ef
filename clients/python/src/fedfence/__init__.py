"""Device library for fedfence. docs/reference/python.md in the repository is its manual."""

from fedfence.audit import Audit, AuditDevice, AuditMandate, AuditRevocation, AuditStudy, Contribution
from fedfence.client import Client, Study
from fedfence.consent import Grant, Mandate
from fedfence.cosigning import Cosigning
from fedfence.declarations import Declaration
from fedfence.errors import (
    BudgetExhaustedError,
    FedfenceError,
    InvalidDataError,
    MandateExpiredError,
    MissingColumnError,
    NoExamplesError,
    NoMandateError,
    NotEligibleError,
    NotPermittedError,
    NotReadyError,
    RefusalError,
    RejectionError,
    TrainingCodeError,
    UnavailableError,
    UnsupportedQueryError,
)
from fedfence.flower_app import FlowerApp
from fedfence.keys import PrivateKey
from fedfence.linked_patient import LinkedPatient, prepare_device_file
from fedfence.model import load_model, save_model
from fedfence.participant import Participant, ParticipantGroup
from fedfence.patient import Patient
from fedfence.prediction import export_onnx, predict_table
from fedfence.privacy import Privacy
from fedfence.receipt import Receipt
from fedfence.results import list_results, run_query
from fedfence.scope import Scope
from fedfence.session_loop import Outcome
from fedfence.simulation import SimulationResult, simulate_study
from fedfence.standardization import load_standardization
from fedfence.terms import Terms, Text
from fedfence.training import FitClient

__all__ = [
    "Audit",
    "AuditDevice",
    "AuditMandate",
    "AuditRevocation",
    "AuditStudy",
    "BudgetExhaustedError",
    "Client",
    "Contribution",
    "Cosigning",
    "Declaration",
    "FedfenceError",
    "FitClient",
    "FlowerApp",
    "Grant",
    "InvalidDataError",
    "LinkedPatient",
    "Mandate",
    "MandateExpiredError",
    "MissingColumnError",
    "NoExamplesError",
    "NoMandateError",
    "NotEligibleError",
    "NotPermittedError",
    "NotReadyError",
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
    "SimulationResult",
    "Study",
    "Terms",
    "Text",
    "TrainingCodeError",
    "UnavailableError",
    "UnsupportedQueryError",
    "export_onnx",
    "list_results",
    "load_model",
    "load_standardization",
    "predict_table",
    "prepare_device_file",
    "run_query",
    "save_model",
    "simulate_study",
]
