package audit

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// commandRoles maps each kind of command to the roles whose credentials a record of it may have.
// Patients and the ledger itself have none.
var commandRoles = map[protoreflect.Name][]string{
	"enroll": {"registrar"}, "registrar_revoke": {"registrar"}, "rotate_key": {"registrar"}, "reconcile_accounts": {"registrar"},
	"cancel_invitations": {"registrar"},

	"create_study": {"researcher"}, "amend_terms": {"researcher"}, "set_study_state": {"researcher"}, "request_query": {"researcher"}, "rollback": {"researcher"},

	// checkExcluder selects the role by the record's format version.
	"review": {"reviewer"}, "exclude_mandates": {"reviewer", "researcher"},

	"acquire_epoch": {"aggregator"}, "open_round": {"aggregator"}, "publish": {"aggregator"}, "abort_round": {"aggregator"},

	"revoke_credential": {"operator"}, "register_credential": {"operator"}, "mark_benchmark_cluster": {"operator"},
	"rotate_secret": {"operator"}, "accept_history_loss": {"operator"}, "log_archive_event": {"operator"},

	"grant": nil, "revocation": nil, "key_authorization": nil, "device_link": nil, "device_removal": nil,
	"restore": nil, "add_archive_key": nil, "reject_grant": nil, "store_device_reports": nil,
}

var commandKindDescriptor = new(fedfencev1.Command).ProtoReflect().Descriptor().Oneofs().ByName("kind")

// credentialRevocations holds those since the last incomplete restore.
type credentialRevocations struct{ SerialNumbers, Holders map[string]bool }

func (r *credentialRevocations) addRevocation(revocation *fedfencev1.RevokeCredential) {
	if r.SerialNumbers == nil {
		r.SerialNumbers = make(map[string]bool)
	}
	if r.Holders == nil {
		r.Holders = make(map[string]bool)
	}
	if serialNumber := revocation.GetSerialNumber(); len(serialNumber) > 0 {
		r.SerialNumbers[string(serialNumber)] = true
	} else {
		r.Holders[revocation.GetHolder()] = true
	}
}

// admitCredential checks and registers the credential of command. A command has none if it was proposed
// at cluster version 1, which may precede its record's, or if a node or an enrollment code authorized it.
func (s *state) admitCredential(command *fedfencev1.Command) error {
	credential := command.GetCredential()
	if credential == nil {
		return nil
	}
	holder, serialNumber := credential.GetHolder(), credential.GetSerialNumber()
	role, name, _ := strings.Cut(holder, "/")
	// parseEntry has refused a command without a kind.
	switch kind := command.ProtoReflect().WhichOneof(commandKindDescriptor).Name(); {
	case !slices.Contains(commandRoles[kind], role):
		return fmt.Errorf("role of the credential is %q, expected one of %q for %s", role, commandRoles[kind], kind)
	case name != command.GetActor():
		return fmt.Errorf("actor is %q, but the credential is that of %q", command.GetActor(), holder)
	// After a revocation by name, only the certificates that were registered since have an expiry.
	case s.CredentialRevocations.SerialNumbers[string(serialNumber)] || s.CredentialRevocations.Holders[holder] && s.Credentials[holder][string(serialNumber)] == 0:
		return fmt.Errorf("the credential of %q with serial number %x is revoked", holder, serialNumber)
	case s.FormatVersion >= quotaFormatVersion && s.TimeMs > credential.GetExpiryMs():
		return fmt.Errorf("time_ms is %d, but the credential of %q expired at %d", s.TimeMs, holder, credential.GetExpiryMs())
	}
	s.Credentials.registerCredential(credential)
	return nil
}
