package witness

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A witness directory stays with the administrator. It has the root key, the public description, the latest
// replica list, and the pinned cluster file with its credential. A replica directory has copies of the last three.
const (
	RootFileName        = "root.pem"
	DescriptionFileName = "witness.json"
	listFileName        = "replica-list"
	settingsFileName    = "replica.json"
	// The cosigning key is in the data directory, so that no loss of the log leaves it behind.
	cosigningKeyFileName = "cosigning-key"

	formatVersion = 1
	fileMode      = 0o600
	directoryMode = 0o700
)

// description is the content of DescriptionFileName, which the exchange's operator and apps pin.
type description struct {
	FormatVersion int `json:"format_version"`
	protocol.Witness
}

// settings is the content of settingsFileName.
type settings struct {
	description
	Replica string `json:"replica"`
	TLSSeed []byte `json:"tls_seed"`
}

// GetReplicaPath returns the directory of a replica in a witness directory.
func GetReplicaPath(directory, name string) string { return filepath.Join(directory, "replicas", name) }

func getDataPath(replicaDirectory, name string) string {
	return filepath.Join(replicaDirectory, node.DataDirectoryName, name)
}

// LoadDescription reads the DescriptionFileName at path.
func LoadDescription(path string) (*protocol.Witness, error) {
	var loaded description
	if err := jsonfile.ReadValue(path, formatVersion, &loaded); err != nil {
		return nil, err
	}
	return &loaded.Witness, loaded.ValidateFields()
}

func loadList(directory string, witness *protocol.Witness) (*protocol.WitnessList, error) {
	signed, err := os.ReadFile(filepath.Join(directory, listFileName))
	if err != nil {
		return nil, err
	}
	return witness.OpenList(signed)
}

// LoadDirectory returns the public content of a witness directory.
func LoadDirectory(directory string) (*protocol.Witness, *protocol.WitnessList, error) {
	witness, err := LoadDescription(filepath.Join(directory, DescriptionFileName))
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not a witness directory, which 'fedfence witness init' creates: %w", directory, err)
	}
	list, err := loadList(directory, witness)
	return witness, list, err
}

func loadSettings(replicaDirectory string) (*settings, error) {
	loaded := new(settings)
	if err := jsonfile.ReadValue(filepath.Join(replicaDirectory, settingsFileName), formatVersion, loaded); err != nil {
		return nil, fmt.Errorf("%s is not the directory of a witness replica: %w", replicaDirectory, err)
	}
	if len(loaded.TLSSeed) != ed25519.SeedSize {
		return nil, fmt.Errorf("tls_seed in %s has %d bytes, expected %d", settingsFileName, len(loaded.TLSSeed), ed25519.SeedSize)
	}
	return loaded, nil
}

// Pin is the cluster that a witness follows, and the PEM file of a credential with the witness role in it.
type Pin struct {
	Cluster    *protocol.Cluster
	Credential []byte
}

// LoadPin returns an error unless the credential is valid in cluster.
func LoadPin(cluster *protocol.Cluster, credentialPath string) (Pin, error) {
	credential, identity, err := pki.LoadCredential(credentialPath)
	if err != nil {
		return Pin{}, err
	}
	if identity.Role != pki.RoleWitness {
		return Pin{}, fmt.Errorf("%s has the role %s, expected %s", credentialPath, identity.Role, pki.RoleWitness)
	}
	if err := pki.VerifyCredential(credential, cluster); err != nil {
		return Pin{}, err
	}
	data, err := os.ReadFile(credentialPath)
	return Pin{cluster, data}, err
}

func (p Pin) writeFiles(directory string) error {
	if err := durable.WriteFile(filepath.Join(directory, node.CredentialFileName), p.Credential, fileMode); err != nil {
		return err
	}
	return jsonfile.WriteValue(filepath.Join(directory, node.ClusterFileName), p.Cluster, fileMode)
}

