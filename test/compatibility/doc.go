// Package compatibility tests that this build opens everything that a release stored.
// testdata has one archive per release, which testdata/generate.sh wrote with that release's binary.
package compatibility
