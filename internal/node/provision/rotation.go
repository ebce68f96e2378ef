package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Rotation is a role's next secret. It has no effect until the ledger commits Signed.
type Rotation struct {
	// Signed holds Command, with the signature of the certificate authority.
	Signed  *fedfencev1.SignedPayload
	Command *fedfencev1.RotateSecret

	directory  string
	secret     *pki.RoleSecret
	recipients []Certificate
	// expiredCertificates would be recipients if they had not expired.
	expiredCertificates []Certificate
}

// PrepareRotation draws the secret that follows trust's, and encrypts it to each unexpired certificate of the role
// that the cluster directory has issued, except those of revoked nodes. It also revokes revokedName, unless that is empty.
func PrepareRotation(directory string, trust *fedfencev1.NodeTrust, role pki.Role, revokedName string) (*Rotation, error) {
	signer, cluster, err := loadIssuer(directory)
	if err != nil {
		return nil, err
	}
	generation := node.FindRotation(trust, role).GetGeneration() + 1
	r := &Rotation{
		Signed: new(fedfencev1.SignedPayload), Command: &fedfencev1.RotateSecret{Role: string(role), Generation: generation},
		directory: directory, secret: &pki.RoleSecret{Cluster: cluster.ID, Role: role, Generation: generation, Value: generateSecret()},
	}
	revokedNames := node.ListRevokedNames(trust)
	var revocationErr, certificateErr, encodeErr error
	if revokedName != "" && !slices.Contains(revokedNames, revokedName) {
		r.Command.Revocation = &fedfencev1.NodeRevocation{Name: revokedName}
		r.Command.Revocation.Signature, revocationErr = signer.SignMessage(protocol.NodeRevocation{Name: revokedName}.SignedBytes(cluster.ID))
	}
	if role == pki.RoleLedger {
		r.Command.CheckpointCertificate, certificateErr = signer.CertifyCheckpointKey(r.secret)
	}
	sealErr := r.sealSecret(append(revokedNames, revokedName))
	r.Signed.Payload, encodeErr = proto.Marshal(r.Command)
	r.Signed.Signature, err = signer.SignMessage(append([]byte(pki.RotationDomain), r.Signed.Payload...))
	return r, errors.Join(revocationErr, certificateErr, sealErr, encodeErr, err)
}

func (r *Rotation) sealSecret(revokedNames []string) error {
	certificates, err := ListCertificates(r.directory)
	if err != nil {
		return err
	}
	for _, certificate := range certificates {
		if certificate.Role != r.secret.Role || slices.Contains(revokedNames, certificate.Name) {
			continue
		}
		if time.Now().After(certificate.NotAfter) {
			r.expiredCertificates = append(r.expiredCertificates, certificate)
			continue
		}
		ciphertext, err := r.secret.SealValue(certificate.Certificate)
		if err != nil {
			return err
		}
		r.recipients = append(r.recipients, certificate)
		r.Command.SealedSecrets = append(r.Command.SealedSecrets, &fedfencev1.SealedSecret{NodeName: certificate.Name, Ciphertext: ciphertext})
	}
	return nil
}

// CheckRecipient returns an error unless the secret is encrypted to the named node's certificate with serialNumber, or to any if that is empty.
func (r *Rotation) CheckRecipient(name string, serialNumber []byte) error {
	isInUse := func(c Certificate) bool {
		return c.Name == name && (len(serialNumber) == 0 || bytes.Equal(c.SerialNumber.Bytes(), serialNumber))
	}
	if !slices.ContainsFunc(r.recipients, isInUse) && slices.ContainsFunc(r.expiredCertificates, isInUse) {
		return fmt.Errorf("the certificate of node %s has expired: run 'fedfence credential renew', and install the file on the node. "+
			"If it is already renewed, use that copy of the cluster directory, and repeat the command once the node has loaded the file", name)
	}
	if !slices.ContainsFunc(r.recipients, func(c Certificate) bool { return c.Name == name }) {
		return fmt.Errorf("%s has no unexpired certificate of node %s: use the copy of the cluster directory that added it",
			getCertificateDirectory(r.directory), name)
	}
	if len(serialNumber) > 0 && !slices.ContainsFunc(r.recipients, func(c Certificate) bool { return bytes.Equal(c.SerialNumber.Bytes(), serialNumber) }) {
		return fmt.Errorf("%s lacks the certificate %x that node %s uses: use the copy of the cluster directory that renewed it",
			getCertificateDirectory(r.directory), serialNumber, name)
	}
	return nil
}

// SaveResult writes a committed rotation to the cluster directory: cluster as its cluster file, and the
// secret and trust's revocations to each node directory, from which replaced and added nodes start.
// The caller must have read cluster under the lock of LockDirectory.
// An error of one node directory prevents no other write.
func (r *Rotation) SaveResult(cluster *protocol.Cluster, trust *fedfencev1.NodeTrust) error {
	var nodeErrors error
	for _, server := range slices.Concat(cluster.Ledgers, cluster.Gateways, cluster.Aggregators) {
		var secret *pki.RoleSecret
		if slices.Contains(cluster.Aggregators, server) == (r.secret.Role == pki.RoleAggregator) {
			secret = r.secret
		}
		err := node.SaveRotation(GetNodePath(r.directory, server.Name), trust, secret, r.Command.CheckpointCertificate)
		if !errors.Is(err, fs.ErrNotExist) { // A missing directory was moved to the node's machine.
			nodeErrors = errors.Join(nodeErrors, err)
		}
	}
	return errors.Join(nodeErrors, writeClusterFile(r.directory, cluster))
}
