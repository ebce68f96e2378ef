package archiving

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModelIsReadOnceAPeerHasAppliedItsRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readModelAfter := func(delay time.Duration) error {
			applyTime := time.Now().Add(delay)
			s := &session{leadership: &leadership{Archiver: &Archiver{config: Config{ReadModel: func(context.Context, uint32, uint64) ([]byte, error) {
				if time.Now().Before(applyTime) {
					return nil, errors.New("version is not committed on this replica")
				}
				return []byte("model"), nil
			}}}}}
			_, err := s.readModel(t.Context(), modelReference{studyID: 1, version: 1})
			return err
		}
		require.NoError(t, readModelAfter(500*time.Millisecond))
		require.Error(t, readModelAfter(time.Minute))
	})
}
