package statemachine

import (
	"errors"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// raiseClusterVersion migrates the state. It precedes the entry's commands, so the database is current.
func (t *transaction) raiseClusterVersion(version uint32) error {
	previous := t.ClusterVersion
	if t.ClusterVersion = max(previous, version); previous >= signedTermsVersion || version < signedTermsVersion {
		return nil
	}
	for _, entry := range t.studies {
		study := proto.CloneOf(entry.study)
		if err := errors.Join(t.addDocuments(study), t.addCompensationPaid(study)); err != nil {
			return err
		}
		study.OwnerRevoked, study.OwnerExpiryMs = t.credentials.describeOwner(study.Owner)
		t.setStudy(study)
	}
	return nil
}

// addDocuments gives every version of a study's terms the document that says the same.
func (t *transaction) addDocuments(study *fedfencev1.Study) error {
	for i := range study.Terms.Version {
		stored := new(fedfencev1.Terms)
		if err := schema.ReadMessage(t.store.db, schema.GetTermsKey(study.Id, i+1), stored); err != nil {
			return err
		}
		scope := consent.ConvertScopeFromProto(stored.Scope)
		terms, err := consent.EncodeTerms(stored.Version, protocol.NewScopeTerms(scope, study.Title, stored.Description, study.Config.MinContributorCount))
		if err != nil {
			return schema.NewMalformedRowError(schema.TermsTable)
		}
		if t.setTerms(study, terms); study.LastRound.GetTerms().GetVersion() == terms.Version {
			study.LastRound.Terms = terms
		}
	}
	return nil
}

// addCompensationPaid sums what the study's versions paid, so that a later budget counts them.
func (t *transaction) addCompensationPaid(study *fedfencev1.Study) error {
	terms := new(fedfencev1.Terms)
	return schema.ScanPrefix(t.store.db, schema.VersionTable.NewKey().AddUint32(study.Id), func(_ schema.Key, value []byte) error {
		var row schema.VersionRow
		err := row.ParseValue(value)
		if err == nil && row.TermsVersion != terms.Version {
			err = schema.ReadMessage(t.store.db, schema.GetTermsKey(study.Id, row.TermsVersion), terms)
		}
		t.payContributors(study, terms, row.GetContributorCount())
		return err
	})
}

// ClearLaterFields reduces the command of a record with format version 1 to what took effect.
func ClearLaterFields(message *fedfencev1.Command) { clearLaterFields(message.ProtoReflect()) }

// clearLaterFields removes the fields that the initial cluster version lacks. Its replicas
// store a client's unknown fields without effect, so they must have none here either.
func clearLaterFields(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if fieldVersions[field.FullName()] > initialClusterVersion {
			message.Clear(field)
		} else if field.Message() != nil && !field.IsList() {
			clearLaterFields(value.Message())
		}
		return true
	})
}
