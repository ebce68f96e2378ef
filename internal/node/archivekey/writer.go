package archivekey

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// WriterFileName is that of the WriterKey, in a cluster directory and in a ledger's or gateway's node directory.
const WriterFileName = "archive-key.pem"

// TagSize is the length of a result of ComputeTag in bytes.
const TagSize = sha256.Size

const writerBlockType = "FEDFENCE ARCHIVE WRITER KEY"

// WriterKey encrypts and authenticates the log archive of one cluster, and cannot decrypt it. It is safe for concurrent use.
type WriterKey struct {
	*PublicKey
	Cluster protocol.ClusterID
	secret  []byte
}

// DeriveWriterKey binds the key to cluster, so that the disks of a replaced cluster cannot authenticate its successor's archive.
func (k *PrivateKey) DeriveWriterKey(cluster protocol.ClusterID) *WriterKey {
	return &WriterKey{k.GetPublicKey(), cluster, computeMAC(k.seed, "fedfence/archive-writer/1", cluster[:])}
}

// ComputeTag authenticates ciphertext as the content of the object that info names.
func (k *WriterKey) ComputeTag(info string, ciphertext []byte) []byte {
	return computeMAC(k.secret, info, ciphertext)
}

// computeMAC is HMAC-SHA256 of label, a zero byte and data.
func computeMAC(key []byte, label string, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(append([]byte(label), 0))
	mac.Write(data)
	return mac.Sum(nil)
}

// EncodePEM returns the block of the public key, and one with the cluster ID and the secret.
func (k *WriterKey) EncodePEM() []byte {
	return append(k.PublicKey.EncodePEM(), pem.EncodeToMemory(&pem.Block{Type: writerBlockType, Bytes: slices.Concat(k.Cluster[:], k.secret)})...)
}

// LoadWriterKey refuses the key of another cluster, with which no restore could read what a ledger writes.
func LoadWriterKey(path string, cluster protocol.ClusterID) (*WriterKey, error) {
	return loadKey(path, func(data []byte) (*WriterKey, error) {
		publicKey, err := ParsePublicKey(data)
		if err != nil {
			return nil, err
		}
		return parseBlock(data, writerBlockType, func(content []byte) (*WriterKey, error) {
			if expectedSize := len(cluster) + sha256.Size; len(content) != expectedSize {
				return nil, fmt.Errorf("it has %d bytes, expected %d", len(content), expectedSize)
			} else if owner := protocol.ClusterID(content[:len(cluster)]); owner != cluster {
				return nil, fmt.Errorf("it belongs to cluster %v, expected %v", owner, cluster)
			}
			return &WriterKey{publicKey, cluster, content[len(cluster):]}, nil
		})
	})
}
