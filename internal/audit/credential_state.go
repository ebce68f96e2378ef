package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ownerPrefix precedes the name of a study's owner in the holder of a credential.
const ownerPrefix = "researcher/"

// restoredSerialNumber stands for an owner's certificates from before a restore. No serial number has a leading zero.
const restoredSerialNumber = "\x00"

// credentialState maps each holder with a recorded certificate or revocation by name to the expiries of
// its certificates, by serial number. A revoked certificate has the expiry 0.
type credentialState map[string]map[string]int64

func (c credentialState) registerCredential(credential *fedfencev1.Credential) {
	holder, serialNumber := credential.GetHolder(), string(credential.GetSerialNumber())
	if c[holder] == nil {
		c[holder] = make(map[string]int64)
	}
	delete(c[holder], restoredSerialNumber)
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

// resetCredentials keeps only each owner's last expiry, which counts until the next registration. No certificate is valid after a restore.
func (c credentialState) resetCredentials() {
	for holder, expiries := range c {
		if strings.HasPrefix(holder, ownerPrefix) {
			c[holder] = map[string]int64{restoredSerialNumber: slices.Max(slices.Collect(maps.Values(expiries)))}
		} else {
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
