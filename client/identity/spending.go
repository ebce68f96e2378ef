package identity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	spendingFormatVersion = 1
	spendingLockTimeout   = 10 * time.Second
)

type spendingFile struct {
	FormatVersion int `json:"format_version"`
	// Studies has keys of the form PATIENT_ID/STUDY_ID, because a device can be linked to another patient.
	Studies map[string]client.Spending `json:"studies"`
}

// NewSpendingStore returns the store of the identity or device file at path. It is
// the separate file PATH.spent, so that training never rewrites a file that holds keys.
func NewSpendingStore(path string, patient protocol.PatientID) client.SpendingStore {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return func(study uint32, update func(*client.Spending)) error {
		ctx, cancel := context.WithTimeout(context.Background(), spendingLockTimeout)
		defer cancel()
		file, err := Lock(ctx, path+".spent")
		if err != nil {
			return err
		}
		defer file.Unlock()
		content := spendingFile{FormatVersion: spendingFormatVersion}
		if err := jsonfile.ReadValue(file.path, spendingFormatVersion, &content); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read the spent privacy budget: %w", err)
		}
		key := fmt.Sprintf("%s/%d", patient, study)
		spending := content.Studies[key]
		if update(&spending); spending == content.Studies[key] {
			return nil
		}
		if content.Studies == nil {
			content.Studies = make(map[string]client.Spending)
		}
		content.Studies[key] = spending
		return jsonfile.WriteValue(file.path, content, fileMode)
	}
}
