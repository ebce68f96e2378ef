package node

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// Flags are the command-line flags that every node accepts.
type Flags struct {
	role              pki.Role
	nodeDirectory     string
	dataDirectory     string
	site              string
	listenAddress     string
	peerListenAddress string
	metricsAddress    string
	noiseSeedPath     string
	accessLogMiB      uint32
	routes            []string
	clockOffset       time.Duration
	archiveTimeout    time.Duration
}

// AddFlags defines the flags of a node of the given role in set.
func AddFlags(set *pflag.FlagSet, role pki.Role) *Flags {
	flags := &Flags{role: role}
	set.StringVar(&flags.nodeDirectory, "node", "", "node `directory` written by 'fedfence init' (required)")
	set.StringVar(&flags.dataDirectory, "data", "", "data `directory` (default: data in the node directory)")
	set.StringVar(&flags.site, "site", "", "`name` of the node's data center or city (default: site in "+SettingsFileName+")")
	set.StringVar(&flags.listenAddress, "listen", "", "`host:port` to bind for clients (default: the advertised address)")
	if role == pki.RoleAggregator {
		set.StringVar(&flags.peerListenAddress, "peer-listen", "", "`host:port` to bind for other aggregators (default: the advertised peer address)")
		set.StringVar(&flags.noiseSeedPath, "noise-seed-file", "",
			"`file` to which the noise seeds of a benchmark cluster are appended; no other cluster writes it (default: "+NoiseSeedFileName+" in the node directory)")
	} else {
		set.Uint32Var(&flags.accessLogMiB, "access-log-mib", defaultAccessLogMiB, "`size` limit of the access log, for each role of readers")
		set.DurationVar(&flags.archiveTimeout, "archive-timeout", 0, "longer timeout for the detachment of the log archive, for tests")
		set.Lookup("archive-timeout").Hidden = true
	}
	set.StringVar(&flags.metricsAddress, "metrics-address", "",
		"`host:port` for /metrics, /healthz, /readyz and /debug/pprof/ over plain HTTP; the host defaults to loopback (default: disabled)")
	set.StringArrayVar(&flags.routes, "route", nil, "`ADDRESS=VIA` dials the peer that advertises ADDRESS at VIA (repeatable)")
	set.DurationVar(&flags.clockOffset, "clock-offset", 0, "offset added to the wall clock, to test clock faults")
	set.Lookup("clock-offset").Hidden = true
	return flags
}

// LoadConfig reads the node directory and applies the parsed flags to its configuration. It adds a missing checksum file.
func (f *Flags) LoadConfig() (*Config, error) {
	if f.nodeDirectory == "" {
		return nil, fmt.Errorf("--node is required, for example --node fedfence-cluster/nodes/%s-0", f.role)
	}
	config, err := LoadConfig(f.nodeDirectory)
	if err != nil {
		return nil, err
	}
	if config.Role != f.role {
		return nil, fmt.Errorf("node directory %s has role %s, expected %s", f.nodeDirectory, config.Role, f.role)
	}
	if err := config.verifyCheckpointKey(); err != nil {
		return nil, fmt.Errorf("node directory %s: %w", f.nodeDirectory, err)
	}
	for _, route := range f.routes {
		address, via, _ := strings.Cut(route, "=")
		_, addressErr := ParseHost(address)
		_, viaErr := ParseHost(via)
		if err := cmp.Or(addressErr, viaErr); err != nil {
			return nil, fmt.Errorf("--route %q is not ADDRESS=VIA: %w", route, err)
		}
		config.Routes[address] = via
	}
	if err := ValidateSiteName(f.site); err != nil {
		return nil, fmt.Errorf("--site: %w", err)
	}
	config.Site = cmp.Or(f.site, config.Site)
	config.DataDirectory = cmp.Or(f.dataDirectory, config.DataDirectory)
	config.ListenAddress = cmp.Or(f.listenAddress, config.ListenAddress)
	config.PeerListenAddress = cmp.Or(f.peerListenAddress, config.PeerListenAddress)
	config.NoiseSeedPath = cmp.Or(f.noiseSeedPath, config.NoiseSeedPath)
	if config.AccessLogBytes = int64(f.accessLogMiB) << 20; f.role == pki.RoleLedger && f.accessLogMiB == 0 {
		return nil, errors.New("--access-log-mib is 0, expected at least 1")
	}
	config.MetricsAddress = f.metricsAddress
	config.ClockOffset, config.ArchiveTimeout = f.clockOffset, f.archiveTimeout
	// An earlier release wrote no checksum. The node directory may be read-only.
	if err := saveSecretChecksum(f.nodeDirectory, config.GetSecrets().Generation, config.GetSecrets().Value); err != nil {
		config.Logger.Warn("cannot write "+ChecksumFileName+", so damage of the secret in "+SettingsFileName+" would not be detected", "error", err)
	}
	return config, nil
}
