package client

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// OpenSampleStore returns the store of the samples that the patient's mandates need. The patient then prunes it after each
// revocation, after each read of the mandates, and in each session. config.Directory defaults to PATH.samples of PersistAt.
// The store uses a key that derives from config.Key and the patient, so a device never passes samples on to its next patient.
func (p *Patient) OpenSampleStore(config samples.Config) (store *samples.Store, err error) {
	if p.statePath != "" {
		config.Directory = cmp.Or(config.Directory, p.statePath+".samples")
	}
	if len(config.Key) == samples.KeySize {
		if config.Key, err = hkdf.Key(sha256.New, config.Key, p.id[:], "fedfence/patient-samples/1", samples.KeySize); err != nil {
			return nil, err
		}
	}
	config.ListTerms = p.listActiveTerms
	if store, err = samples.OpenStore(config); err != nil {
		return nil, fmt.Errorf("open the sample store: %w", err)
	}
	p.samples.Store(store)
	return store, nil
}

func (p *Patient) listActiveTerms() (signed []*protocol.Terms, err error) {
	state, _, err := p.watchState()
	for _, mandate := range state.listMandates() {
		// No study trains under terms that this release cannot parse, or on an ineligible device.
		terms, err := protocol.ParseTerms(mandate.Terms)
		if err == nil && terms.HasSamples() && time.Now().UnixMilli() < mandate.Grant.ExpiryMs && !p.isIneligible(mandate) {
			signed = append(signed, terms)
		}
	}
	return signed, err
}

// pruneSamples leaves a failure to the store's next call, which repeats the deletion before it reads anything.
func (p *Patient) pruneSamples() {
	if store := p.samples.Load(); store != nil {
		_ = store.PruneSamples()
	}
}

var errNoSampleStore = errors.New("the terms define their columns from samples, and a table cannot prove their codes and windows: the device needs a sample store, or with 'device run' a health export as --data")

// checkSampleStore accepts a simulated device, which has no state path.
func (p *Patient) checkSampleStore(terms *protocol.Terms) error {
	if terms.HasSamples() && p.statePath != "" && p.samples.Load() == nil {
		return fmt.Errorf("%w: %w", ErrNotReady, errNoSampleStore)
	}
	return nil
}
