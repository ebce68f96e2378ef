package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestGrantThatPrecededItsKeyAuthorizationStaysRejected(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient, recovered := c.newPatient(protocol.Ed25519), c.newPatient(protocol.P256)
	recovered.id = patient.id
	c.enrollPatients(patient)
	signGrant := func() *fedfencev1.SignedPayload {
		grant := recovered.signGrant(0)
		grant.SignerKey = recovered.key.PublicKey()
		return grant
	}
	requireBadSignature := func(index int, write *fedfencev1.SignedPayload) {
		t.Helper()
		_, err := c.sendWrite(index, write)
		requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	}
	rejected, unsent := signGrant(), signGrant()
	requireBadSignature(0, rejected)
	_, err := c.sendWrite(1, patient.signPayload(&protocol.KeyAuthorization{Header: patient.newHeader(), Key: recovered.key.PublicKey()}))
	require.NoError(t, err)
	for index := range replicaCount {
		requireBadSignature(index, rejected)
	}

	forged := proto.CloneOf(unsent)
	forged.Signature[protocol.SignatureSize-1]++
	requireBadSignature(1, forged)
	_, err = c.sendWrite(2, unsent)
	require.NoError(t, err, "a forged copy must not block the authentic grant")
}

func TestEveryWriteThatPrecededItsKeyAuthorizationStaysRejectedWithAnySignature(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient, recovered := c.newPatient(protocol.Ed25519), c.newPatient(protocol.P256)
	recovered.id = patient.id
	c.enrollPatients(patient)
	writes := map[string]*fedfencev1.SignedPayload{
		"grant":         recovered.signGrant(0),
		"revocation":    recovered.signPayload(&protocol.Revocation{Header: recovered.newHeader()}),
		"authorization": recovered.signPayload(&protocol.KeyAuthorization{Header: recovered.newHeader(), Key: c.newPatient(protocol.P256).key.PublicKey()}),
	}
	assertRejected := func(index int) {
		for name, write := range writes {
			signature, err := recovered.key.Sign(write.GetPayload())
			require.NoError(t, err)
			_, err = c.sendWrite(index, &fedfencev1.SignedPayload{Payload: write.GetPayload(), Signature: signature, SignerKey: recovered.key.PublicKey()})
			assert.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "%s: %v", name, err)
		}
	}
	assertRejected(0)
	_, err := c.sendWrite(1, patient.signPayload(&protocol.KeyAuthorization{Header: patient.newHeader(), Key: recovered.key.PublicKey()}))
	require.NoError(t, err)
	assertRejected(2)

	revocation := recovered.signPayload(&protocol.Revocation{Header: recovered.newHeader()})
	revocation.SignerKey = recovered.key.PublicKey()
	_, err = c.sendWrite(0, revocation)
	require.NoError(t, err, "a new revocation must apply")
}

func TestUnauthenticatedGrantBeyondTheLimitGetsNoFinalAnswer(t *testing.T) {
	t.Parallel()
	const storedCount = 10_000
	c := startCluster(t)
	patient := c.newPatient(protocol.Ed25519)
	newForgery := func() *fedfencev1.SignedPayload {
		grant := patient.signGrant(0)
		grant.SignerKey = patient.key.PublicKey()
		return grant
	}
	writes := make([]*fedfencev1.SignedPayload, maxBatchCount)
	for range storedCount / maxBatchCount {
		for i := range writes {
			writes[i] = newForgery()
		}
		c.waitUntil(func() bool {
			_, err := c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: writes})
			return err == nil
		})
	}
	_, err := c.sendWrite(1, newForgery())
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorContains(t, err, "stores no further rejection")
	_, err = c.sendWrite(1, writes[maxBatchCount-1])
	requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	for _, signerKey := range [][]byte{c.newPatient(protocol.Ed25519).key.PublicKey(), {1}} {
		write := patient.signGrant(0)
		write.SignerKey = signerKey
		_, err = c.sendWrite(1, write)
		requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	}
}

func TestWriteThatPrecededItsEnrollmentStaysRejectedWithAnySignature(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient := c.newPatient(protocol.P256)
	writes := map[string]*fedfencev1.SignedPayload{
		"grant":         patient.signGrant(0),
		"revocation":    patient.signPayload(&protocol.Revocation{Header: patient.newHeader()}),
		"authorization": patient.signPayload(&protocol.KeyAuthorization{Header: patient.newHeader(), Key: c.newPatient(protocol.P256).key.PublicKey()}),
	}
	assertRejected := func(index int) {
		for name, write := range writes {
			signature, err := patient.key.Sign(write.GetPayload())
			require.NoError(t, err)
			_, err = c.sendWrite(index, &fedfencev1.SignedPayload{Payload: write.GetPayload(), Signature: signature})
			assert.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "%s: %v", name, err)
		}
	}
	assertRejected(0)
	c.enrollPatients(patient)
	assertRejected(2)

	revocation := patient.signPayload(&protocol.Revocation{Header: patient.newHeader()})
	forged := proto.CloneOf(revocation)
	forged.Signature[protocol.SignatureSize-1]++
	_, err := c.sendWrite(1, forged)
	requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	_, err = c.sendWrite(0, revocation)
	require.NoError(t, err, "a forged copy must not block the authentic revocation")
}
