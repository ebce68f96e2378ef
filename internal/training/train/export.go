package train

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// declarationsMetadataKey holds, in an initial model and in a saved file, the declarations of the terms that differ from those that the Spec implies.
// Only a Predictor reads it: a device takes its declarations from the signed terms.
const declarationsMetadataKey = "fedfence.columns"

// TermsReader is the part of a client.Client that ExportVersion needs.
type TermsReader interface {
	GetVersion(ctx context.Context, study uint32, number uint64, options ...client.CallOption) (*fedfencev1.Version, error)
	ListTerms(ctx context.Context, study uint32, options ...client.CallOption) ([]*fedfencev1.Terms, error)
}

// ExportVersion is ExportModel with the terms under which the version was published, so that no later amendment changes its predictions.
func ExportVersion(ctx context.Context, reader TermsReader, study *fedfencev1.Study, number uint64, file []byte) ([]byte, error) {
	if study.GetTerms().GetVersion() <= 1 {
		return ExportModel(study, file)
	}
	version, versionErr := reader.GetVersion(ctx, study.GetId(), number)
	history, err := reader.ListTerms(ctx, study.GetId())
	if err = cmp.Or(versionErr, err); err != nil {
		return nil, err
	}
	// The initial model has no terms version.
	index := slices.IndexFunc(history, func(terms *fedfencev1.Terms) bool { return terms.GetVersion() >= version.GetTermsVersion() })
	if index < 0 {
		return nil, fmt.Errorf("ledger lists no terms version %d, under which version %d was published", version.GetTermsVersion(), number)
	}
	return ExportModel(&fedfencev1.Study{Config: study.GetConfig(), Terms: history[index]}, file)
}

// ExportModel returns the file that a researcher saves for a version of study: without the
// optimizer's state, with the federated means and scales in its spec, and with the declarations of its inputs.
func ExportModel(study *fedfencev1.Study, file []byte) ([]byte, error) {
	// A version of a study from cluster version 1 must still equal the file that was saved then.
	if study.GetConfig().GetMaxScaleExponent() == 0 {
		return file, nil
	}
	file, err := EmbedStandardization(tensor.RemoveOptimizerState(file))
	if err != nil {
		return nil, err
	}
	return EmbedDeclarations(study.GetTerms(), file)
}

// EmbedDeclarations returns file with the declarations of its inputs. If an initial model has them,
// they change the hash of a saved version, which its receipt proves, only after an amendment.
func EmbedDeclarations(signed *fedfencev1.Terms, file []byte) ([]byte, error) {
	metadata, err := tensor.ReadMetadata(file)
	if metadata[specMetadataKey] == "" {
		return file, err
	}
	spec, err := DecodeSpec(metadata)
	if err != nil {
		return nil, err
	}
	terms, err := client.ParseStudyTerms(&fedfencev1.Study{Terms: signed})
	if err != nil {
		return nil, err
	}
	var declarations []cells.Column
	for _, input := range slices.CompactFunc(slices.Clone(spec.listInputs()), func(a, b Column) bool { return a.Name == b.Name }) {
		if declaration, found := cells.FindColumn(terms.Columns, input.Name); found && !reflect.DeepEqual(declaration, spec.implyDeclaration(input)) {
			declarations = append(declarations, declaration)
		}
	}
	var encoded []byte
	if declarations != nil {
		if encoded, err = json.Marshal(declarations); err != nil {
			return nil, err
		}
	}
	return tensor.UpdateMetadata(file, map[string]string{declarationsMetadataKey: string(encoded)})
}

func (s *Spec) applyStoredDeclarations(metadata map[string]string) (*Spec, error) {
	var declarations []cells.Column
	if encoded, isStored := metadata[declarationsMetadataKey]; isStored {
		if err := json.Unmarshal([]byte(encoded), &declarations); err != nil {
			return nil, fmt.Errorf("model metadata %s: %w", declarationsMetadataKey, err)
		}
	}
	return s.WithDeclarations(declarations), nil
}
