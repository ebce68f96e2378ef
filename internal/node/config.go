// Package node holds what ledger replicas and aggregators have in common: the
// node directory, command-line flags, TLS, peer connections and the metrics server.
package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The entries of a node directory, which holds all that one node needs.
const (
	SettingsFileName     = "node.json"
	ChecksumFileName     = "secret-checksum.txt"
	CredentialFileName   = "credential.pem"
	ClusterFileName      = "cluster.json"
	StatementFileName    = "trust.pem"
	DataDirectoryName    = "data"
	ObjectStoreFileName  = "object-store.json"
	ArchiveFileName      = "archive.json"
	NoiseSeedFileName    = "noise-seeds.txt"
	KnownMembersFileName = "members.json"
)

// ModelDirectoryName is that of the model store in a ledger's data directory.
const ModelDirectoryName = "models"

const (
	// SettingsFormatVersion is the version of node.json that this package reads.
	SettingsFormatVersion = 1
	// SecretSize is the length of Settings.Secret in bytes.
	SecretSize = 32
	// defaultAccessLogMiB holds about 2 million entries.
	defaultAccessLogMiB = 256
)

// Settings is the content of node.json. The node's role and name are in its credential.
type Settings struct {
	FormatVersion int `json:"format_version"`
	// Address is the host:port that clients dial.
	Address string `json:"address"`
	// PeerAddress is the host:port of an aggregator that other aggregators dial.
	PeerAddress string `json:"peer_address,omitempty"`
	// Site names the node's data center or city. It is empty in a cluster with one site.
	Site string `json:"site,omitempty"`
	// Secret is shared by all nodes of one role.
	Secret []byte `json:"secret"`
	// SecretGeneration counts the rotations of Secret. The node writes it, and the keys below, when it learns of one.
	SecretGeneration uint32 `json:"secret_generation,omitempty"`
	// CheckpointSigningKey is the signed-note key that all ledgers share.
	CheckpointSigningKey string `json:"checkpoint_signing_key,omitempty"`
	// CheckpointCertificate certifies that key after a rotation.
	CheckpointCertificate []byte `json:"checkpoint_certificate,omitempty"`
	// RevokedNodes are refused from the start, before the node has reached the ledger.
	RevokedNodes []string `json:"revoked_nodes,omitempty"`
}

// Config is the configuration of a running node. Callers may change its fields
// until they first use it; from then on it is safe for concurrent use.
type Config struct {
	Role pki.Role
	Name string
	Site string
	// AdjustsCoreCount is that of replica.Config. It is for a ledger node that has its own process.
	AdjustsCoreCount bool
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
	// ArchivePath is the file that names a ledger's log archive, and ArchiveKeyPath that of its writer key. Both may be absent.
	ArchivePath, ArchiveKeyPath string
	// KnownMembersPath is the file of a ledger's KnownMembers.
	KnownMembersPath string
	// AccessLogBytes bounds a ledger's access log of each role.
	AccessLogBytes int64
	// Cluster is the description at the start. GetCluster has later changes of its keys.
	Cluster *protocol.Cluster
	// Routes maps a peer's advertised address to the address to dial instead.
	Routes map[string]string
	// ClockOffset is added to the wall clock, to test clock faults.
	ClockOffset time.Duration
	// StallTimeout replaces netconn.StallTimeout on a ledger's port if it is not 0, for tests.
	StallTimeout time.Duration
	// ArchiveTimeout replaces logarchive.DetachTimeout if it is longer, for tests.
	ArchiveTimeout time.Duration
	Metrics        *prometheus.Registry
	Logger         *slog.Logger
	// ServerList is what the node tells clients of the other servers.
	ServerList ServerListSource

	credential *credentialFile
	statements *statementState
	trust      *trustState
	fenced     context.Context
	setFenced  context.CancelFunc
}

// LoadSettings reads node.json from a node directory.
func LoadSettings(directory string) (*Settings, error) {
	settings, err := readSettings(directory)
	if err != nil {
		return nil, err
	}
	if err := verifySecretChecksum(directory, settings); err != nil {
		return nil, err
	}
	return settings, nil
}

// readSettings is LoadSettings without the verification of the checksum.
func readSettings(directory string) (*Settings, error) {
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

func writeSettings(directory string, settings *Settings) error {
	return jsonfile.WriteValue(filepath.Join(directory, SettingsFileName), settings, 0o600)
}

// SaveSettings atomically replaces node.json in a node directory, and then the checksum of its secret.
func SaveSettings(directory string, settings *Settings) error {
	if err := writeSettings(directory, settings); err != nil {
		return err
	}
	return saveSecretChecksum(directory, settings.SecretGeneration, settings.Secret)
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
		Site:              settings.Site,
		Address:           settings.Address,
		PeerAddress:       settings.PeerAddress,
		ListenAddress:     settings.Address,
		PeerListenAddress: settings.PeerAddress,
		DataDirectory:     filepath.Join(directory, DataDirectoryName),
		NoiseSeedPath:     filepath.Join(directory, NoiseSeedFileName),
		ObjectStorePath:   filepath.Join(directory, ObjectStoreFileName),
		ArchivePath:       filepath.Join(directory, ArchiveFileName),
		ArchiveKeyPath:    filepath.Join(directory, archivekey.WriterFileName),
		KnownMembersPath:  filepath.Join(directory, KnownMembersFileName),
		AccessLogBytes:    defaultAccessLogMiB << 20,
		Cluster:           cluster,
		Routes:            map[string]string{},
		Metrics:           prometheus.NewRegistry(),
		Logger:            slog.With("node", identity.Name),
		credential:        newCredentialFile(credentialPath, credential),
		trust:             &trustState{directory: directory},
	}
	if err := config.parseSettings(settings); err != nil {
		return nil, fmt.Errorf("node directory %s: %w", directory, err)
	}
	config.fenced, config.setFenced = context.WithCancel(context.Background())
	config.Metrics.MustRegister(config.newGenerationGauge())
	config.Metrics.MustRegister(config.newExpiryGauge(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return config, nil
}

// parseSettings validates the role's settings and parses its keys.
func (c *Config) parseSettings(settings *Settings) (err error) {
	if err := c.loadStatements(); err != nil {
		return err
	}
	if err := pki.VerifyCredential(*c.GetCredential(), c.Cluster); err != nil {
		return err
	}
	switch c.Role {
	case pki.RoleLedger:
	case pki.RoleAggregator:
		if _, err := ParseHost(c.PeerAddress); err != nil {
			return fmt.Errorf("peer_address: %w", err)
		}
	default:
		return fmt.Errorf("credential has role %s, expected ledger or aggregator", c.Role)
	}
	_, err = ParseHost(c.Address)
	c.trust.revokeNodes(settings.RevokedNodes)
	return errors.Join(err, ValidateSiteName(c.Site), c.useSecrets(settings))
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
