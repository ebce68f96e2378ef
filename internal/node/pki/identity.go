// Package pki issues and reads the credentials of a cluster.
//
// A credential is one PEM file with an ECDSA P-256 key and a certificate from the
// cluster's CA. The certificate's only URI, fedfence://ROLE/NAME, is the holder's
// Identity. Patients have no credential: they sign their requests.
package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Role determines which calls the holder of a credential may make.
type Role string

// The roles of nodes, and the roles of people.
const (
	RoleLedger     Role = "ledger"
	RoleAggregator Role = "aggregator"

	RoleOperator   Role = "operator"
	RoleRegistrar  Role = "registrar"
	RoleResearcher Role = "researcher"
	RoleReviewer   Role = "reviewer"
	RoleAuditor    Role = "auditor"
	// RoleWitness is that of the replicas of another organization's witness, which are clients of the ledger.
	RoleWitness Role = "witness"
)

// ClientRoles are the roles of people and of the witness, whose credentials cannot run a node.
var ClientRoles = []Role{RoleOperator, RoleRegistrar, RoleResearcher, RoleReviewer, RoleAuditor, RoleWitness}

// GetServerName returns the TLS server name of a node role, and "" for any other role.
func (r Role) GetServerName() string {
	switch r {
	case RoleLedger:
		return protocol.LedgerServerName
	case RoleAggregator:
		return protocol.AggregatorServerName
	default:
		return ""
	}
}

// Identity is the holder of a credential.
type Identity struct {
	Role Role
	Name string
}

const identityScheme = "fedfence"

// namePattern admits only names that are safe as a file name and as a URI path segment.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// ValidateFields returns an error if the role is unknown or the name is malformed.
func (i Identity) ValidateFields() error {
	if i.Role.GetServerName() == "" && !slices.Contains(ClientRoles, i.Role) {
		return fmt.Errorf("role %q is unknown, expected ledger, aggregator, operator, registrar, researcher, reviewer, auditor or witness", i.Role)
	}
	if !namePattern.MatchString(i.Name) {
		return fmt.Errorf("name %q is malformed, expected a match of %s", i.Name, namePattern)
	}
	return nil
}

func (i Identity) String() string { return string(i.Role) + "/" + i.Name }

func (i Identity) buildURI() *url.URL {
	return &url.URL{Scheme: identityScheme, Host: string(i.Role), Path: "/" + i.Name}
}

// ParseIdentity returns the holder that a certificate names, or false if it names none.
func ParseIdentity(certificate *x509.Certificate) (Identity, bool) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Identity{}, false
	}
	uri := certificate.URIs[0]
	return Identity{Role: Role(uri.Host), Name: strings.TrimPrefix(uri.Path, "/")}, true
}

// GetPeerIdentity returns the identity of a connection's peer. It returns false
// if state is nil or the handshake verified no certificate.
func GetPeerIdentity(state *tls.ConnectionState) (Identity, bool) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}, false
	}
	return ParseIdentity(state.VerifiedChains[0][0])
}

type identityKey struct{}

// AttachIdentity returns a context that carries identity.
func AttachIdentity(ctx context.Context, identity Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, identity)
}

// GetCallerIdentity returns the caller's identity, or false for an anonymous caller.
func GetCallerIdentity(ctx context.Context) (Identity, bool) {
	identity, ok := ctx.Value(identityKey{}).(Identity)
	return identity, ok
}

// WrapHandler adds the caller's identity, if any, to each request's context. It
// refuses no request: authorization is the job of next.
func WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, ok := GetPeerIdentity(request.TLS); ok {
			request = request.WithContext(AttachIdentity(request.Context(), identity))
		}
		next.ServeHTTP(writer, request)
	})
}
