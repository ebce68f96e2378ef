package disclosure

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestEveryResponseFieldHasExactlyOneClass(t *testing.T) {
	for name, namesByClass := range fieldNames {
		message, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("fedfence.v1").Append(name))
		require.NoError(t, err)
		var expected []string
		for i := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(i)
			if expected = append(expected, string(field.Name())); field.IsMap() {
				require.Nil(t, field.MapValue().Message(), "Filter does not descend into the map %s", field.FullName())
			} else if nested := field.Message(); nested != nil {
				require.True(t, IsClassified(nested), "add the message %s to fieldNames", nested.Name())
			}
		}
		actual := strings.Fields(strings.Join(slices.Collect(maps.Values(namesByClass)), " "))
		require.ElementsMatch(t, expected, actual, "fieldNames must list each field of %s once", name)
	}
}

// buildResponses returns what cluster version 2 stored for a private study with the given number of contributors.
func buildResponses(count uint32) (*fedfencev1.Study, []proto.Message) {
	counts := &fedfencev1.RoundCounts{Selected: count, Accepted: count}
	terms := &fedfencev1.Terms{Scope: &fedfencev1.Scope{Compensation: 5, Currency: "USD"}, Privacy: &fedfencev1.Privacy{Budget: 1, Charge: 1}}
	rounds := []*fedfencev1.Round{
		{StudyId: 1, Counts: counts, ClippedShare: &fedfencev1.ClippedShare{Margin: 1 / float64(count)}},
		{StudyId: 1, Counts: counts, AbortReason: fmt.Sprintf("%d contributors, below the minimum of 20", count)},
		{StudyId: 1, Counts: counts, AbortReason: fmt.Sprintf("total weight is %d", count)},
	}
	study := &fedfencev1.Study{
		Id: 1, Owner: "owner", Terms: terms, Config: &fedfencev1.RoundConfig{CohortSize: 100}, LastRound: rounds[1],
		CompensationPaid: map[string]uint64{"USD": 5 * uint64(count)},
	}
	return study, []proto.Message{
		&fedfencev1.ListStudiesResponse{Studies: []*fedfencev1.Study{study}},
		&fedfencev1.WatchRoundsResponse{Rounds: rounds},
		&fedfencev1.AmendTermsResponse{Study: study, CoveringCount: 50 - count, UncoveredCount: count, EditorialUncoveredCount: count},
		&fedfencev1.GetRoundProgressResponse{
			Study: study, Counts: counts, Mandates: &fedfencev1.MandateCounts{Total: 50, Covering: 50 - count, BudgetExhausted: count},
		},
		&fedfencev1.GetVersionResponse{Version: &fedfencev1.Version{
			StudyId: 1, ContributorCount: count, TotalWeight: uint64(count), Manifest: []byte{byte(count)},
			Config: &fedfencev1.RoundConfig{TargetClippedShare: 0.9, ClipNorm: float64(count)},
		}},
	}
}

func TestResponsesDependOnOnePatientOnlyForOversightRoles(t *testing.T) {
	filterResponses := func(caller pki.Identity, count uint32) (filtered []proto.Message) {
		study, responses := buildResponses(count)
		for _, response := range responses {
			original := proto.Clone(response)
			message, err := FilterMessage(Filter{caller, func(uint32) (*fedfencev1.Study, bool, error) { return study, true, nil }}, response)
			require.NoError(t, err)
			require.True(t, proto.Equal(original, response), "the ledger's message was modified")
			require.True(t, !CanReadManifests(caller) || proto.Equal(original, message), "%v lacks a field for %v", message, caller)
			filtered = append(filtered, message)
		}
		return filtered
	}
	for caller, expectsDifference := range map[pki.Identity]bool{
		{}: false, {Role: pki.RoleResearcher, Name: "owner"}: false, {Role: pki.RoleResearcher, Name: "other"}: false, {Role: pki.RoleRegistrar}: false,
		{Role: pki.RoleOperator}: true, {Role: pki.RoleReviewer}: true, {Role: pki.RoleAuditor}: true,
	} {
		with := filterResponses(caller, 13)
		for i, without := range filterResponses(caller, 12) {
			require.Equal(t, expectsDifference, !proto.Equal(with[i], without), "%v gets %v and %v", caller, with[i], without)
		}
	}
}

func TestNoCallerGetsTheThresholdSeed(t *testing.T) {
	study := &fedfencev1.Study{Id: 1, Owner: "owner", ThresholdSeed: []byte("seed")}
	for _, role := range []pki.Role{pki.RoleResearcher, pki.RoleOperator, pki.RoleReviewer, pki.RoleAuditor} {
		filter := Filter{pki.Identity{Role: role, Name: "owner"}, func(uint32) (*fedfencev1.Study, bool, error) { return study, true, nil }}
		filtered, err := FilterMessage(filter, study)
		require.NoError(t, err)
		require.Empty(t, filtered.GetThresholdSeed(), role)
	}
}
