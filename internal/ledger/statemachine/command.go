package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxActorBytes       = 255
	maxAbortReasonBytes = 1024
	maxCommandBytes     = 16 << 10
	maxTermsBytes       = protocol.MaxTermsSize + protocol.MaxDescriptionSize + maxCommandBytes
	maxPublishBytes     = 4 << 20
	maxParameterCount   = 1 << 24
	maxUpdateWeight     = math.MaxUint16

	defaultMaxWeight = 1
)

var studyNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,63}$`)

// command is a Command that passed stateless validation, with its parsed parts.
type command struct {
	*fedfencev1.Command
	// recorded is Command as proposed, with any fields that have no effect at the cluster version.
	recorded *fedfencev1.Command
	// identityKey is the key of a row that exists once the command is accepted,
	// and whose value begins with the position of its record.
	identityKey schema.Key

	// patient is set for the commands that concern one patient.
	patient protocol.PatientID
	// KeyGeneration is the one that signed a grant or revocation.
	keyGeneration uint32
	// endsMandates is set if the command ends the patient's active mandates for consentStudy.
	endsMandates bool
	consentStudy uint32
	grant        *protocol.Grant
	manifest     *roaring.Bitmap
	// authorizedKey is set for a key authorization, and revokedGrantPosition for a device revocation.
	authorizedKey        protocol.PublicKey
	revokedGrantPosition uint64
	// terms is the document of a new study or an amendment, if it has one.
	terms *protocol.Terms
}

// ValidateCommand returns the rejection that ApplyEntry gives the command in every
// state, or nil. It does not verify signatures.
func ValidateCommand(cluster protocol.ClusterID, message *fedfencev1.Command) *fedfencev1.Rejection {
	_, rejection := parseCommand(cluster, message)
	return rejection
}

// GetPatient returns the patient of an enrollment, grant, revocation, key authorization or key rotation.
func GetPatient(message *fedfencev1.Command) (protocol.PatientID, bool) {
	var patientID []byte
	switch kind := message.GetKind().(type) {
	case *fedfencev1.Command_Enroll:
		patientID = kind.Enroll.GetPatientId()
	case *fedfencev1.Command_RegistrarRevoke:
		patientID = kind.RegistrarRevoke.GetPatientId()
	case *fedfencev1.Command_RotateKey:
		patientID = kind.RotateKey.GetPatientId()
	case *fedfencev1.Command_Grant:
		return getSigner(kind.Grant)
	case *fedfencev1.Command_Revocation:
		return getSigner(kind.Revocation)
	case *fedfencev1.Command_KeyAuthorization:
		return getSigner(kind.KeyAuthorization)
	}
	patient, err := protocol.IDFromBytes(patientID)
	return patient, err == nil
}

func getSigner(signed *fedfencev1.SignedPayload) (protocol.PatientID, bool) {
	payload, err := protocol.ParsePayload(signed.GetPayload())
	if err != nil {
		return protocol.PatientID{}, false
	}
	return payload.GetHeader().Patient, true
}

func parseCommand(cluster protocol.ClusterID, message *fedfencev1.Command) (*command, *fedfencev1.Rejection) {
	return (&command{Command: message, recorded: message}).parseMessage(cluster)
}

func (c *command) parseMessage(cluster protocol.ClusterID) (*command, *fedfencev1.Rejection) {
	if err := c.parseFields(cluster); err != nil {
		return nil, newRejection(reasonInvalidArgument, "%v", err)
	}
	return c, nil
}

func (c *command) parseFields(cluster protocol.ClusterID) error {
	sizeLimit := maxCommandBytes
	switch {
	case c.GetPublish() != nil:
		sizeLimit = maxPublishBytes
	case c.GetRotateSecret() != nil:
		sizeLimit = maxRotationBytes
	case len(cmp.Or(c.GetCreateStudy().GetTerms(), c.GetAmendTerms().GetTerms()).GetDocument()) > 0 || c.GetRequestQuery() != nil:
		sizeLimit = maxTermsBytes
	}
	if size := proto.Size(c.recorded); size > sizeLimit {
		return fmt.Errorf("command has %d bytes, above the limit of %d", size, sizeLimit)
	}
	if c.GetCredential() != nil {
		if err := validateCredential(c.Credential); err != nil {
			return err
		}
	}
	switch kind := c.GetKind().(type) {
	case nil:
		return errors.New("command has no kind")
	case *fedfencev1.Command_Grant:
		return c.parseWrite(cluster, kind.Grant)
	case *fedfencev1.Command_Revocation:
		return c.parseWrite(cluster, kind.Revocation)
	case *fedfencev1.Command_KeyAuthorization:
		return c.parseWrite(cluster, kind.KeyAuthorization)
	case *fedfencev1.Command_Enroll:
		return c.parseEnroll(kind.Enroll)
	case *fedfencev1.Command_RejectGrant:
		return validateRejectedHash(kind.RejectGrant)
	}
	if len(c.RequestId) != len(protocol.ID{}) {
		return fmt.Errorf("request_id has %d bytes, expected %d", len(c.RequestId), len(protocol.ID{}))
	}
	if err := protocol.ValidateText("actor", c.Actor, 1, maxActorBytes); err != nil {
		return err
	}
	c.identityKey = schema.RequestTable.NewKey().AddBytes(c.RequestId).AddBytes([]byte(c.Actor))
	return c.parseRequest(cluster)
}

func (c *command) parseWrite(cluster protocol.ClusterID, signed *fedfencev1.SignedPayload) error {
	if len(c.RequestId) != 0 || c.Actor != "" {
		return errors.New("request_id and actor must be unset for a grant or revocation")
	}
	if size := len(signed.GetSignature()); size != protocol.SignatureSize {
		return fmt.Errorf("signature has %d bytes, expected %d", size, protocol.SignatureSize)
	}
	payload, err := protocol.ParsePayload(signed.GetPayload())
	if err != nil {
		return err
	}
	header := payload.GetHeader()
	if header.Cluster != cluster {
		return fmt.Errorf("payload names cluster %v, expected %v", header.Cluster, cluster)
	}
	if grant, ok := payload.(*protocol.Grant); ok && c.GetGrant() != nil {
		c.grant, c.consentStudy = grant, grant.Study
	} else if revocation, ok := payload.(*protocol.Revocation); ok && c.GetRevocation() != nil {
		c.consentStudy, c.revokedGrantPosition = revocation.Study, revocation.GrantPosition
	} else if authorization, ok := payload.(*protocol.KeyAuthorization); ok && c.GetKeyAuthorization() != nil {
		c.authorizedKey = authorization.Key
	} else {
		return errors.New("domain tag of the payload does not match the kind of the command")
	}
	if c.revokedGrantPosition != 0 && len(signed.GetSignerKey()) == 0 {
		return errors.New("signer_key is empty, expected the device key of a device revocation")
	}
	writeID := protocol.ComputeWriteID(signed.GetPayload())
	c.identityKey = schema.WriteTable.NewKey().AddBytes(writeID[:])
	c.patient, c.keyGeneration, c.endsMandates = header.Patient, header.KeyGeneration, c.authorizedKey == nil
	return nil
}

func (c *command) parseEnroll(enroll *fedfencev1.Enroll) error {
	if len(c.RequestId) != 0 {
		return errors.New("request_id must be unset for an enrollment")
	}
	err := errors.Join(protocol.ValidateText("actor", c.Actor, 1, maxActorBytes), c.parsePatient(enroll.GetPatientId()),
		protocol.PublicKey(enroll.GetPublicKey()).Validate())
	c.identityKey = schema.GetPatientKeyKey(c.patient, 1)
	return err
}

func (c *command) parsePatient(patientID []byte) (err error) {
	if c.patient, err = protocol.IDFromBytes(patientID); err != nil {
		return fmt.Errorf("patient_id: %w", err)
	}
	return nil
}

// parseRequest parses the kinds that a request ID identifies.
func (c *command) parseRequest(cluster protocol.ClusterID) (err error) {
	switch kind := c.Kind.(type) {
	case *fedfencev1.Command_RegistrarRevoke:
		c.endsMandates = true
		return c.parsePatient(kind.RegistrarRevoke.GetPatientId())
	case *fedfencev1.Command_RotateKey:
		c.endsMandates = true
		return errors.Join(c.parsePatient(kind.RotateKey.GetPatientId()), protocol.PublicKey(kind.RotateKey.GetPublicKey()).Validate())
	case *fedfencev1.Command_CreateStudy:
		return c.parseCreateStudy(kind.CreateStudy)
	case *fedfencev1.Command_AmendTerms:
		return c.parseAmendment(kind.AmendTerms)
	case *fedfencev1.Command_RequestQuery:
		return tensor.ValidateQuery(kind.RequestQuery.GetQuery())
	case *fedfencev1.Command_Rollback:
		return validateModelHash(kind.Rollback.GetModelHash())
	case *fedfencev1.Command_ExcludeMandates:
		return validateExclusion(kind.ExcludeMandates)
	case *fedfencev1.Command_SetStudyState:
		return validateSetStudyState(kind.SetStudyState)
	case *fedfencev1.Command_Publish:
		if c.manifest, err = consent.ParseBitmap(kind.Publish.GetManifest()); err != nil {
			return fmt.Errorf("manifest: %w", err)
		}
		return validateModelHash(kind.Publish.GetModelHash())
	case *fedfencev1.Command_AbortRound:
		return protocol.ValidateText("reason", kind.AbortRound.GetReason(), 1, maxAbortReasonBytes)
	case *fedfencev1.Command_Restore:
		return validateRestore(cluster, kind.Restore)
	case *fedfencev1.Command_RevokeCredential:
		return validateRevokeCredential(kind.RevokeCredential)
	case *fedfencev1.Command_AcceptHistoryLoss:
		return validateHistoryLoss(kind.AcceptHistoryLoss)
	case *fedfencev1.Command_AddArchiveKey:
		return validateArchiveKey(kind.AddArchiveKey)
	case *fedfencev1.Command_RotateSecret:
		return validateRotateSecret(kind.RotateSecret)
	case *fedfencev1.Command_RegisterCredential:
		return validateCredential(kind.RegisterCredential)
	case *fedfencev1.Command_Review:
		return validateReview(kind.Review)
	}
	return nil
}

func validateModelHash(hash []byte) error {
	if len(hash) != len(protocol.Hash{}) {
		return fmt.Errorf("model_hash has %d bytes, expected %d", len(hash), len(protocol.Hash{}))
	}
	return nil
}

func (c *command) parseCreateStudy(create *fedfencev1.CreateStudy) (err error) {
	switch {
	case !studyNamePattern.MatchString(create.GetName()):
		return fmt.Errorf("name %.80q must begin with a lower-case letter and have 1 to 64 lower-case letters, digits, '-' or '_'", create.GetName())
	case create.GetTerms().GetVersion() > 1:
		return fmt.Errorf("terms.version is %d, expected 0 or 1 in a new study", create.Terms.Version)
	case create.ParameterCount == 0 || create.ParameterCount > maxParameterCount:
		return fmt.Errorf("parameter_count is %d, expected 1 to %d", create.ParameterCount, maxParameterCount)
	}
	config := addConfigDefaults(create.Config)
	c.terms, err = parseTerms(create.Terms)
	switch err = errors.Join(err, validateRoundConfig(config), validateModelHash(create.ModelHash), validateInitialQuery(create.InitialQuery)); {
	case err != nil:
		return err
	case c.terms == nil:
		return protocol.ValidateText("title", create.Title, 0, maxTitleBytes)
	case create.Title != c.terms.Texts[0].Title:
		return fmt.Errorf("title is %.80q, but terms.document has %.80q", create.Title, c.terms.Texts[0].Title)
	case config.MinContributorCount != c.terms.MinContributorCount:
		return fmt.Errorf("config.min_contributor_count is %d, but terms.document has %d", config.MinContributorCount, c.terms.MinContributorCount)
	}
	return cmp.Or(validateStudyTerms(c.terms, nil, config), validateBudget(config, create.Terms))
}

func validateSetStudyState(set *fedfencev1.SetStudyState) error {
	if state := set.GetState(); state != studyActive && state != studyPaused && state != studyClosed {
		return fmt.Errorf("state is %v, expected active, paused or closed", state)
	}
	if set.StartTimeMs < 0 {
		return fmt.Errorf("start_time_ms is %d, expected 0 or a Unix time in milliseconds", set.StartTimeMs)
	}
	return nil
}
