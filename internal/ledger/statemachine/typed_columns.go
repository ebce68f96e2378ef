package statemachine

import (
	"cmp"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// SubmitsTypedColumns reports whether a command has terms of format 2, which need ArchiveClusterVersion.
func SubmitsTypedColumns(message *fedfencev1.Command) bool {
	return protocol.HasTypedColumns(cmp.Or(message.GetCreateStudy().GetTerms(), message.GetAmendTerms().GetTerms()).GetDocument())
}
