package provision

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Predecessor describes the cluster that a restore replaces.
type Predecessor struct {
	// Cluster is its latest known description.
	Cluster *protocol.Cluster
	// ReplacedIDs are clusters from earlier restores of it.
	ReplacedIDs []protocol.ClusterID
	// IsLogComplete keeps people's credentials valid. An incomplete log may lack their revocations.
	IsLogComplete bool
	// RootPath is the exchange's root file, or "".
	RootPath string
	// Directory is its cluster directory, or "".
	Directory string
}

// CreateSuccessor is CreateCluster for a restore. It also returns the statement with which clients follow, which is signed last.
//
// Without RootPath the successor gets a new root. Clients follow that only if the predecessor had no root,
// and Directory has the certificate authority to endorse it. Otherwise the statement is nil.
func CreateSuccessor(directory string, nodes []Node, bootstrap func(*node.Config) error, previous Predecessor) (_ *protocol.Cluster, statement []byte, err error) {
	if err := previous.readClusterFile(); err != nil {
		return nil, nil, err
	}
	cluster := previous.describeSuccessor()
	if err := fillEmptyDirectory(directory, nodes, cluster, func() error {
		root, err := installRoot(directory, previous.RootPath, cluster)
		if err != nil {
			return err
		}
		isTrusted, err := previous.linkRoot(root, cluster)
		if err != nil {
			return err
		}
		if err := previous.copyStaffCertificates(directory); err != nil {
			return err
		}
		if err := writeCluster(directory, nodes, bootstrap, cluster); err != nil || !isTrusted {
			return err
		}
		if statement, err = root.SignStatement(cluster); err != nil {
			return err
		}
		for _, name := range listLocalNodes(directory, cluster.Ledgers, cluster.Gateways, cluster.Aggregators) {
			err = errors.Join(err, writeSecretFile(getStatementPath(GetNodePath(directory, name)), protocol.EncodeStatements(statement)))
		}
		return errors.Join(err, writeSecretFile(getStatementPath(directory), protocol.EncodeStatements(statement)))
	}); err != nil {
		return nil, nil, err
	}
	return cluster, statement, nil
}

// readClusterFile adds what the cluster file in Directory has learned since the backup. It ignores the directory of another cluster.
func (p *Predecessor) readClusterFile() error {
	if p.Directory == "" {
		return nil
	}
	stored, err := protocol.LoadCluster(GetClusterPath(p.Directory))
	if err != nil {
		return err
	}
	if stored.ID != p.Cluster.ID {
		p.Directory = ""
	} else if stored.Sequence >= p.Cluster.Sequence && len(stored.RetiredCheckpointKeys) >= len(p.Cluster.RetiredCheckpointKeys) {
		p.Cluster = stored
	}
	return nil
}

func (p *Predecessor) describeSuccessor() *protocol.Cluster {
	previous := p.Cluster
	cluster := &protocol.Cluster{
		PreviousIDs: slices.Concat(previous.PreviousIDs, []protocol.ClusterID{previous.ID}, p.ReplacedIDs), LogComplete: p.IsLogComplete, Witness: previous.Witness,
		Predecessors: append(slices.Clip(previous.Predecessors), protocol.Cluster{
			FormatVersion: previous.FormatVersion, ID: previous.ID, PreviousIDs: previous.PreviousIDs, LogComplete: previous.LogComplete,
			CheckpointKey: previous.CheckpointKey, RetiredCheckpointKeys: previous.RetiredCheckpointKeys,
		}),
	}
	if p.IsLogComplete {
		cluster.StaffCACertificates = previous.CACertificate + previous.StaffCACertificates
	}
	return cluster
}

// linkRoot sets the endorsement of successor, and reports whether the predecessor's clients trust root.
func (p *Predecessor) linkRoot(root *pki.Root, successor *protocol.Cluster) (isTrusted bool, err error) {
	if len(p.Cluster.RootKey) > 0 {
		if p.RootPath == "" {
			return false, nil
		}
		successor.RootEndorsement = p.Cluster.RootEndorsement
		return true, root.CheckCluster(p.Cluster)
	}
	// The root in RootPath may be younger than the description.
	if p.Directory == "" {
		return p.RootPath != "", nil
	}
	signer, _, err := loadIssuer(p.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return p.RootPath != "", nil
	} else if err != nil {
		return false, err
	}
	successor.RootEndorsement, err = signer.SignMessage(successor.EncodeRootEndorsement())
	return true, err
}

// copyStaffCertificates lets the successor's operator list and revoke the credentials that stay valid.
func (p *Predecessor) copyStaffCertificates(directory string) error {
	if !p.IsLogComplete || p.Directory == "" {
		return nil
	}
	certificates, err := ListCertificates(p.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, certificate := range certificates {
		if slices.Contains(pki.ClientRoles, certificate.Role) {
			err = errors.Join(err, recordCertificate(directory, certificate))
		}
	}
	return err
}
