package statemachine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestKeyTableFindsEveryPatientWhileOneShardGrows(t *testing.T) {
	const patientCount = 4*arrayPageLength + 1
	var table keyTable
	patients := make([]protocol.PatientID, patientCount)
	buildKey := func(i int, generation uint32) protocol.PublicKey {
		return bytes.Repeat(patients[i][:], int(generation))
	}
	for generation := range uint32(3) {
		for i := range patients {
			binary.BigEndian.PutUint32(patients[i][12:], uint32(i))
			publicKey, currentGeneration := table.getCurrentKey(patients[i])
			require.Equal(t, generation, currentGeneration)
			require.Equal(t, string(buildKey(i, generation)), string(publicKey))
			table.setKey(patients[i], generation+1, buildKey(i, generation+1))
		}
	}
	require.Equal(t, patients, slices.Collect(table.iteratePatients()))
}