// PinCluster installs pin in a replica directory, or in a witness directory and in each replica directory that is still inside it.
// The cluster must be the pinned one, or a successor.
func PinCluster(directory string, pin Pin) error {
	pinned, err := protocol.LoadCluster(filepath.Join(directory, node.ClusterFileName))
	if err != nil {
		return err
	}
	if next := pin.Cluster; next.GetExchangeID() != pinned.GetExchangeID() || slices.Contains(pinned.PreviousIDs, next.ID) {
		return fmt.Errorf("cluster %v is neither the pinned cluster %v nor a later one of its exchange", next.ID, pinned.ID)
	}
	paths, err := fs.Glob(os.DirFS(directory), filepath.Join(GetReplicaPath("", "*"), settingsFileName))
	for _, path := range paths {
		err = errors.Join(err, pin.writeFiles(filepath.Join(directory, filepath.Dir(path))))
	}
	return errors.Join(err, pin.writeFiles(directory))
}

// CreateWitness creates a witness directory, with one replica for each address.
func CreateWitness(directory, name string, addresses []string, pin Pin) (*protocol.Witness, error) {
	if len(addresses) != protocol.WitnessReplicaCount || len(slices.Compact(slices.Sorted(slices.Values(addresses)))) != len(addresses) {
		return nil, fmt.Errorf("addresses are %q, expected %d different ones", addresses, protocol.WitnessReplicaCount)
	}
	witness := &protocol.Witness{Name: name, RootKey: make([]byte, ed25519.PublicKeySize)}
	err := witness.ValidateFields()
	list := &protocol.WitnessList{Name: name}
	for index, address := range addresses {
		list.Replicas, err = append(list.Replicas, protocol.WitnessReplica{Name: fmt.Sprint("witness-", index), Address: address}), errors.Join(err, checkAddress(address))
	}
	if err != nil {
		return nil, err
	}
	if names, err := durable.ListNames(directory); err != nil || len(names) > 0 {
		return nil, errors.Join(fmt.Errorf("witness directory %s is not empty, and is never overwritten", directory), err)
	}
	rootPath := filepath.Join(directory, RootFileName)
	if err := errors.Join(durable.MkdirAll(directory, directoryMode), durable.WriteFile(rootPath, pki.GenerateRoot(), fileMode), pin.writeFiles(directory)); err != nil {
		return nil, err
	}
	root, err := pki.LoadRoot(rootPath)
	if err != nil {
		return nil, err
	}
	witness.RootKey = root.GetPublicKey()
	if err := issueReplicas(directory, witness, root, list, pin, 0, 1, 2); err != nil {
		return nil, err
	}
	return witness, jsonfile.WriteValue(filepath.Join(directory, DescriptionFileName), description{formatVersion, *witness}, fileMode)
}

func checkAddress(address string) error {
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
		return fmt.Errorf("address is %q, expected HOST:PORT", address)
	}
	return nil
}

// ErrUnverifiedPeers wraps the error of ReplaceReplica if the replaced replica's peers may lack a confirmed record or the latest list.
var ErrUnverifiedPeers = errors.New("a replacement needs two admitted peers that answer")

// fetchLatestList returns the list that the replicas have stored, unless list is later, and the statuses of the result's replicas.
// The witness directory may be an earlier copy, whose list would bring back a dropped key.
func fetchLatestList(ctx context.Context, witness *protocol.Witness, list *protocol.WitnessList, replacedName string) (*protocol.WitnessList, []Status) {
	statuses, latest := FetchStatuses(ctx, list), list
	for _, status := range statuses {
		stored, err := witness.OpenList(status.ReplicaList)
		if err == nil && (stored.Sequence > latest.Sequence || stored.Sequence == latest.Sequence && status.Name != replacedName) {
			latest = stored
		}
	}
	if !slices.Equal(latest.Signed, list.Signed) {
		statuses = FetchStatuses(ctx, latest)
	}
	return latest, statuses
}

// checkPeers returns an error unless both peers have list and a log that their admission has verified. Each confirmed record is then in one of those logs.
func checkPeers(list *protocol.WitnessList, statuses []Status, replacedName string) error {
	for _, status := range statuses {
		var cause string
		switch {
		case status.Name == replacedName:
			continue
		case status.State == protocol.WitnessSilent || status.State == protocol.WitnessLost:
			cause = status.Detail
		case !slices.Equal(status.ReplicaList, list.Signed):
			cause = "it has another replica list"
		case !status.IsAdmitted && status.State != protocol.WitnessCosigning:
			cause = "it has not replayed through the logs of its own peers"
		default:
			continue
		}
		return fmt.Errorf("%w, but %s is %s: %s", ErrUnverifiedPeers, status.Name, status.State, cause)
	}
	return nil
}

