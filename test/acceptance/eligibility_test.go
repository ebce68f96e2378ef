package acceptance

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// linkDevice returns a new patient who has joined the study, and the device file.
func (e *exchange) linkDevice() (*patient, string) {
	p, path := e.enrollPatient(protocol.Ed25519), filepath.Join(e.T.TempDir(), "device.json")
	key, err := hex.DecodeString(clustertest.RequireJSON[map[string]string](e.T, e.Directory, "device", "key", path)["device_key"])
	require.NoError(e.T, err)
	request := e.newGrantRequest(p)
	request.DeviceKeys = []protocol.PublicKey{key}
	_, err = p.Grant(e.Context, request)
	require.NoError(e.T, err)
	code, err := protocol.Pairing{Patient: p.id, KeyFingerprint: p.key.PublicKey().Fingerprint()}.MarshalText()
	require.NoError(e.T, err)
	clustertest.RequireOutput(e.T, e.Directory, "device", "link", path, string(code))
	return p, path
}

// runLinkedDevice starts "device run" on a table for a new patient. It returns the first line of output that contains text.
func (e *exchange) runLinkedDevice(table, text string) string {
	_, path := e.linkDevice()
	device := clustertest.NewCommand(e.T, e.Directory, "device", "run", path, "--data", writeTextFile(e.T, table))
	output, err := device.StdoutPipe()
	require.NoError(e.T, err)
	require.NoError(e.T, device.Start())
	e.T.Cleanup(func() { _ = device.Wait() })
	defer context.AfterFunc(e.Context, func() { _ = output.Close() })()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return lines.Text()
		}
	}
	return ""
}

func TestLinkedDeviceUsesOnlyEligibleRecords(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{})
	definition := strings.Replace(fmt.Sprintf(heartStudy, "none"), "min_contributors: 5", "min_contributors: 1", 1)
	clustertest.RequireOutput(t, e.Directory, "study", "create", writeTextFile(t, definition))
	var err error
	e.study, err = e.Public.FindStudy(e.Context, "heart")
	require.NoError(t, err)
	require.Contains(t, e.runLinkedDevice("age,sex,num\n39,F,1\n,F,1\n", "stopped"), "no eligible records")
	require.NotEmpty(t, e.runLinkedDevice("age,sex,num\n39,M,0\n40,M,0\n43,M,2\n", "received a mandate"))
	result := runCompleteQuery(e.Exchange, 1, "study", "statistics")
	requireEstimates(e.Exchange, map[string]float64{"records": 2, "age: mean": 41.5, "sex: F": 0, "num: true": 1}, result, false)
}
