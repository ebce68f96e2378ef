package main

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newModelCommand() *cobra.Command {
	cmd := newGroupCommand("model", "Download published models and their receipts", newModelGetCommand(), newModelReceiptCommand())
	addCredentialFlag(cmd, pki.RoleResearcher)
	return addRemoteFlags(cmd)
}
