package mobile

import (
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const ownModelsFormatVersion = 1

// ownModelList is the file of the studies whose model needed code that the app lacked. Only an assignment shows
// that a model is not built in. A lost or unwritable file costs one check-in per session, and no privacy budget.
type ownModelList struct{ path string }

type ownModelsFile struct {
	FormatVersion int      `json:"format_version"`
	Studies       []string `json:"studies"`
}

// formatStudyKey includes the hash of the terms, because a restore can reuse a study's ID.
func formatStudyKey(study uint32, terms *protocol.Terms) string {
	document, _ := terms.Marshal() // Parsed terms are valid.
	hash := protocol.ComputeTermsHash(document)
	return fmt.Sprintf("%d/%x", study, hash[:])
}

func (l ownModelList) hasStudy(study uint32, terms *protocol.Terms) bool {
	var content ownModelsFile
	return jsonfile.ReadValue(l.path, ownModelsFormatVersion, &content) == nil && slices.Contains(content.Studies, formatStudyKey(study, terms))
}

func (l ownModelList) addStudy(study uint32, terms *protocol.Terms) {
	content := ownModelsFile{FormatVersion: ownModelsFormatVersion}
	_ = jsonfile.UpdateValue(l.path, ownModelsFormatVersion, &content, func() error {
		content.Studies = append(content.Studies, formatStudyKey(study, terms))
		return nil
	})
}
