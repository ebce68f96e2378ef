package train

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// ExportModel returns the file that a researcher saves for a version of study: without the
// optimizer's state, and with the federated means and scales in its spec.
func ExportModel(study *fedfencev1.Study, file []byte) ([]byte, error) {
	// A version of a study from cluster version 1 must still equal the file that was saved then.
	if study.GetConfig().GetMaxScaleExponent() == 0 {
		return file, nil
	}
	return EmbedStandardization(tensor.RemoveOptimizerState(file))
}
