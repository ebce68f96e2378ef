package provision

import (
	"reflect"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// SetWitness signs a statement that names witness, or none if that is nil. The caller must have read cluster under the lock of LockDirectory.
func SetWitness(directory string, root *pki.Root, cluster *protocol.Cluster, witness *protocol.Witness) error {
	if reflect.DeepEqual(cluster.Witness, witness) {
		return nil
	}
	cluster.Witness = witness
	return saveStatement(directory, root, cluster)
}
