package ioqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDelaysOneWriteAndItsDropsAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		w, startTime := &Writer{Destination: destination}, time.Now()
		w.ReportDrops = func(recordCount int64) { fmt.Fprintln(w, "dropped", recordCount) }
		var expected strings.Builder
		for index := range maxTaskCount + 3 {
			if fmt.Fprintln(w, index); index < maxTaskCount {
				fmt.Fprintln(&expected, index)
			}
		}
		require.Equal(t, writeTimeout, time.Since(startTime))
		go func() {
			time.Sleep(time.Second)
			w.FlushRecords("last\n")
			_ = destination.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected.String()+"dropped 3\nlast\n", string(output))
	})
}

type slowDestination struct{ lastRecord string }

func (d *slowDestination) Write(record []byte) (int, error) {
	time.Sleep(flushTimeout / 3)
	d.lastRecord = string(record)
	return len(record), nil
}

func TestLastRecordPassesTheQueueOfASlowDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := new(slowDestination)
		w := &Writer{Destination: destination}
		for range maxTaskCount {
			fmt.Fprint(w, "record")
		}
		w.FlushRecords("last")
		require.Equal(t, "last", destination.lastRecord)
	})
}
