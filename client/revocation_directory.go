package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	revocationFormatVersion = 1
	revocationsSuffix       = ".revocations"
)

// revocationDirectory is PATH.revocations. It has one file for each RevocationRequest, so that storing one needs no lock.
type revocationDirectory struct {
	path    string
	patient protocol.PatientID
	// Without cluster, the requests of any cluster are listed.
	cluster *protocol.Cluster
}

type revocationFile struct {
	FormatVersion int                `json:"format_version"`
	Patient       protocol.PatientID `json:"patient_id"`
	RevocationRequest
}

// CheckUnlinking returns an error if the device whose state is at path must stay linked to patient, to send a pending revocation.
func CheckUnlinking(path string, patient protocol.PatientID) error {
	directory := revocationDirectory{path: jsonfile.ResolvePath(path) + revocationsSuffix, patient: patient}
	requests, damagedNonces, err := directory.listRequests()
	if (PatientState{RevocationRequests: requests}).IsRevocationPending(protocol.AllStudies) {
		return fmt.Errorf("the previous patient has a pending revocation in %s: run a session first", directory.path)
	}
	return errors.Join(err, directory.reportDamage(damagedNonces))
}

// reportDamage returns an error for each of damagedNonces.
func (d *revocationDirectory) reportDamage(damagedNonces []protocol.ID) (err error) {
	for _, nonce := range damagedNonces {
		err = errors.Join(err, fmt.Errorf("%s is damaged, and may be an unsent revocation: revoke again if the patient did, and delete the file", d.getPath(nonce)))
	}
	return err
}

// listRequests returns the readable requests, also with an error. The files of damagedNonces are not JSON, so no process can send them.
func (d *revocationDirectory) listRequests() (requests []RevocationRequest, damagedNonces []protocol.ID, err error) {
	entries, err := os.ReadDir(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		var nonce protocol.ID
		if name, isJSON := strings.CutSuffix(entry.Name(), ".json"); !isJSON || nonce.UnmarshalText([]byte(name)) != nil || !entry.Type().IsRegular() {
			continue
		}
		var content revocationFile
		switch readErr := jsonfile.ReadValue(filepath.Join(d.path, entry.Name()), revocationFormatVersion, &content); {
		case errors.Is(readErr, fs.ErrNotExist):
			// Another process has recorded the ledger's answer.
		case errors.As(readErr, new(*json.SyntaxError)):
			damagedNonces = append(damagedNonces, nonce)
		case readErr != nil:
			err = errors.Join(err, readErr)
		case content.Patient == d.patient && (d.cluster == nil || content.Cluster == d.cluster.ID || slices.Contains(d.cluster.PreviousIDs, content.Cluster)):
			requests = append(requests, content.RevocationRequest)
		}
	}
	return requests, damagedNonces, err
}

func (d *revocationDirectory) getPath(nonce protocol.ID) string {
	return filepath.Join(d.path, nonce.String()+".json")
}

func (d *revocationDirectory) writeRequest(request RevocationRequest) error {
	if err := durable.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return jsonfile.WriteValue(d.getPath(request.Nonce), revocationFile{revocationFormatVersion, d.patient, request}, 0o600)
}

// writeChangedRequests writes those of current that are not in stored, or have more mandates.
func (d *revocationDirectory) writeChangedRequests(stored, current []RevocationRequest) (err error) {
	for _, request := range current {
		if index := findRequest(stored, request.Nonce); index < 0 || len(request.Mandates) > len(stored[index].Mandates) {
			err = errors.Join(err, d.writeRequest(request))
		}
	}
	return err
}

// removeFinishedRequests removes those of stored that are not in current. A replaced
// request has fewer ReplacedNonces than its replacement, and must not outlast it.
func (d *revocationDirectory) removeFinishedRequests(stored, current []RevocationRequest) error {
	slices.SortFunc(stored, func(a, b RevocationRequest) int { return len(a.ReplacedNonces) - len(b.ReplacedNonces) })
	for _, request := range stored {
		if findRequest(current, request.Nonce) >= 0 {
			continue
		}
		if err := d.removeFiles(request.listNonces()...); err != nil {
			return err
		}
	}
	return nil
}

func (d *revocationDirectory) removeFiles(nonces ...protocol.ID) error {
	for _, nonce := range nonces {
		if err := os.Remove(d.getPath(nonce)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
