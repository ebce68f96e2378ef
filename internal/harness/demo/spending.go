package demo

import (
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

type mandateKey struct{ study, index uint32 }

// spending adds up each patient's privacy charges from the published manifests.
type spending struct {
	deviceIndexes map[mandateKey]int
	// spent is by device index.
	spent []uint64
}

// newSpending must precede the first revocation.
func (d *demo) newSpending() spending {
	s := spending{deviceIndexes: make(map[mandateKey]int), spent: make([]uint64, d.data.deviceCount)}
	for deviceIndex := range s.spent {
		_, patient := d.fleet.GetPatient(deviceIndex)
		for _, study := range d.studyIDs {
			if mandate, ok := patient.GetMandate(study); ok {
				s.deviceIndexes[mandateKey{study, mandate.Index}] = deviceIndex
			}
		}
	}
	return s
}

func (s spending) addVersion(version *fedfencev1.Version) error {
	manifest, err := client.ParseManifest(version)
	if err != nil {
		return err
	}
	for _, index := range manifest.ToArray() {
		s.spent[s.deviceIndexes[mandateKey{version.GetStudyId(), index}]] += version.GetCharge()
	}
	return nil
}

func (s spending) computeMaxEpsilon() float64 { return privacy.ComputeEpsilon(slices.Max(s.spent)) }
