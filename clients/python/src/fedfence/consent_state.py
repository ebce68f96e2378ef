"""What a patient remembers of their own writes. It is the key "state" of an identity file."""

from copy import copy
from dataclasses import dataclass, field, replace

from fedfence.consent import ALL_STUDIES, Grant, Mandate, Revocation, SignedPayload
from fedfence.encoding import JsonObject, decode_base64, encode_base64
from fedfence.errors import InvalidDataError
from fedfence.revocations import RevocationRequest, RevokedMandate
from fedfence.terms import Terms


@dataclass(frozen=True)
class StudyConsent:
    """The latest known write that names one study. `grant` is None for a revocation."""

    position: int = 0
    mandate_index: int = 0
    grant: SignedPayload | None = None

    def list_device_keys(self) -> tuple[bytes, ...]:
        return write.device_keys if self.grant and isinstance(write := self.grant.parse_write(), Grant) else ()


@dataclass
class ConsentState:
    # 0 until the ledger acknowledges the patient key.
    key_generation: int = 0
    # Position of the latest known write that ended all mandates.
    all_studies_position: int = 0
    studies: dict[int, StudyConsent] = field(default_factory=dict)
    # Signed grants that have no receipt, oldest first.
    unacknowledged: list[SignedPayload] = field(default_factory=list)
    # The terms that the grants sign, with their study's round duration in milliseconds.
    round_ms_by_terms: dict[Terms, int] = field(default_factory=dict)
    # Set if the identity's key is that of a recovery code.
    uses_authorized_key: bool = False
    # Names of granted studies, so that a revocation by name needs no lookup.
    study_ids: dict[str, int] = field(default_factory=dict)
    # The outbox, by nonce. A StateStore keeps it in its directory.
    requests: dict[bytes, RevocationRequest] = field(default_factory=dict)

    @classmethod
    def parse_json(cls, message: JsonObject) -> "ConsentState":
        studies = {
            int(study["study"]): StudyConsent(
                int(study["position"]),
                int(study["mandate_index"]),
                SignedPayload.parse_json(study["grant"]) if "grant" in study else None,
            )
            for study in message.get("studies", [])
        }
        unacknowledged = [SignedPayload.parse_json(write) for write in message.get("unacknowledged", [])]
        terms = {
            Terms.parse_document(decode_base64(item["document"])): int(item["round_ms"])
            for item in message.get("terms", [])
        }
        generation, position = int(message["key_generation"]), int(message["all_studies_position"])
        state = cls(generation, position, studies, unacknowledged, terms, bool(message.get("uses_authorized_key")))
        requests = map(RevocationRequest.parse_json, message.get("revocation_requests", []))
        state.study_ids, state.requests = dict(message.get("study_ids", {})), {item.nonce: item for item in requests}
        return state

    def copy_state(self) -> "ConsentState":
        return ConsentState(**{name: copy(value) for name, value in vars(self).items()})

    def format_json(self) -> JsonObject:
        """It omits `study_ids` and `requests`."""
        hashes = {write.terms_hash for signed in self.list_writes() if isinstance(write := signed.parse_write(), Grant)}
        return {
            "key_generation": self.key_generation,
            "uses_authorized_key": self.uses_authorized_key,
            "all_studies_position": self.all_studies_position,
            "studies": [
                {"study": study_id, "mandate_index": consent.mandate_index, "position": consent.position}
                | ({"grant": consent.grant.format_json()} if consent.grant else {})
                for study_id, consent in self.studies.items()
            ],
            "unacknowledged": [write.format_json() for write in self.unacknowledged],
            "terms": [
                {"document": encode_base64(terms.document), "round_ms": round_ms}
                for terms, round_ms in self.round_ms_by_terms.items()
                if terms.compute_hash() in hashes
            ],
        }

    def list_writes(self) -> list[SignedPayload]:
        return [consent.grant for consent in self.studies.values() if consent.grant] + self.unacknowledged

    def get_position(self, study_id: int) -> int:
        """Return the position of the latest known write that affects the study."""
        return max(self.studies.get(study_id, StudyConsent()).position, self.all_studies_position)

    def get_mandate(self, study_id: int) -> Mandate | None:
        consent = self.studies.get(study_id, StudyConsent())
        if consent.position < self.all_studies_position or self.list_revocations(study_id):
            return None
        grant = consent.grant.parse_write() if consent.grant else None
        if not isinstance(grant, Grant) or grant.study_id != study_id:
            return None
        for terms, round_ms in self.round_ms_by_terms.items():
            if terms.compute_hash() == grant.terms_hash:
                return Mandate(consent.mandate_index, consent.position, grant, terms, round_ms)
        if grant.terms_hash:
            raise InvalidDataError(f"state lacks the signed terms of study {study_id}")
        return Mandate(consent.mandate_index, consent.position, grant)

    def list_mandates(self) -> list[Mandate]:
        return [mandate for study_id in self.studies if (mandate := self.get_mandate(study_id))]

    def list_revoked_mandates(self, study_id: int) -> tuple[RevokedMandate, ...]:
        """Return the known mandates of one study, or of ALL_STUDIES, also if their revocation is pending."""
        return tuple(
            RevokedMandate(known_id, known.position, known.grant.parse_write().header.key_generation)
            for known_id, known in self.studies.items()
            if known.grant and study_id in (known_id, ALL_STUDIES)
        )

    def find_study_name(self, study_id: int) -> str:
        return next((name for name, known_id in self.study_ids.items() if known_id == study_id), "")

    def list_unsent_requests(self) -> list[RevocationRequest]:
        """Return those that the current cluster has yet to answer."""
        replaced = {nonce for request in self.requests.values() for nonce in request.replaced_nonces}
        return [
            request for request in self.requests.values() if request.needs_sending() and request.nonce not in replaced
        ]

    def list_revocations(self, study_id: int | None = None, name: str = "") -> list[RevocationRequest]:
        """Return the requests without an answer that may end the study's mandate, or all if `study_id` is None."""
        pending = [request for request in self.list_unsent_requests() if not request.answer]
        if study_id is None or not pending:
            return pending
        name, keys = (
            name or self.find_study_name(study_id),
            self.studies.get(study_id, StudyConsent()).list_device_keys(),
        )
        return [request for request in pending if request.may_end_mandate(study_id, name, keys)]

    def add_request(self, request: RevocationRequest) -> None:
        """Add or update the entry, unless that would undo an answer."""
        if request.answer or not self.requests.get(request.nonce, request).answer:
            self.requests[request.nonce] = request

    def import_signed_revocations(self) -> None:
        """Move the signed revocations that earlier releases stored into the outbox."""
        for signed in self.unacknowledged:
            if isinstance(write := signed.parse_write(), Revocation):
                header, name = write.header, self.find_study_name(write.study_id)
                request = RevocationRequest(
                    header.cluster_id, write.study_id, name, header.nonce, header.key_generation
                )
                self.requests.setdefault(request.nonce, request)
                self.remove_unacknowledged(signed)

    def apply_answers(self) -> None:
        """End the mandates that the answered requests cover. So storing an answer needs no lock on the state."""
        for request in self.requests.values():
            if not request.answer or request.needs_sending():
                continue
            for mandate in request.mandates:
                self.drop_mandate(mandate.study, mandate.position)
            study_id, position = request.study_id or self.study_ids.get(request.study_name, 0), request.answer.position
            if study_id or request.is_for_all_studies():
                self.record_revocation(study_id, position)
            elif request.device_key and position:
                for known_id, known in self.studies.items():
                    if request.device_key in known.list_device_keys():
                        self.drop_mandate(known_id, known.position)

    def drop_mandate(self, study_id: int, position: int) -> None:
        """Record that the mandate at `position` has ended, by a write whose position is unknown."""
        if (known := self.studies.get(study_id)) and known.position == position:
            self.studies[study_id] = replace(known, grant=None)

    def list_unacknowledged_grants(self, study_id: int, position_limit: int) -> list[SignedPayload]:
        """Return those for the study that name a position below `position_limit`."""
        return [
            signed
            for signed in self.unacknowledged
            if isinstance(write := signed.parse_write(), Grant)
            and write.study_id == study_id
            and write.previous_position < position_limit
        ]

    def add_unacknowledged(self, signed: SignedPayload) -> None:
        if all(other.payload != signed.payload for other in self.unacknowledged):
            self.unacknowledged.append(signed)

    def remove_unacknowledged(self, *writes: SignedPayload) -> None:
        self.unacknowledged = [write for write in self.unacknowledged if write not in writes]

    def advance_study(self, study_id: int, consent: StudyConsent) -> None:
        """Ignore an older write, so that the receipt of a resent grant cannot revive a revoked mandate."""
        if consent.position > self.studies.get(study_id, StudyConsent()).position:
            self.studies[study_id] = consent

    def record_grant(self, signed: SignedPayload, position: int, mandate_index: int) -> None:
        study_id = signed.parse_write().study_id
        self.advance_study(study_id, StudyConsent(position, mandate_index, signed))
        # Any other grant that names an earlier position is superseded or can never commit.
        self.remove_unacknowledged(signed, *self.list_unacknowledged_grants(study_id, position))

    def record_revocation(self, study_id: int, position: int) -> None:
        if study_id == ALL_STUDIES:
            self.all_studies_position = max(self.all_studies_position, position)
        else:
            self.advance_study(study_id, StudyConsent(position))
