package operations

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// The test rewrites the survivor's files as they are if it stops right after a large model is published.
func TestBackupFromASurvivorDerivesAModelThatWasNotComputed(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	require.NoError(t, e.TerminateNode("ledger-2"))
	e.createStudy(e.Researcher, "study")
	stopLoad := e.startLoad(new(eventLog), e.enrollPatients(2), nil)
	e.waitForNewVersion()
	stopLoad()
	study := e.getStudy()
	version, err := e.Auditor.GetVersion(e.Context, studyID, 1)
	require.NoError(t, err)
	model, err := fleet.ReadModel(e.Context, e.Auditor, study, 1)
	require.NoError(t, err)
	require.NoError(t, e.KillNode("ledger-0"))

	format := tensor.NewUpdateFormat(study.GetConfig(), parameterCount, version.GetCharge())
	sum := format.NewSum()
	for i, value := range model.Parameters {
		sum[i] = int64(math.Round(math.Ldexp(float64(value)*tensor.MaxQuantized*float64(version.GetTotalWeight()), int(format.MaxScaleExponent))))
	}
	derivation, err := proto.Marshal(&fedfencev1.ModelDerivation{TotalWeight: version.GetTotalWeight(), TermHashes: [][]byte{{0}}, LastTerm: sum.PackValues()})
	require.NoError(t, err)
	path := filepath.Join(e.GetDataDirectory("ledger-0"), fmt.Sprintf("models/studies/%d/0/0/%d-%x", studyID, version.GetRound(), version.GetModelHash()))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path+"-00.derivation1", derivation, 0o600))

	require.EqualValues(t, 0, rehearseRestore(t, provision.GetNodePath(e.Directory, "ledger-0"))["lost_model_count"])
}
