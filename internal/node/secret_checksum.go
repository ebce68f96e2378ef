package node

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const secretRepairInstruction = "replace secret, secret_generation, checkpoint_signing_key and checkpoint_certificate " +
	"with those that another node of this role has, and delete " + ChecksumFileName

// The checksum has a file of its own, because earlier releases refuse an unknown key in node.json.
// That file has the secret's generation and hash.

func formatSecretChecksum(generation uint32, secret []byte) string {
	hash := sha256.Sum256(append([]byte("fedfence secret checksum\x00"), secret...))
	return fmt.Sprintf("%d %x\n", generation, hash[:8])
}

func readSecretChecksum(directory string) string {
	content, _ := os.ReadFile(filepath.Join(directory, ChecksumFileName)) // The file is optional.
	return string(content)
}

func saveSecretChecksum(directory string, generation uint32, secret []byte) error {
	checksum := formatSecretChecksum(generation, secret)
	if readSecretChecksum(directory) == checksum {
		return nil
	}
	return durable.WriteFile(filepath.Join(directory, ChecksumFileName), []byte(checksum), 0o600)
}

// verifySecretChecksum returns an error if only the secret or only its generation has changed.
// Both differ after a rotation that a crash interrupted, or that an earlier release saved.
func verifySecretChecksum(directory string, settings *Settings) error {
	stored, actual := strings.Fields(readSecretChecksum(directory)), strings.Fields(formatSecretChecksum(settings.SecretGeneration, settings.Secret))
	if len(stored) != len(actual) || (stored[0] == actual[0]) == (stored[1] == actual[1]) {
		return nil
	}
	return fmt.Errorf("secret or secret_generation in %s does not match %s: %s",
		filepath.Join(directory, SettingsFileName), ChecksumFileName, secretRepairInstruction)
}

// verifyCheckpointKey returns an error if a ledger has a rotated secret with the checkpoint key or certificate
// of another generation. ApplyTrust would not replace them, and no auditor would accept its checkpoints.
// Only a start needs it: a restore's result gets new keys.
func (c *Config) verifyCheckpointKey() error {
	settings, err := readSettings(c.trust.directory)
	if err != nil {
		return err
	}
	secret := c.GetSecrets()
	if c.Role != pki.RoleLedger || secret.Generation == 0 || secret.HasCheckpointKey(settings.CheckpointSigningKey, settings.CheckpointCertificate) {
		return nil
	}
	return fmt.Errorf("checkpoint_signing_key or checkpoint_certificate in %s does not match secret: %s", SettingsFileName, secretRepairInstruction)
}
