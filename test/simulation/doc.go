// Package simulation tests the whole exchange in a seeded, deterministic
// simulation. It has only tests.
//
// The replicas' protocol core, the ledger, the model store, the view, the
// aggregator and the coordinator are the production code. Time, the network and
// the disks are simulated, the calls between nodes are coroutines, and signatures
// are not verified. A seed reproduces a run:
//
//	go test ./test/simulation -run TestRandomFaults -first-seed 7 -seed-count 1
package simulation
