// Package node holds what ledger replicas and aggregators have in common: the
// node directory, command-line flags, TLS, peer connections and the metrics server.
package node

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/mod/sumdb/note"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The entries of a node directory, which holds all that one node needs.
const (
	SettingsFileName    = "node.json"
	CredentialFileName  = "credential.pem"
	ClusterFileName     = "cluster.json"
	DataDirectoryName   = "data"
	ObjectStoreFileName = "object-store.json"
	NoiseSeedFileName   = "noise-seeds.txt"
)

// ModelDirectoryName is that of the model store in a ledger's data directory.
const ModelDirectoryName = "models"

const (
	// SettingsFormatVersion is the version of node.json that this package reads.
	SettingsFormatVersion = 1
	// SecretSize is the length of Settings.Secret in bytes.
	SecretSize = 32
)

// Settings is the content of node.json. The node's role and name are in its credential.
type Settings struct {
	FormatVersion int `json:"format_version"`
	// Address is the host:port that clients dial.
	Address string `json:"address"`
	// PeerAddress is the host:port of an aggregator that other aggregators dial.
	PeerAddress string `json:"peer_address,omitempty"`
	// Secret is shared by all nodes of one role.
	Secret []byte `json:"secret"`
	// CheckpointSigningKey is the signed-note key that all ledgers share.
	CheckpointSigningKey string `json:"checkpoint_signing_key,omitempty"`
}

// Config is the configuration of a running node. Callers may change its fields
// until they first use it; from then on it is safe for concurrent use.
type Config struct {
	Role pki.Role
	Name string
	// Address and PeerAddress are advertised. Ledgers have no PeerAddress.
	Address, PeerAddress string
	// ListenAddress and PeerListenAddress are bound. They default to the advertised addresses.
	ListenAddress, PeerListenAddress string
	// MetricsAddress is where StartMetricsServer listens. Empty disables it.
	MetricsAddress string
	// DataDirectory may be empty or missing.
	DataDirectory string
	// NoiseSeedPath is the file to which an aggregator of a benchmark cluster appends its noise seeds.
	NoiseSeedPath string
	// ObjectStorePath is the file, usually absent, that names a ledger's object store.
	ObjectStorePath string
	Cluster         *protocol.Cluster
	// Secret is shared by all nodes of the role. Use it only through DeriveKey.
	Secret []byte
	// CheckpointSigner is nil on aggregators. Its name is the origin of the ledger's checkpoints.
	CheckpointSigner note.Signer
	// Routes maps a peer's advertised address to the address to dial instead.
	Routes map[string]string
	// ClockOffset is added to the wall clock, to test clock faults.
	ClockOffset time.Duration
	// StallTimeout replaces netconn.StallTimeout on a ledger's port if it is not 0, for tests.
	StallTimeout time.Duration
	Metrics      *prometheus.Registry
	Logger       *slog.Logger
	// ServerList is what the node tells clients of the other servers.
	ServerList ServerListSource

	credential *credentialFile
	roots      *x509.CertPool
}

// LoadSettings reads node.json from a node directory.
func LoadSettings(directory string) (*Settings, error) {
	path := filepath.Join(directory, SettingsFileName)
	settings := new(Settings)
	if err := jsonfile.ReadValue(path, SettingsFormatVersion, settings); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read node settings, expected a directory such as fedfence-cluster/nodes/ledger-0: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("read node settings: %w", err)
	}
	if len(settings.Secret) != SecretSize {
		return nil, fmt.Errorf("%s has a secret of %d bytes, expected %d", path, len(settings.Secret), SecretSize)
	}
	return settings, nil
}

// LoadConfig reads a node directory. It changes nothing on disk.
func LoadConfig(directory string) (*Config, error) {
	settings, err := LoadSettings(directory)
	if err != nil {
		return nil, err
	}
	cluster, err := protocol.LoadCluster(filepath.Join(directory, ClusterFileName))
	if err != nil {
		return nil, err
	}
	credentialPath := filepath.Join(directory, CredentialFileName)
	credential, identity, err := pki.LoadCredential(credentialPath)
	if err != nil {
		return nil, err
	}
	config := &Config{
		Role:              identity.Role,
		Name:              identity.Name,
		Address:           settings.Address,
		PeerAddress:       settings.PeerAddress,
		ListenAddress:     settings.Address,
		PeerListenAddress: settings.PeerAddress,
		DataDirectory:     filepath.Join(directory, DataDirectoryName),
		NoiseSeedPath:     filepath.Join(directory, NoiseSeedFileName),
		ObjectStorePath:   filepath.Join(directory, ObjectStoreFileName),
		Cluster:           cluster,
		Secret:            settings.Secret,
		Routes:            map[string]string{},
		Metrics:           prometheus.NewRegistry(),
		Logger:            slog.With("node", identity.Name),
		credential:        newCredentialFile(credentialPath, credential),
	}
	if err := config.parseSettings(settings); err != nil {
		return nil, fmt.Errorf("node directory %s: %w", directory, err)
	}
	config.Metrics.MustRegister(config.newExpiryGauge(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return config, nil
}

// parseSettings validates the role's settings and parses its keys.
func (c *Config) parseSettings(settings *Settings) (err error) {
	if err := pki.VerifyCredential(*c.GetCredential(), c.Cluster); err != nil {
		return err
	}
	if c.roots, err = c.Cluster.NewCertPool(); err != nil {
		return err
	}
	switch c.Role {
	case pki.RoleLedger:
		if c.CheckpointSigner, err = note.NewSigner(settings.CheckpointSigningKey); err != nil {
			return fmt.Errorf("checkpoint_signing_key: %w", err)
		}
	case pki.RoleAggregator:
		if _, err := ParseHost(c.PeerAddress); err != nil {
			return fmt.Errorf("peer_address: %w", err)
		}
	default:
		return fmt.Errorf("credential has role %s, expected ledger or aggregator", c.Role)
	}
	_, err = ParseHost(c.Address)
	return err
}

// ListLedgerMembers returns the names and addresses of the cluster file's ledgers.
func (c *Config) ListLedgerMembers() (members []*fedfencev1.Member) {
	for _, server := range c.Cluster.Ledgers {
		members = append(members, &fedfencev1.Member{Name: server.Name, Address: server.Address})
	}
	return members
}

// ReadClock returns the node's wall clock.
func (c *Config) ReadClock() time.Time {
	return time.Now().Add(c.ClockOffset)
}

// DeriveKey returns a key that is equal on all nodes of the role and independent for each label.
func (c *Config) DeriveKey(label string) [32]byte {
	key, err := hkdf.Key(sha256.New, c.Secret, c.Cluster.ID[:], label, 32)
	if err != nil {
		panic(err) // Only for lengths that LoadConfig and the constant above exclude.
	}
	return [32]byte(key)
}
