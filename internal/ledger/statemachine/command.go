package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"math"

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
	maxPublishBytes     = 5 << 20
	maxParameterCount   = 1 << 24
	maxUpdateWeight     = math.MaxUint16

	defaultMaxWeight = 1
)

// command is a Command that passed stateless validation, with its parsed parts.
type command struct {
	*fedfencev1.Command
	// recorded is Command as proposed, with any fields that have no effect at the cluster version.
	recorded *fedfencev1.Command
	// identityKey is the key of a row that exists once the command is accepted,
	// and whose value begins with the position of its record.
	identityKey schema.Key
	// clusters is the result of Options.listClusters.
	clusters []protocol.ClusterID
	// payload is set for a signed write.
	payload protocol.Payload
	// validity is that of payload or of Command.
	validity protocol.Validity
	// studyName is that of a revocation of format 2, and deviceKey that of a device link or removal.
	studyName string
	deviceKey protocol.PublicKey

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
// state, or nil. It does not verify signatures. For a payload that names the exchange, cluster is the exchange ID.
func ValidateCommand(cluster protocol.ClusterID, message *fedfencev1.Command) *fedfencev1.Rejection {
	_, rejection := parseCommand([]protocol.ClusterID{cluster}, message)
	return rejection
}

// GetSignedWrite returns nil unless message is a patient's or a device's signed write.
func GetSignedWrite(message *fedfencev1.Command) *fedfencev1.SignedPayload {
	return cmp.Or(message.GetGrant(), message.GetRevocation(), message.GetKeyAuthorization(), message.GetDeviceLink(), message.GetDeviceRemoval())
}

// NewWriteCommand returns the command for signed, whose parsed form is payload. It returns nil for an audit request.
func NewWriteCommand(payload protocol.Payload, signed *fedfencev1.SignedPayload) *fedfencev1.Command {
	switch payload.(type) {
	case *protocol.Grant:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: signed}}
	case *protocol.Revocation, *protocol.NamedRevocation:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: signed}}
	case *protocol.KeyAuthorization:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_KeyAuthorization{KeyAuthorization: signed}}
	case *protocol.DeviceLink:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_DeviceLink{DeviceLink: signed}}
	case *protocol.DeviceRemoval:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_DeviceRemoval{DeviceRemoval: signed}}
	}
	return nil
}

// GetPatient returns the patient of an enrollment, a signed write or a registrar's command.
func GetPatient(message *fedfencev1.Command) (protocol.PatientID, bool) {
	var patientID []byte
	switch kind := message.GetKind().(type) {
	case *fedfencev1.Command_Enroll:
		patientID = kind.Enroll.GetPatientId()
	case *fedfencev1.Command_RegistrarRevoke:
		patientID = kind.RegistrarRevoke.GetPatientId()
	case *fedfencev1.Command_RotateKey:
		patientID = kind.RotateKey.GetPatientId()
	}
	if signed := GetSignedWrite(message); signed != nil {
		if payload, err := protocol.ParsePayload(signed.Payload); err == nil {
			return payload.GetHeader().Patient, true
		}
	}
	patient, err := protocol.IDFromBytes(patientID)
	return patient, err == nil
}

func parseCommand(clusters []protocol.ClusterID, message *fedfencev1.Command) (*command, *fedfencev1.Rejection) {
	return (&command{Command: message, recorded: message}).parseMessage(clusters)
}

func (c *command) parseMessage(clusters []protocol.ClusterID) (*command, *fedfencev1.Rejection) {
	c.clusters = clusters
	if err := c.parseFields(clusters[len(clusters)-1]); err != nil {
		return nil, newRejection(reasonInvalidArgument, "%v", err)
	}
	return c, nil
}

func (c *command) parseFields(cluster protocol.ClusterID) error {
	sizeLimit := maxCommandBytes
	switch {
	case c.GetPublish() != nil || c.GetAbortRound().GetTurnUpdate() != nil || c.GetRestore() != nil:
		sizeLimit = maxPublishBytes
	case c.GetCancelInvitations() != nil:
		sizeLimit = maxCancellationBytes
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
	if signed := GetSignedWrite(c.Command); signed != nil {
		return c.parseWrite(cluster, signed)
	}
	c.validity = protocol.Validity{ClusterVersion: c.GetValidity().GetClusterVersion(), ExpiryMs: c.GetValidity().GetExpiryMs()}
	switch kind := c.GetKind().(type) {
	case nil:
		return errors.New("command has no kind")
	case *fedfencev1.Command_Enroll:
		return c.parseEnroll(kind.Enroll)
	case *fedfencev1.Command_RejectGrant:
		return validateRejectedHash(kind.RejectGrant)
	case *fedfencev1.Command_StoreDeviceReports:
		return c.parsePatient(kind.StoreDeviceReports.GetPatientId())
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
	if protocol.NamesExchange(payload) {
		cluster = c.clusters[0]
	}
	if header.Cluster != cluster {
		return fmt.Errorf("payload names cluster %v, expected %v", header.Cluster, cluster)
	}
	if grant, ok := payload.(*protocol.Grant); ok && c.GetGrant() != nil {
		c.grant, c.consentStudy = grant, grant.Study
	} else if revocation, ok := payload.(*protocol.Revocation); ok && c.GetRevocation() != nil {
		c.consentStudy, c.revokedGrantPosition = revocation.Study, revocation.GrantPosition
	} else if authorization, ok := payload.(*protocol.KeyAuthorization); ok && c.GetKeyAuthorization() != nil {
		c.authorizedKey = authorization.Key
	} else if named, ok := payload.(*protocol.NamedRevocation); ok && c.GetRevocation() != nil {
		if c.studyName = named.StudyName; c.studyName != "" {
			c.consentStudy = unresolvedStudy
		}
	} else if link, ok := payload.(*protocol.DeviceLink); ok && c.GetDeviceLink() != nil {
		c.deviceKey = link.Key
	} else if removal, ok := payload.(*protocol.DeviceRemoval); ok && c.GetDeviceRemoval() != nil {
		c.deviceKey = removal.Key
	} else {
		return errors.New("domain tag of the payload does not match the kind of the command")
	}
	if c.revokedGrantPosition != 0 && len(signed.GetSignerKey()) == 0 {
		return errors.New("signer_key is empty, expected the device key of a device revocation")
	}
	writeID := protocol.ComputeWriteID(signed.GetPayload())
	c.identityKey = schema.WriteTable.NewKey().AddBytes(writeID[:])
	c.patient, c.keyGeneration, c.endsMandates = header.Patient, header.KeyGeneration, c.grant != nil || c.GetRevocation() != nil
	c.payload, c.validity = payload, protocol.GetValidity(payload)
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
	case *fedfencev1.Command_CancelInvitations:
		return validateCancellation(kind.CancelInvitations)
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
	case *fedfencev1.Command_LogArchiveEvent:
		return validateLogArchiveEvent(kind.LogArchiveEvent)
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
	switch err := protocol.ValidateStudyName(create.GetName()); {
	case err != nil:
		return err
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
