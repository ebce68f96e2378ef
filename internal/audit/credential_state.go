package audit

import (
	"fmt"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ownerPrefix precedes the name of a study's owner in the holder of a credential.
const ownerPrefix = "researcher/"

// credentialState maps each holder with a recorded certificate or revocation by name to the expiries of
// its certificates, by serial number. A revoked certificate has the expiry 0.
type credentialState map[string]map[string]int64

func (c credentialState) registerCredential(credential *fedfencev1.Credential) {
	holder, serialNumber := credential.GetHolder(), string(credential.GetSerialNumber())
	if c[holder] == nil {
		c[holder] = make(map[string]int64)
	}
	if _, isKnown := c[holder][serialNumber]; !isKnown {
		c[holder][serialNumber] = credential.GetExpiryMs()
	}
}

func (c credentialState) revokeCredentials(revocation *fedfencev1.RevokeCredential) {
	holder, revoked := revocation.GetHolder(), string(revocation.GetSerialNumber())
	if revoked == "" {
		c.registerCredential(&fedfencev1.Credential{Holder: holder})
	}
	for serialNumber := range c[holder] {
		if revoked == "" || revoked == serialNumber {
			c[holder][serialNumber] = 0
		}
	}
}

// resetCredentials keeps only the owners whose studies had stopped. No certificate is valid after a restore.
func (c credentialState) resetCredentials(timeMs int64) {
	for holder := range c {
		if owner, isOwner := strings.CutPrefix(holder, ownerPrefix); !isOwner || c.checkOwner(owner, timeMs) == nil {
			delete(c, holder)
		}
	}
}

// checkOwner accepts an owner of whom nothing is recorded, as in a study from cluster version 1.
func (c credentialState) checkOwner(owner string, timeMs int64) error {
	expiries, isKnown := c[ownerPrefix+owner]
	for _, expiryMs := range expiries {
		if expiryMs > timeMs {
			return nil
		}
	}
	if isKnown {
		return fmt.Errorf("every credential of the owner %q is revoked or has expired", owner)
	}
	return nil
}
