package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

type certifiedSigner struct {
	note.Signer
	certificate []byte
}

func (s certifiedSigner) GetCertificate() []byte { return s.certificate }

func TestOnlyTheClustersAuthorityCertifiesALaterKey(t *testing.T) {
	own, foreign := nodetest.NewCluster(t, 1, 1), nodetest.NewCluster(t, 1, 1)
	secret := &pki.RoleSecret{Cluster: own.Description.ID, Value: []byte("secret")}
	openCertifiedBy := func(issuer *nodetest.Cluster) error {
		authority := panicOnError(pki.LoadAuthority(provision.GetAuthorityPath(issuer.Directory)))
		signer := certifiedSigner{panicOnError(note.NewSigner(secret.DeriveCheckpointKey())), panicOnError(authority.CertifyCheckpointKey(secret))}
		_, err := panicOnError(NewVerifier(own.Description)).OpenCheckpoint(panicOnError(SignCheckpoint(signer, Checkpoint{Size: 1})))
		return err
	}
	require.NoError(t, openCertifiedBy(own))
	require.ErrorContains(t, openCertifiedBy(foreign), "not signed by the checkpoint key")
}
