// Package fhir converts a patient's mandates to FHIR R4 Consent resources.
package fhir

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// baseURL begins the canonical URLs of local extensions and code systems. They are names, and need not resolve.
	baseURL         = "https://github.com/vuong-health-commons/fedfence/fhir/"
	extensionPrefix = baseURL + "StructureDefinition/"
	terminology     = "http://terminology.hl7.org/CodeSystem/"
	duoSystem       = "http://purl.obolibrary.org/obo/duo.owl"

	healthResearchCode  = "DUO:0000006"
	diseaseResearchCode = "DUO:0000007"
	projectSpecificCode = "DUO:0000027"
	timeLimitCode       = "DUO:0000025"
	// maxTimeMs is the end of the year 9999, the last that FHIR can express.
	maxTimeMs = 253402300799999
)

// permissionCodes are the purposes that are DUO data use permissions.
var permissionCodes = []string{"DUO:0000004", healthResearchCode, diseaseResearchCode, "DUO:0000011", "DUO:0000042"}

// Object is a FHIR resource or element, for encoding/json.
type Object = map[string]any

// Source is one patient's consent history.
type Source struct {
	Cluster *protocol.Cluster
	Patient protocol.PatientID
	// Audit is merged from all pages.
	Audit   *fedfencev1.GetAuditResponse
	Studies []*fedfencev1.Study
	// Grants has an element for each mandate, by grant position.
	Grants map[uint64]Grant
}

// Grant is what a grant's receipt adds to its mandate.
type Grant struct {
	// Receipt contains the bytes that the patient signed.
	Receipt string
	// Cluster is the ID in those bytes, which no restore changes. A position alone is not unique: a restore assigns lost ones again.
	Cluster protocol.ClusterID
}

// consentSource is the Source of one mandate.
type consentSource struct {
	Grant

	Patient protocol.PatientID
	// namespace is the result of findNamespace.
	namespace protocol.ClusterID
}

// findNamespace returns the cluster ID in the identifier systems of a grant to the cluster id. A restore from a complete
// log keeps it. After an incomplete one it is new, because study IDs and mandate indexes are assigned again.
func findNamespace(description *protocol.Cluster, id protocol.ClusterID) protocol.ClusterID {
	clusters := append(slices.Clip(description.Predecessors), *description)
	for i := len(clusters) - 1; i > 0; i-- {
		if clusters[i].ID == id && clusters[i].LogComplete {
			id = clusters[i-1].ID
		}
	}
	return id
}

// BuildBundle returns a collection with one Consent per mandate.
func BuildBundle(source Source) Object {
	eventTimesMs, studies := make(map[uint64]int64), make(map[uint32]*fedfencev1.Study)
	for _, revocation := range source.Audit.GetRevocations() {
		eventTimesMs[revocation.GetPosition()] = revocation.GetTimeMs()
	}
	for _, mandate := range source.Audit.GetMandates() {
		eventTimesMs[mandate.GetGrantPosition()] = mandate.GetGrantTimeMs()
	}
	for _, study := range source.Studies {
		studies[study.GetId()] = study
	}
	var entries []Object
	for _, mandate := range source.Audit.GetMandates() {
		grant := source.Grants[mandate.GetGrantPosition()]
		mandateSource := consentSource{Grant: grant, Patient: source.Patient, namespace: findNamespace(source.Cluster, grant.Cluster)}
		consent := mandateSource.buildConsent(mandate, studies[mandate.GetMandate().GetStudyId()], eventTimesMs[mandate.GetEndPosition()])
		entries = append(entries, Object{"fullUrl": fmt.Sprintf("%sConsent/%s", baseURL, consent["id"]), "resource": consent})
	}
	bundle := Object{"resourceType": "Bundle", "type": "collection"}
	if len(entries) > 0 { // FHIR forbids an empty array.
		bundle["entry"] = entries
	}
	return bundle
}

func (s consentSource) buildConsent(mandate *fedfencev1.AuditMandate, study *fedfencev1.Study, endTimeMs int64) Object {
	status, state, position := "inactive", formatState(mandate, study), mandate.GetGrantPosition()
	if state == "active" {
		status = state
	}
	patient := s.newReference("Patient", "patient", s.Patient.String())
	consent := Object{
		"resourceType": "Consent",
		"id":           fmt.Sprintf("%v-%d", s.Cluster, position),
		"extension":    s.buildExtensions(mandate, state, endTimeMs),
		"identifier":   []Object{s.newIdentifier("mandate", fmt.Sprintf("%d/%d", mandate.GetMandate().GetStudyId(), mandate.GetMandate().GetIndex()))},
		"status":       status,
		"scope":        newConcept(terminology+"consentscope", "research"),
		"category":     []Object{newConcept("http://loinc.org", "59284-0")},
		"patient":      patient,
		"dateTime":     formatTime(mandate.GetGrantTimeMs()),
		"performer":    []Object{patient},
		"sourceAttachment": Object{
			"contentType": "text/plain; charset=utf-8", "title": fmt.Sprintf("receipt-%d.tlog-proof", position), "data": []byte(s.Receipt),
		},
		// Some consumers take the default decision from policyRule, and others from the root provision.
		"policyRule": newConcept(terminology+"v3-ActCode", "OPTOUT"),
		"provision":  Object{"type": "deny", "period": buildPeriod(mandate), "provision": []Object{s.buildPermission(mandate, study.GetOwner())}},
	}
	if hash := mandate.GetTermsHash(); len(hash) > 0 {
		// RFC 6920 names content by its hash. The receipt holds the document.
		consent["policy"] = []Object{{"uri": "ni:///sha-256;" + base64.RawURLEncoding.EncodeToString(hash)}}
	}
	return consent
}

