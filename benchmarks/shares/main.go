// Shares prints, for each round of a benchmark's history files, the accepted uploads of each aggregator, and the redirects.
package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func main() {
	h, err := history.OpenShards(os.Args[1:]...)
	if err != nil {
		log.Fatal(err)
	}
	counts := make(map[uint64]map[string]int)
	addCount := func(round uint64, name string) {
		if counts[round] == nil {
			counts[round] = make(map[string]int)
		}
		counts[round][name]++
	}
	err = h.ScanEvents(history.DeviceSection, func(_ *history.Shard, event history.Event) {
		switch event := event.(type) {
		case *history.Upload:
			if count := len(event.Attempts); count > 0 && event.Attempts[count-1].Outcome == history.Accepted && !event.IsResend {
				addCount(event.Round, event.Attempts[count-1].Server)
			}
		case *history.CheckIn:
			if len(event.Attempts) > 1 && event.Attempts[0].Code == string(protocol.CodeOverloaded) {
				addCount(event.Round, "redirects")
			}
		}
	})
	if err != nil {
		log.Fatal(err)
	}
	for _, round := range slices.Sorted(maps.Keys(counts)) {
		fmt.Println("round", round, counts[round])
	}
}
