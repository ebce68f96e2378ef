package browser

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// TestMain halves the default of -parallel. A browser and a cluster per core would starve the servers of other packages' tests.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/2))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
