"""What a patient remembers of their own writes. It is the key "state" of an identity file."""

from dataclasses import dataclass, field

from fedfence.consent import ALL_STUDIES, Grant, Mandate, Revocation, SignedPayload
from fedfence.encoding import JsonObject, decode_base64, encode_base64
from fedfence.errors import InvalidDataError
from fedfence.terms import Terms


@dataclass(frozen=True)
class StudyConsent:
    """The latest known write that names one study. `grant` is None for a revocation."""

    position: int = 0
    mandate_index: int = 0
    grant: SignedPayload | None = None


@dataclass
class ConsentState:
    # 0 until the ledger acknowledges the patient key.
    key_generation: int = 0
    # Position of the latest known write that ended all mandates.
    all_studies_position: int = 0
    studies: dict[int, StudyConsent] = field(default_factory=dict)
    # Signed writes that have no receipt, oldest first.
    unacknowledged: list[SignedPayload] = field(default_factory=list)
    # The terms that the grants sign, with their study's round duration in milliseconds.
    round_ms_by_terms: dict[Terms, int] = field(default_factory=dict)
    # Set if the identity's key is that of a recovery code.
    uses_authorized_key: bool = False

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
        return cls(generation, position, studies, unacknowledged, terms, bool(message.get("uses_authorized_key")))

    def format_json(self) -> JsonObject:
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
        if consent.position < self.all_studies_position or self.list_unacknowledged_revocations(study_id):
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

    def list_unacknowledged_revocations(self, study_id: int | None = None) -> list[SignedPayload]:
        """Return those that affect the study, or all if `study_id` is None."""
        return [
            signed
            for signed in self.unacknowledged
            if isinstance(write := signed.parse_write(), Revocation)
            and (study_id is None or write.study_id in (study_id, ALL_STUDIES))
        ]

    def list_unacknowledged_grants(self, study_id: int, position_limit: int) -> list[SignedPayload]:
        """Return those for the study that name a position below `position_limit`."""
        return [
            signed
            for signed in self.unacknowledged
            if isinstance(write := signed.parse_write(), Grant)
            and write.study_id == study_id
            and write.previous_position < position_limit
        ]

    def remove_unacknowledged(self, *writes: SignedPayload) -> None:
        self.unacknowledged = [write for write in self.unacknowledged if write not in writes]

    def advance_study(self, study_id: int, consent: StudyConsent) -> None:
        """Ignore an older write, so that the receipt of a resent grant cannot revive a revoked mandate."""
        if consent.position > self.studies.get(study_id, StudyConsent()).position:
            self.studies[study_id] = consent

    def record_receipt(self, signed: SignedPayload, position: int, mandate_index: int) -> None:
        write = signed.parse_write()
        self.remove_unacknowledged(signed)
        if isinstance(write, Grant):
            self.advance_study(write.study_id, StudyConsent(position, mandate_index, signed))
            # Any other grant that names an earlier position is superseded or can never commit.
            self.remove_unacknowledged(*self.list_unacknowledged_grants(write.study_id, position))
        elif write.study_id == ALL_STUDIES:
            self.all_studies_position = max(self.all_studies_position, position)
        else:
            self.advance_study(write.study_id, StudyConsent(position))
