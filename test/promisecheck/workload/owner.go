package workload

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"net/url"
	"path"
	"sync"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// owner is the researcher of the private study, whom the operator repeatedly revokes by name.
type owner struct {
	name string
	// template is the credential of another researcher.
	authority, template tls.Certificate
	client              *client.Client

	mutex sync.Mutex
	// revokedClients have credentials whose revocation was acknowledged.
	revokedClients []*client.Client
}

func (r *run) newOwnerClient() (*client.Client, *v1.Credential) {
	o := &r.owner
	template := *o.template.Leaf
	template.SerialNumber, template.RawSubject, template.Subject.CommonName = nil, nil, o.name
	identity := *template.URIs[0]
	identity.Path = path.Join(path.Dir(identity.Path), o.name)
	template.URIs = []*url.URL{&identity}
	encoded := requireNoError(x509.CreateCertificate(cryptorand.Reader, &template, o.authority.Leaf, template.PublicKey, o.authority.PrivateKey))
	leaf := requireNoError(x509.ParseCertificate(encoded))
	credential := &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: o.template.PrivateKey, Leaf: leaf}
	return requireNoError(client.New(r.cluster, client.Options{Credential: credential})),
		&v1.Credential{SerialNumber: leaf.SerialNumber.Bytes(), Holder: "researcher/" + o.name, ExpiryMs: leaf.NotAfter.UnixMilli()}
}

func (r *run) issueOwnerCredential(ctx context.Context) error {
	var credential *v1.Credential
	r.owner.client, credential = r.newOwnerClient()
	return r.operator.RegisterCredential(ctx, credential)
}

// revokeOwner revokes the owner's registered credential, and one that the ledger has never seen.
func (r *run) revokeOwner(ctx context.Context) error {
	unregistered, credential := r.newOwnerClient()
	if err := r.operator.RevokeCredential(ctx, nil, credential.GetHolder()); err != nil {
		return err
	}
	r.owner.mutex.Lock()
	defer r.owner.mutex.Unlock()
	r.owner.revokedClients = append(r.owner.revokedClients, r.owner.client, unregistered)
	return nil
}

// sendRevokedCall reads the private study's versions with a revoked credential, in half of the calls one of the latest two.
func (r *run) sendRevokedCall(ctx context.Context, random *rand.Rand) {
	r.owner.mutex.Lock()
	callers := r.owner.revokedClients
	r.owner.mutex.Unlock()
	if len(callers) == 0 {
		return
	}
	if random.IntN(2) == 0 {
		callers = callers[len(callers)-2:]
	}
	trace.AppendEvent(r.trace, &r.trace.RevokedCalls, r.recordCall(func(observe client.CallOption) error {
		_, err := selectRandomElement(random, callers).GetVersion(ctx, r.privateStudy, client.HeadVersion,
			observe, client.OnlyAt(selectRandomElement(random, r.listReplicas()).Name), client.MaxAttempts(1))
		return err
	}))
}