// hasLostCoverage reports whether a mandate that has not ended permits no further use.
func hasLostCoverage(mandate *fedfencev1.AuditMandate) bool {
	return mandate.GetCoverage() != fedfencev1.Coverage_COVERAGE_UNSPECIFIED && mandate.GetCoverage() != fedfencev1.Coverage_COVERAGE_COVERING
}

func formatState(mandate *fedfencev1.AuditMandate, study *fedfencev1.Study) string {
	// A closed study finishes its open round.
	hasEnded := study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED && study.GetLastRound().GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN
	if mandate.GetState() == fedfencev1.MandateState_MANDATE_STATE_ACTIVE && hasEnded {
		return "study_closed"
	}
	if hasLostCoverage(mandate) {
		return strings.ToLower(strings.TrimPrefix(mandate.GetCoverage().String(), "COVERAGE_"))
	}
	return strings.ToLower(strings.TrimPrefix(mandate.GetState().String(), "MANDATE_STATE_"))
}

// buildPeriod converts the exclusive expiry to FHIR's inclusive end.
func buildPeriod(mandate *fedfencev1.AuditMandate) Object {
	period := Object{"end": formatTime(mandate.GetExpiryMs() - 1)}
	if mandate.GetGrantTimeMs() < mandate.GetExpiryMs() { // FHIR forbids a start after the end.
		period["start"] = formatTime(mandate.GetGrantTimeMs())
	}
	return period
}

// buildPermission names the study as its only purpose, because a request need match only one of several.
// A consumer that does not evaluate purposes must still refuse the modifier extension unless it understands it.
func (s consentSource) buildPermission(mandate *fedfencev1.AuditMandate, owner string) Object {
	var fields []Object
	for _, field := range mandate.GetScope().GetFields() {
		fields = append(fields, newConcept(baseURL+"CodeSystem/data-field", field))
	}
	return Object{
		"modifierExtension": []Object{{"url": extensionPrefix + "only-study", "valueReference": s.newStudyReference(mandate)}},
		"type":              "permit",
		"period":            buildPeriod(mandate),
		"actor":             []Object{{"role": newConcept(terminology+"v3-ParticipationType", "IRCP"), "reference": s.newReference("Organization", "researcher", owner)}},
		"action":            []Object{newConcept(terminology+"consentaction", "use")},
		"purpose":           []Object{newCoding(s.getSystem("study"), mandate.GetStudyName())},
		"code":              fields,
	}
}

// listPurposeLabels returns the codes that describe a purpose. Each is broader than the mandate.
func listPurposeLabels(purpose string) []Object {
	permission, reason := healthResearchCode, "HRESCH"
	if slices.Contains(permissionCodes, purpose) {
		permission = purpose
	}
	if permission == diseaseResearchCode {
		reason = "DSRCH"
	}
	return []Object{
		newCoding(terminology+"v3-ActReason", reason), newCoding(baseURL+"CodeSystem/purpose", purpose),
		newCoding(duoSystem, permission), newCoding(duoSystem, projectSpecificCode), newCoding(duoSystem, timeLimitCode),
	}
}

func (s consentSource) buildExtensions(mandate *fedfencev1.AuditMandate, state string, endTimeMs int64) []Object {
	scope := mandate.GetScope()
	extensions := []Object{
		{"url": extensionPrefix + "study", "valueReference": s.newStudyReference(mandate)},
		{"url": extensionPrefix + "state", "valueCode": state},
		{"url": extensionPrefix + "compensation", "extension": []Object{
			{"url": "minorUnits", "valueUnsignedInt": scope.GetCompensation()}, {"url": "currency", "valueCode": scope.GetCurrency()},
		}},
	}
	for _, label := range listPurposeLabels(scope.GetPurpose()) {
		extensions = append(extensions, Object{"url": extensionPrefix + "purpose-label", "valueCoding": label})
	}
	if mandate.GetEndPosition() != 0 {
		// A position can exceed FHIR's 32-bit integers.
		extensions = append(extensions, Object{"url": extensionPrefix + "end", "extension": []Object{
			{"url": "time", "valueDateTime": formatTime(endTimeMs)}, {"url": "position", "valueString": strconv.FormatUint(mandate.GetEndPosition(), 10)},
		}})
	}
	return extensions
}

// getSystem returns the URL of the cluster's identifiers of one kind.
func (s consentSource) getSystem(kind string) string {
	return fmt.Sprintf("%s%v/%s", baseURL, s.namespace, kind)
}

func (s consentSource) newStudyReference(mandate *fedfencev1.AuditMandate) Object {
	return s.newReference("ResearchStudy", "study", mandate.GetStudyName())
}

func (s consentSource) newIdentifier(kind, value string) Object {
	return Object{"system": s.getSystem(kind), "value": value}
}

// newReference returns a logical reference: the ledger holds no resource to point to.
func (s consentSource) newReference(resourceType, kind, value string) Object {
	return Object{"type": resourceType, "identifier": s.newIdentifier(kind, value)}
}

func newCoding(system, code string) Object { return Object{"system": system, "code": code} }

func newConcept(system, code string) Object {
	return Object{"coding": []Object{newCoding(system, code)}}
}

func formatTime(timeMs int64) string {
	return time.UnixMilli(min(timeMs, maxTimeMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}
