package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

func TestTypedColumnsBeforeFormatVersion4AreAViolation(t *testing.T) {
	terms := newPrivateTerms("")
	for _, name := range terms.ListColumnNames() {
		terms.Columns = append(terms.Columns, cells.Column{Name: name, Type: cells.TypeNumber})
	}
	amendment := &fedfencev1.AmendTerms{StudyId: fixtureStudyID, Terms: panicOnError(consent.EncodeTerms(2, terms))}
	record := &fedfencev1.Record{Position: 1, FormatVersion: archiveFormatVersion - 1, Command: &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: amendment}}}
	_, err := parseEntry(1, panicOnError(proto.Marshal(record)))
	require.ErrorContains(t, err, "terms of format 2 and format_version 3")
}