// ReplaceReplica gives the named replica new keys, a new directory and, unless it is empty, a new address. It returns
// the path to which it has moved an earlier directory of that replica, or "". skipsPeerCheck suppresses ErrUnverifiedPeers.
func ReplaceReplica(ctx context.Context, directory, rootPath, name, address string, skipsPeerCheck bool) (previousPath string, err error) {
	witness, list, err := LoadDirectory(directory)
	if err != nil {
		return "", err
	}
	root, err := pki.LoadRoot(rootPath)
	if err != nil {
		return "", err
	}
	if !root.GetPublicKey().Equal(witness.RootKey) {
		return "", fmt.Errorf("%s is not the root key of the witness %s", rootPath, witness.Name)
	}
	list, statuses := fetchLatestList(ctx, witness, list, name)
	index := slices.IndexFunc(list.Replicas, func(replica protocol.WitnessReplica) bool { return replica.Name == name })
	if index < 0 {
		return "", fmt.Errorf("replica is %q, expected %s to %s", name, list.Replicas[0].Name, list.Replicas[len(list.Replicas)-1].Name)
	}
	if err := checkPeers(list, statuses, name); err != nil && !skipsPeerCheck {
		return "", err
	}
	if address != "" {
		list.Replicas[index].Address = address
	}
	cluster, clusterErr := protocol.LoadCluster(filepath.Join(directory, node.ClusterFileName))
	credential, credentialErr := os.ReadFile(filepath.Join(directory, node.CredentialFileName))
	if err := errors.Join(checkAddress(list.Replicas[index].Address), clusterErr, credentialErr); err != nil {
		return "", err
	}
	// The earlier log may be evidence of a fork, or the longest source for a restore.
	previousPath = filepath.Join(directory, fmt.Sprintf("replaced-%s-%s", name, rand.Text()[:8]))
	if err := durable.RenameFile(GetReplicaPath(directory, name), previousPath); errors.Is(err, fs.ErrNotExist) {
		previousPath = ""
	} else if err != nil {
		return "", err
	}
	return previousPath, issueReplicas(directory, witness, root, list, Pin{cluster, credential}, index)
}

// issueReplicas generates the keys of the replicas at indexes, signs the next list, and then writes their directories.
func issueReplicas(directory string, witness *protocol.Witness, root *pki.Root, list *protocol.WitnessList, pin Pin, indexes ...int) error {
	tlsKeys, cosigningKeys := make(map[int]ed25519.PrivateKey), make(map[int]ed25519.PrivateKey)
	for _, index := range indexes {
		// Generation from the default source never fails.
		list.Replicas[index].TLSKey, tlsKeys[index], _ = ed25519.GenerateKey(nil)
		list.Replicas[index].CosigningKey, cosigningKeys[index], _ = ed25519.GenerateKey(nil)
	}
	list.Sequence++
	content, err := json.Marshal(list)
	signed := append(root.SignMessage(append([]byte(protocol.WitnessListDomain), content...)), content...)
	if err := errors.Join(err, durable.WriteFile(filepath.Join(directory, listFileName), signed, fileMode)); err != nil {
		return err
	}
	for _, index := range indexes {
		name := list.Replicas[index].Name
		path := GetReplicaPath(directory, name)
		if err := errors.Join(
			durable.MkdirAll(getDataPath(path, ""), directoryMode), pin.writeFiles(path),
			durable.WriteFile(filepath.Join(path, listFileName), signed, fileMode),
			durable.WriteFile(getDataPath(path, cosigningKeyFileName), cosigningKeys[index].Seed(), fileMode),
		); err != nil {
			return err
		}
		if err := jsonfile.WriteValue(filepath.Join(path, settingsFileName), settings{description{formatVersion, *witness}, name, tlsKeys[index].Seed()}, fileMode); err != nil {
			return err
		}
	}
	return nil
}
