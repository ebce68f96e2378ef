package statemachine

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	reasonAwaitsReconciliation = fedfencev1.RejectionReason_REJECTION_REASON_AWAITS_RECONCILIATION
	// defaultRegistrarName is that of the registrar's credential in a new cluster directory.
	defaultRegistrarName = "registrar"
)

// listRegistrars returns the names of those who may have replaced a key or closed an account after the last record. It is never empty.
func (h *head) listRegistrars(addedNames []string) []string {
	names := slices.Concat(addedNames, h.UnreconciledRegistrars)
	for _, credential := range h.credentials.registered {
		if name, isRegistrar := strings.CutPrefix(credential.Holder, registrarHolderPrefix); isRegistrar {
			names = append(names, name)
		}
	}
	// The default credential is valid before its first command registers it.
	if h.credentials.countRevocations(registrarHolderPrefix+defaultRegistrarName) == 0 || len(names) == 0 {
		names = append(names, defaultRegistrarName)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkReconciliation refuses grants while a key may be valid only because an incomplete log lacks its replacement.
// A patient whom a registrar has enrolled since then has no event at the restore's position.
func (r rules) checkReconciliation(patient protocol.PatientID) *fedfencev1.Rejection {
	if len(r.UnreconciledRegistrars) == 0 || r.store.patients.getPatient(patient).getLastPosition(protocol.AllStudies) < r.store.restorePosition {
		return nil
	}
	return newRejection(reasonAwaitsReconciliation, "the ledger was restored, and accepts grants once every registrar has run 'fedfence patient reapply'")
}

func (t *transaction) reconcileAccounts(registrarName string) {
	t.setUnreconciledRegistrars(slices.DeleteFunc(slices.Clone(t.UnreconciledRegistrars), func(name string) bool { return name == registrarName }))
}

func getReconciliationPrefix() schema.Key { return schema.RestoreTable.NewKey().AddBytes([]byte{'r'}) }

func (t *transaction) setUnreconciledRegistrars(names []string) {
	for _, name := range t.UnreconciledRegistrars {
		t.deleteRow(getReconciliationPrefix().AddBytes([]byte(name)))
	}
	for _, name := range names {
		t.setRow(getReconciliationPrefix().AddBytes([]byte(name)), nil)
	}
	t.UnreconciledRegistrars = append([]string(nil), names...)
}

func loadUnreconciledRegistrars(reader pebble.Reader) (names []string, err error) {
	prefix := getReconciliationPrefix()
	err = schema.ScanPrefix(reader, prefix, func(k schema.Key, _ []byte) error {
		names = append(names, string(k[len(prefix):]))
		return nil
	})
	return names, err
}
