package fhir

import (
	"crypto/sha256"
	"encoding/json"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// schemaVariable names the R4 fhir.schema.json, which .ci/run downloads.
const schemaVariable = "FEDFENCE_FHIR_SCHEMA"

// newSource returns a mandate in every state, with extreme values.
func newSource() Source {
	source := Source{
		Cluster: &protocol.Cluster{ID: protocol.NewID()}, Patient: protocol.NewID(), Studies: []*fedfencev1.Study{{Id: 1, Owner: "vu.lan"}}, Grants: make(map[uint64]Grant),
		Audit: &fedfencev1.GetAuditResponse{Revocations: []*fedfencev1.AuditRevocation{{Position: math.MaxUint64, TimeMs: 9000}}},
	}
	for i, mandate := range []*fedfencev1.AuditMandate{
		{State: fedfencev1.MandateState_MANDATE_STATE_SUPERSEDED, ExpiryMs: 86_400_000, EndPosition: 2},
		{State: fedfencev1.MandateState_MANDATE_STATE_REVOKED, ExpiryMs: 86_400_000, EndPosition: math.MaxUint64},
		{State: fedfencev1.MandateState_MANDATE_STATE_SUSPENDED, ExpiryMs: 86_400_000, EndPosition: math.MaxUint64},
		{State: fedfencev1.MandateState_MANDATE_STATE_EXPIRED, ExpiryMs: 1},
		{State: fedfencev1.MandateState_MANDATE_STATE_ACTIVE, ExpiryMs: math.MaxInt64},
	} {
		mandate.Mandate, mandate.StudyName = &fedfencev1.MandateRef{StudyId: 1, Index: uint32(i)}, "rare_arrhythmia"
		mandate.GrantPosition, mandate.GrantTimeMs = uint64(i+1), int64(i+1)*1000
		mandate.Scope = &fedfencev1.Scope{Purpose: "arrhythmia_research", Fields: []string{"age", "ecg"}, Compensation: protocol.MaxCompensation, Currency: "VND"}
		source.Audit.Mandates, source.Grants[mandate.GrantPosition] = append(source.Audit.Mandates, mandate), Grant{"receipt", source.Cluster.ID}
	}
	source.Audit.Mandates[4].Scope.Purpose, source.Audit.Mandates[4].Scope.Compensation = diseaseResearchCode, 0
	source.Audit.Mandates[4].TermsHash = new(sha256.Sum256([]byte("Hello World!")))[:]
	return source
}

func decodeBundle(t *testing.T, source Source) (bundle any) {
	data, err := json.Marshal(BuildBundle(source))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &bundle))
	return bundle
}

// selectPath evaluates a dotted path, and flattens arrays as FHIRPath does.
func selectPath(value any, path string) (values []any) {
	if elements, isArray := value.([]any); isArray {
		for _, element := range elements {
			values = append(values, selectPath(element, path)...)
		}
		return values
	}
	if path == "" {
		return []any{value}
	}
	name, rest, _ := strings.Cut(path, ".")
	if child, found := value.(Object)[name]; found {
		return selectPath(child, rest)
	}
	return nil
}

func TestBundlePassesTheR4Schema(t *testing.T) {
	path := os.Getenv(schemaVariable)
	if path == "" {
		require.Empty(t, os.Getenv("FEDFENCE_REQUIRE_DEPENDENCIES"), "%s is not set", schemaVariable)
		t.Skip(schemaVariable + " is not set")
	}
	schema, err := jsonschema.NewCompiler().Compile(path)
	require.NoError(t, err)
	require.NoError(t, schema.Validate(decodeBundle(t, Source{})))
	bundle := decodeBundle(t, newSource())
	require.NoError(t, schema.Validate(bundle))
	selectPath(bundle, "entry.resource")[0].(Object)["status"] = "revoked"
	require.Error(t, schema.Validate(bundle), "the schema must examine the entries")
}

// requireElementRules checks that no value is empty (ele-1), and that an
// extension has a URL and either a value or extensions (ext-1).
func requireElementRules(t *testing.T, value any) {
	if _, isNumber := value.(float64); !isNumber {
		require.NotEmpty(t, value)
	}
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			requireElementRules(t, element)
		}
	case Object:
		for _, extension := range selectPath(value, "extension") {
			require.Contains(t, extension, "url")
			require.Len(t, extension, 2)
		}
		for _, child := range value {
			requireElementRules(t, child)
		}
	}
}

// The schema requires no primitive element, and checks no invariant or code binding.
func TestBundleMeetsTheRulesThatTheSchemaMisses(t *testing.T) {
	requireElementRules(t, decodeBundle(t, Source{}))
	bundle := decodeBundle(t, newSource())
	requireElementRules(t, bundle)
	require.Equal(t, []any{"collection"}, selectPath(bundle, "type"))
	fullURLs := make(map[any]bool)
	for _, entry := range selectPath(bundle, "entry") {
		consent := selectPath(entry, "resource")[0]
		fullURL := selectPath(entry, "fullUrl")[0].(string)
		require.True(t, strings.HasSuffix(fullURL, "/Consent/"+selectPath(consent, "id")[0].(string)))
		require.LessOrEqual(t, len(selectPath(consent, "id")[0].(string)), 64)
		fullURLs[fullURL] = true
		for _, path := range []string{
			"status", "scope.coding.code", "category.coding.code",
			"policyRule",                   // ppc-1
			"patient.identifier.value",     // ppc-3
			"sourceAttachment.contentType", // att-1
			"provision.provision.type", "provision.provision.actor.role", "provision.provision.actor.reference",
		} {
			require.Len(t, selectPath(consent, path), 1, path)
		}
		for _, start := range selectPath(consent, "provision.period.start") {
			require.LessOrEqual(t, start, selectPath(consent, "provision.period.end")[0], "per-1")
		}
	}
	require.Len(t, fullURLs, 5, "bdl-7")
}

