package pki_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// The rules are Apple's (support.apple.com/103769), and those of RFC 5280 that Android's path validation applies.
func TestNodeCertificatesMeetTheRulesOfIOSAndAndroid(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	authority, err := cluster.Description.ParseAuthority()
	require.NoError(t, err)
	require.True(t, authority.BasicConstraintsValid && authority.IsCA && authority.KeyUsage&x509.KeyUsageCertSign != 0)
	require.NotEmpty(t, authority.SubjectKeyId)
	for _, config := range append(cluster.Ledgers, cluster.Aggregators...) {
		leaf := config.GetCredential().Leaf
		for _, certificate := range []*x509.Certificate{authority, leaf} {
			require.Equal(t, x509.ECDSAWithSHA256, certificate.SignatureAlgorithm)
			require.Equal(t, elliptic.P256(), certificate.PublicKey.(*ecdsa.PublicKey).Curve)
			require.True(t, certificate.SerialNumber.Sign() > 0 && certificate.SerialNumber.BitLen() < 160)
			require.LessOrEqual(t, len(certificate.Subject.CommonName), 64)
		}
		require.NoError(t, leaf.VerifyHostname(config.Role.GetServerName()))
		require.NoError(t, leaf.VerifyHostname("127.0.0.1"))
		require.Contains(t, leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		require.Equal(t, x509.KeyUsageDigitalSignature, leaf.KeyUsage)
		require.Equal(t, authority.SubjectKeyId, leaf.AuthorityKeyId)
		isExempt := leaf.NotBefore.Before(time.Date(2019, time.July, 1, 0, 0, 0, 0, time.UTC))
		require.True(t, isExempt || leaf.NotAfter.Sub(leaf.NotBefore) <= 825*24*time.Hour, "iOS limits a later certificate to 825 days")
	}
}
