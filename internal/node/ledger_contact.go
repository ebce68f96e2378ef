package node

import (
	"errors"
	"io/fs"
	"path/filepath"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
)

const (
	ledgerContactFileName      = "ledger-contact.json"
	ledgerContactFormatVersion = 1
)

type ledgerContactFile struct {
	FormatVersion int                       `json:"format_version"`
	Contact       *fedfencev1.LedgerContact `json:"contact"`
}

// SaveLedgerContact keeps an aggregator's evidence for a restore beyond the end of its process.
func (c *Config) SaveLedgerContact(contact *fedfencev1.LedgerContact) error {
	return jsonfile.WriteValue(filepath.Join(c.DataDirectory, ledgerContactFileName), ledgerContactFile{ledgerContactFormatVersion, contact}, 0o600)
}

// LoadLedgerContact returns a contact without a time if none is saved for the node's cluster.
func (c *Config) LoadLedgerContact() (*fedfencev1.LedgerContact, error) {
	var file ledgerContactFile
	err := jsonfile.ReadValue(filepath.Join(c.DataDirectory, ledgerContactFileName), ledgerContactFormatVersion, &file)
	if err == nil && string(file.Contact.GetClusterId()) == string(c.Cluster.ID[:]) {
		return file.Contact, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return &fedfencev1.LedgerContact{ClusterId: c.Cluster.ID[:]}, err
}
