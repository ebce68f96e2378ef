package client

import (
	"cmp"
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
	// removalFormatVersion keeps an earlier release from taking a device removal for a revocation of all studies.
	removalFormatVersion  = 2
	answeredDirectoryName = "answered"
	copyDirectoryName     = "copies"
	revocationsSuffix     = ".revocations"
)

// revocationDirectory is PATH.revocations. It has one file for each RevocationRequest, so that storing one
// needs no lock. An answered request moves to a subdirectory. Another subdirectory has a copy of each request,
// which is read only in place of a damaged file.
type revocationDirectory struct {
	path    string
	patient protocol.PatientID
	// Without client, the requests of any exchange are listed.
	client *Client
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
		err = errors.Join(err, fmt.Errorf("%s is damaged, and may be an unsent revocation: revoke again if the patient did, and delete the file", d.findDamagedPath(nonce)))
	}
	return err
}

func (d *revocationDirectory) findDamagedPath(nonce protocol.ID) string {
	if _, err := os.Stat(d.getPath(nonce)); err == nil {
		return d.getPath(nonce)
	}
	return d.getPath(nonce, answeredDirectoryName)
}

// listRequests returns the readable requests, also with an error. The files of damagedNonces are not JSON and have no copy, so no process can send them.
func (d *revocationDirectory) listRequests() (requests []RevocationRequest, damagedNonces []protocol.ID, err error) {
	// A pending file is removed after its answer is stored, so this order misses neither.
	pending, damagedNonces, pendingErr := d.readFiles(d.path)
	answered, damagedAnswers, answeredErr := d.readFiles(filepath.Join(d.path, answeredDirectoryName))
	return mergeRequests(pending, answered...), append(damagedNonces, damagedAnswers...), cmp.Or(pendingErr, answeredErr)
}

func (d *revocationDirectory) readFiles(directory string) (requests []RevocationRequest, damagedNonces []protocol.ID, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		var nonce protocol.ID
		if name, isJSON := strings.CutSuffix(entry.Name(), ".json"); !isJSON || nonce.UnmarshalText([]byte(name)) != nil || !entry.Type().IsRegular() {
			continue
		}
		content, readErr := readRevocationFile(filepath.Join(directory, entry.Name()))
		if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
			if copied, copyErr := readRevocationFile(d.getPath(nonce, copyDirectoryName)); copyErr == nil {
				content, readErr = copied, nil
			}
		}
		switch {
		case errors.Is(readErr, fs.ErrNotExist):
			// Another process has recorded the ledger's answer.
		case errors.As(readErr, new(*json.SyntaxError)):
			damagedNonces = append(damagedNonces, nonce)
		case readErr != nil:
			err = errors.Join(err, readErr)
		case content.Patient == d.patient && (d.client == nil || d.client.belongsToExchange(content.Cluster)):
			requests = append(requests, content.RevocationRequest)
		}
	}
	return requests, damagedNonces, err
}

func readRevocationFile(path string) (content revocationFile, err error) {
	err = jsonfile.ReadValue(path, removalFormatVersion, &content, revocationFormatVersion)
	return content, err
}

// getPath returns the path of a pending request, unless it gets a subdirectory.
func (d *revocationDirectory) getPath(nonce protocol.ID, subdirectory ...string) string {
	return filepath.Join(d.path, filepath.Join(subdirectory...), nonce.String()+".json")
}

func (d *revocationDirectory) writeRequest(request RevocationRequest) error {
	path, content := d.getPath(request.Nonce), revocationFile{revocationFormatVersion, d.patient, request}
	if request.DeviceKey != nil {
		content.FormatVersion = removalFormatVersion
	}
	if !request.isPending() {
		path = d.getPath(request.Nonce, answeredDirectoryName)
	}
	writeFile := func(path string) error {
		if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		return jsonfile.WriteValue(path, content, 0o600)
	}
	err := writeFile(path)
	// Without a receipt, sending the request again could end a later mandate. A full disk still permits its removal.
	if !request.isPending() && (err == nil || request.Answer.Position == 0) {
		err = errors.Join(err, d.removeFiles(append(slices.Clip(request.ReplacedNonces), request.Nonce)))
	}
	return errors.Join(err, writeFile(d.getPath(request.Nonce, copyDirectoryName)))
}

// removeFiles removes pending requests, unless it gets a subdirectory.
func (d *revocationDirectory) removeFiles(nonces []protocol.ID, subdirectory ...string) error {
	for _, nonce := range nonces {
		if err := os.Remove(d.getPath(nonce, subdirectory...)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// removeDamagedFiles follows a revocation of all studies. A file that remains is reported again.
func (d *revocationDirectory) removeDamagedFiles() {
	for _, subdirectory := range []string{"", answeredDirectoryName} {
		_, damagedNonces, _ := d.readFiles(filepath.Join(d.path, subdirectory))
		_ = d.removeFiles(damagedNonces, subdirectory)
	}
}
