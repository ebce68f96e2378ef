package study

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// configurationKind is the kind of a change outside the terms, which ends no mandate.
const configurationKind = "configuration"

func formatBudget(budget uint64, currency string) string {
	if budget == 0 {
		return "no limit"
	}
	return command.FormatMoney(budget, currency)
}

// describeConfig returns the nonzero values that a researcher chooses, by their keys in a study file.
// It uses reflection, so that a reviewer sees the change of every field that RoundConfig has.
func describeConfig(config *fedfencev1.RoundConfig, currency string) map[string]string {
	values := make(map[string]string)
	for field, value := range config.ProtoReflect().Range {
		switch name := string(field.Name()); name {
		case "min_contributor_count", "max_scale_exponent", "statistic_count":
		case "duration_ms":
			values["schedule.round_duration"] = (time.Duration(value.Uint()) * time.Millisecond).String()
		case "version_limit":
			values["schedule.version_limit"] = value.String()
		case "compensation_budget":
			values[name] = formatBudget(value.Uint(), currency)
		case "fed_adam":
			for adamField, adamValue := range value.Message().Range {
				values["fedadam."+string(adamField.Name())] = adamValue.String()
			}
		default:
			values[name] = value.String()
		}
	}
	return values
}

// listConfigChanges returns an empty list if next is nil.
func listConfigChanges(previous, next *fedfencev1.RoundConfig, previousCurrency, nextCurrency string) []display.ChangeRecord {
	changes := []display.ChangeRecord{}
	if next == nil {
		return changes
	}
	previousValues, nextValues := describeConfig(previous, previousCurrency), describeConfig(next, nextCurrency)
	keys := maps.Clone(previousValues)
	maps.Copy(keys, nextValues)
	if consent.KeepsClipNorm(previous, next) {
		delete(keys, "clip_norm")
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if before, after := cmp.Or(previousValues[key], "unset"), cmp.Or(nextValues[key], "unset"); before != after {
			changes = append(changes, display.ChangeRecord{
				Key: command.UserText(key), Old: command.UserText(before), New: command.UserText(after), Kind: configurationKind,
			})
		}
	}
	return changes
}

// listAmendedKeys returns the changes of configuration in an amendment of study. terms and config may be nil.
func listAmendedKeys(study *fedfencev1.Study, terms *fedfencev1.Terms, config *fedfencev1.RoundConfig) []display.ChangeRecord {
	currency := study.GetTerms().GetScope().GetCurrency()
	return listConfigChanges(consent.GetApprovedConfig(study), config, currency, cmp.Or(terms.GetScope().GetCurrency(), currency))
}

// computePendingHash returns the hash of the pending terms, or a hash of both if a configuration is pending too.
func computePendingHash(study *fedfencev1.Study) string {
	approval := client.NewApproval(study)
	if approval.GetConfig() == nil {
		return hex.EncodeToString(approval.GetTermsHash())
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(approval) // Only invalid text can fail, and it has none.
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}
