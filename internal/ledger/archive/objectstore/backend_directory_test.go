package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteDuringTheRemovalOfTheRootDoesNotRecreateIt(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	for trial := range 100 {
		root := filepath.Join(parent, fmt.Sprint(trial))
		require.NoError(t, os.Mkdir(root, 0o700))
		backend, started := NewDirectory(root), make(chan struct{}, 8)
		var writers sync.WaitGroup
		for index := range cap(started) {
			writers.Go(func() {
				started <- struct{}{}
				_ = backend.PutObject(t.Context(), fmt.Sprintf("log/a/b/c/%d/object", index), nil)
			})
		}
		for range 1 + trial%cap(started) {
			<-started
		}
		require.NoError(t, os.Rename(root, root+"-moved"))
		writers.Wait()
		require.NoDirExists(t, root)
	}
}
