package pki

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func writeTemporaryFile(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func newAuthority(t *testing.T) (*Authority, *protocol.Cluster) {
	clusterID := protocol.NewID()
	encoded, err := GenerateAuthority(clusterID)
	require.NoError(t, err)
	authority, err := LoadAuthority(writeTemporaryFile(t, encoded))
	require.NoError(t, err)
	return authority, &protocol.Cluster{ID: clusterID, CACertificate: authority.EncodeCertificate()}
}

func issueCredential(t *testing.T, authority *Authority, identity Identity, hosts ...string) tls.Certificate {
	encoded, err := authority.IssueCredential(identity, GetDefaultExpiry(), hosts...)
	require.NoError(t, err)
	credential, loaded, err := LoadCredential(writeTemporaryFile(t, encoded))
	require.NoError(t, err)
	require.Equal(t, identity, loaded)
	return credential
}

func TestCredentialServesOnlyItsOwnRole(t *testing.T) {
	authority, cluster := newAuthority(t)
	require.NotContains(t, cluster.CACertificate, "PRIVATE")
	roots, err := cluster.NewCertPool()
	require.NoError(t, err)
	for _, role := range append([]Role{RoleLedger, RoleAggregator}, ClientRoles...) {
		credential := issueCredential(t, authority, Identity{role, "name-1"}, "127.0.0.1", "Host.Test")
		require.NoError(t, VerifyCredential(credential, cluster))
		isNode := role == RoleLedger || role == RoleAggregator
		for serverName, isValid := range map[string]bool{
			protocol.LedgerServerName:     role == RoleLedger,
			protocol.AggregatorServerName: role == RoleAggregator,
			"127.0.0.1":                   isNode,
			"host.test":                   isNode,
		} {
			for _, offsetYears := range []int{-1, 0, 1} {
				_, err := credential.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: serverName, CurrentTime: time.Now().AddDate(offsetYears, 0, 0)})
				require.Equal(t, isValid, err == nil, "role %s, server name %s, offset %d years: %v", role, serverName, offsetYears, err)
			}
		}
	}
}

func TestVerifyCredentialRefusesAnotherCluster(t *testing.T) {
	authority, _ := newAuthority(t)
	_, otherCluster := newAuthority(t)
	credential := issueCredential(t, authority, Identity{RoleOperator, "operator"})
	require.ErrorContains(t, VerifyCredential(credential, otherCluster), "not issued by cluster "+otherCluster.ID.String())
}

func TestIssueRefusesMalformedInput(t *testing.T) {
	authority, _ := newAuthority(t)
	for _, name := range []string{"", "..", "a/b", "Upper", "with space", "line\n", strings.Repeat("a", 64)} {
		_, err := authority.IssueCredential(Identity{RoleAuditor, name}, GetDefaultExpiry())
		require.ErrorContains(t, err, "malformed", "name %q", name)
	}
	_, err := authority.IssueCredential(Identity{"patient", "name"}, GetDefaultExpiry())
	require.ErrorContains(t, err, `role "patient" is unknown`)
	for _, host := range []string{protocol.LedgerServerName, "LEDGER.fedfence.internal.", "*.fedfence.internal"} {
		_, err := authority.IssueCredential(Identity{RoleAggregator, "aggregator-0"}, GetDefaultExpiry(), host)
		require.ErrorContains(t, err, "reserved", host)
	}
}

func TestLoadRefusesTheWrongKindOfFile(t *testing.T) {
	encodedAuthority, err := GenerateAuthority(protocol.NewID())
	require.NoError(t, err)
	_, _, err = LoadCredential(writeTemporaryFile(t, encodedAuthority))
	require.ErrorContains(t, err, "names no role")

	authority, _ := newAuthority(t)
	credential, err := authority.IssueCredential(Identity{RoleAuditor, "auditor"}, GetDefaultExpiry())
	require.NoError(t, err)
	_, err = LoadAuthority(writeTemporaryFile(t, credential))
	require.ErrorContains(t, err, "does not hold a CA certificate")

	truncated := writeTemporaryFile(t, credential[:len(credential)-50])
	_, _, err = LoadCredential(truncated)
	require.ErrorContains(t, err, truncated)
}

func TestMiddlewareTrustsOnlyVerifiedCertificates(t *testing.T) {
	authority, _ := newAuthority(t)
	registrar := Identity{RoleRegistrar, "front-desk"}
	chain := []*x509.Certificate{issueCredential(t, authority, registrar).Leaf}
	for name, testCase := range map[string]struct {
		state    *tls.ConnectionState
		expected Identity
	}{
		"no TLS":         {},
		"no certificate": {state: &tls.ConnectionState{}},
		"unverified":     {state: &tls.ConnectionState{PeerCertificates: chain}},
		"verified":       {&tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}}, registrar},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.TLS = testCase.state
		recorder := httptest.NewRecorder()
		WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			identity, ok := GetCallerIdentity(request.Context())
			require.Equal(t, testCase.expected, identity, name)
			require.Equal(t, testCase.expected != Identity{}, ok, name)
			writer.WriteHeader(http.StatusAccepted)
		})).ServeHTTP(recorder, request)
		require.Equal(t, http.StatusAccepted, recorder.Code, name)
	}
}