func TestConsentStatesTheMandate(t *testing.T) {
	consents := selectPath(decodeBundle(t, newSource()), "entry.resource")
	require.Equal(t, []any{"inactive", "inactive", "inactive", "inactive", "active"}, selectPath(consents, "status"))
	require.Equal(t, []any{"superseded", "revoked", "suspended", "expired", "active"}, selectPath(consents, "extension.valueCode"))
	require.Equal(t, []any{"1970-01-01T00:00:02.000Z", "1970-01-01T00:00:09.000Z", "1970-01-01T00:00:09.000Z"}, selectPath(consents, "extension.extension.valueDateTime"))
	require.Equal(t, []any{Object{"start": "1970-01-01T00:00:01.000Z", "end": "1970-01-01T23:59:59.999Z"}}, selectPath(consents[0], "provision.period"))
	require.Equal(t, []any{"HRESCH", "arrhythmia_research", "DUO:0000006", "DUO:0000027", "DUO:0000025"}, selectPath(consents[0], "extension.valueCoding.code"))
	require.Equal(t, []any{"DSRCH", "DUO:0000007", "DUO:0000007", "DUO:0000027", "DUO:0000025"}, selectPath(consents[4], "extension.valueCoding.code"))
	require.Equal(t, []any{"age", "ecg"}, selectPath(consents[0], "provision.provision.code.coding.code"))
	require.Equal(t, []any{"vu.lan"}, selectPath(consents[0], "provision.provision.actor.reference.identifier.value"))
}

// A consumer may ignore every extension that is not a modifier, and permits a request that matches any one purpose.
func TestConsentDeniesEverythingButItsStudy(t *testing.T) {
	source := newSource()
	for _, consent := range selectPath(decodeBundle(t, source), "entry.resource") {
		require.Equal(t, []any{"OPTOUT"}, selectPath(consent, "policyRule.coding.code"))
		require.Equal(t, []any{"deny"}, selectPath(consent, "provision.type"))
		permission := selectPath(consent, "provision.provision")
		require.Equal(t, []any{"permit"}, selectPath(permission, "type"))
		require.Equal(t, []any{Object{"system": baseURL + source.Cluster.ID.String() + "/study", "code": "rare_arrhythmia"}}, selectPath(permission, "purpose"))
		require.Equal(t, []any{"rare_arrhythmia"}, selectPath(permission, "modifierExtension.valueReference.identifier.value"))
		require.Equal(t, selectPath(consent, "provision.period"), selectPath(permission, "period"))
	}
}

func TestConsentForAClosedStudyIsInactive(t *testing.T) {
	source := newSource()
	source.Studies[0].State = fedfencev1.StudyState_STUDY_STATE_CLOSED
	consents := selectPath(decodeBundle(t, source), "entry.resource")
	require.NotContains(t, selectPath(consents, "status"), "active")
	require.Equal(t, []any{"superseded", "revoked", "suspended", "expired", "study_closed"}, selectPath(consents, "extension.valueCode"))
}

func TestConsentForAClosedStudyIsActiveUntilItsOpenRoundEnds(t *testing.T) {
	source := newSource()
	source.Studies[0].State, source.Studies[0].LastRound = fedfencev1.StudyState_STUDY_STATE_CLOSED, &fedfencev1.Round{State: fedfencev1.RoundState_ROUND_STATE_OPEN}
	require.Contains(t, selectPath(decodeBundle(t, source), "entry.resource.status"), "active")
}

// A reinstated study uses the mandate again without a new signature, so the export must not report its end.
func TestConsentForASuspendedStudyStaysActive(t *testing.T) {
	source := newSource()
	source.Studies[0].ReviewState = fedfencev1.ReviewState_REVIEW_STATE_SUSPENDED
	require.Contains(t, selectPath(decodeBundle(t, source), "entry.resource.status"), "active")
}

func TestConsentNamesTheSignedTermsAndEndsWithItsCoverage(t *testing.T) {
	source := newSource()
	source.Audit.Mandates = source.Audit.Mandates[4:]
	for coverage, expected := range map[fedfencev1.Coverage][]any{
		fedfencev1.Coverage_COVERAGE_COVERING:           {"active", "active"},
		fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED: {"inactive", "signature_required"},
		fedfencev1.Coverage_COVERAGE_BUDGET_EXHAUSTED:   {"inactive", "budget_exhausted"},
	} {
		source.Audit.Mandates[0].Coverage = coverage
		consent := selectPath(decodeBundle(t, source), "entry.resource")
		require.Equal(t, expected, append(selectPath(consent, "status"), selectPath(consent, "extension.valueCode")...))
		require.Equal(t, []any{"ni:///sha-256;f4OxZX_x_FO5LcGBSKHWXfwtSx-j1ncoSt3SABJtkGk"}, selectPath(consent, "policy.uri"))
	}
}

func TestNamespaceChangesOnlyWithAnIncompleteRestore(t *testing.T) {
	cluster := protocol.Cluster{ID: protocol.NewID()}
	expected := cluster.ID
	namespaceByCluster := map[protocol.ClusterID]protocol.ClusterID{cluster.ID: expected}
	for _, isComplete := range []bool{true, true, false, true, false, false, true} {
		cluster = protocol.Cluster{ID: protocol.NewID(), LogComplete: isComplete, Predecessors: append(cluster.Predecessors, cluster)}
		if !isComplete {
			expected = cluster.ID
		}
		namespaceByCluster[cluster.ID] = expected
		for id, namespace := range namespaceByCluster {
			require.Equal(t, namespace, findNamespace(&cluster, id))
		}
	}
}
