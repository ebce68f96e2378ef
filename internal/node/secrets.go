package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"github.com/prometheus/client_golang/prometheus"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// Secrets is one generation of what all nodes of a role share. It is immutable.
type Secrets struct {
	pki.RoleSecret
	// CheckpointSigner is nil on aggregators. Its name is the origin of the ledger's checkpoints.
	CheckpointSigner note.Signer
	// Err is set if the node could not decrypt the current generation. It then has a random
	// secret of generation 0 and no signer, because the previous secret may be stolen.
	Err error
}

// certifiedSigner lets package audit add the key's certificate to each checkpoint.
type certifiedSigner struct {
	note.Signer
	certificate []byte
}

func (s certifiedSigner) GetCertificate() []byte { return s.certificate }

// GetSecrets returns the secrets in use. ApplyTrust replaces them.
func (c *Config) GetSecrets() *Secrets { return c.trust.secrets.Load() }

func (c *Config) useSecrets(settings *Settings) error {
	secrets := &Secrets{RoleSecret: pki.RoleSecret{Cluster: c.Cluster.ID, Role: c.Role, Generation: settings.SecretGeneration, Value: settings.Secret}}
	if c.Role == pki.RoleLedger {
		signer, err := note.NewSigner(settings.CheckpointSigningKey)
		if err != nil {
			return fmt.Errorf("checkpoint_signing_key: %w", err)
		}
		secrets.CheckpointSigner = certifiedSigner{signer, settings.CheckpointCertificate}
	}
	c.trust.secrets.Store(secrets)
	return nil
}

// SetSecret replaces the role's secret and the checkpoint key that derives from it, unless the settings have a later generation.
func (s *Settings) SetSecret(secret *pki.RoleSecret, checkpointCertificate []byte) {
	if secret.Generation <= s.SecretGeneration {
		return
	}
	s.Secret, s.SecretGeneration, s.CheckpointCertificate = secret.Value, secret.Generation, checkpointCertificate
	if secret.Role == pki.RoleLedger {
		s.CheckpointSigningKey = secret.DeriveCheckpointKey()
	}
}

// SaveRotation adds trust's revoked nodes to node.json, and replaces its secret unless secret is nil or not later.
// A checksum mismatch is no error: a replaced secret repairs it, and otherwise it remains for the next start to report.
func SaveRotation(directory string, trust *fedfencev1.NodeTrust, secret *pki.RoleSecret, checkpointCertificate []byte) error {
	settings, err := readSettings(directory)
	if err != nil {
		return err
	}
	settings.RevokedNodes = mergeNames(settings.RevokedNodes, ListRevokedNames(trust))
	if secret != nil && secret.Generation > settings.SecretGeneration {
		settings.SetSecret(secret, checkpointCertificate)
	} else if verifySecretChecksum(directory, settings) != nil {
		return writeSettings(directory, settings)
	}
	return SaveSettings(directory, settings)
}

// ListRevokedNames returns the names of the nodes that trust has revoked.
func ListRevokedNames(trust *fedfencev1.NodeTrust) (names []string) {
	for _, revocation := range trust.GetRevocations() {
		names = append(names, revocation.GetName())
	}
	return names
}

// FindRotation returns the latest rotation of the role's secret, or nil.
func FindRotation(trust *fedfencev1.NodeTrust, role pki.Role) *fedfencev1.RotateSecret {
	rotations := trust.GetRotations()
	if index := slices.IndexFunc(rotations, func(r *fedfencev1.RotateSecret) bool { return r.GetRole() == string(role) }); index >= 0 {
		return rotations[index]
	}
	return nil
}

// GetTrustPosition returns the position of the last trust that ApplyTrust has put into effect.
func (c *Config) GetTrustPosition() uint64 { return c.ServerList.trust.Load().GetPosition() }

// ApplyTrust makes the node refuse the revoked nodes and use its role's latest secret, and saves both in
// node.json. It is cheap for a trust that is nil or not later than the last.
func (c *Config) ApplyTrust(trust *fedfencev1.NodeTrust) {
	if trust.GetPosition() <= c.GetTrustPosition() {
		return
	}
	c.trust.applyMutex.Lock()
	defer c.trust.applyMutex.Unlock()
	if trust.GetPosition() <= c.GetTrustPosition() {
		return
	}
	c.trust.revokeNodes(ListRevokedNames(trust))
	rotation := FindRotation(trust, c.Role)
	if rotation.GetGeneration() > c.GetSecrets().Generation {
		if err := c.adoptSecret(rotation); err != nil {
			c.Logger.Error("the node lacks its role's secret", "error", err)
			c.trust.secrets.Store(&Secrets{RoleSecret: pki.RoleSecret{Value: []byte(rand.Text())}, Err: err})
		}
	}
	c.ServerList.trust.Store(trust)
	c.Logger.Info("applied a secret rotation", "secret_generation", c.GetSecrets().Generation, "revoked_nodes", ListRevokedNames(trust))

	// The ledger keeps the ciphertext, but a credential that an earlier release renewed cannot decrypt it.
	if err := SaveRotation(c.trust.directory, trust, &c.GetSecrets().RoleSecret, rotation.GetCheckpointCertificate()); err != nil {
		c.Logger.Error("the rotation is in effect, but was not saved in "+SettingsFileName, "error", err)
	}
}

func (c *Config) adoptSecret(rotation *fedfencev1.RotateSecret) (err error) {
	secret := &pki.RoleSecret{Cluster: c.Cluster.ID, Role: c.Role, Generation: rotation.GetGeneration()}
	content, readErr := os.ReadFile(c.credential.path)
	keys := append(pki.ParseKeys(content), c.GetCredential().PrivateKey)
	for _, sealed := range rotation.GetSealedSecrets() {
		if sealed.GetNodeName() != c.Name {
			continue
		}
		for _, key := range keys {
			if secret.Value, err = secret.OpenValue(key, sealed.GetCiphertext()); err == nil {
				var settings Settings
				settings.SetSecret(secret, rotation.GetCheckpointCertificate())
				return c.useSecrets(&settings)
			}
		}
	}
	return errors.Join(readErr, fmt.Errorf("generation %d of the %s secret is not encrypted to the credential of %s: "+
		"run 'fedfence node rotate-secret %[2]s' in the cluster directory that issued it", secret.Generation, c.Role, c.Name))
}

func (c *Config) newGenerationGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedfence_secret_generation", Help: "Generation of the role's secret that the node uses.", ConstLabels: prometheus.Labels{"role": string(c.Role)},
	}, func() float64 { return float64(c.GetSecrets().Generation) })
}
