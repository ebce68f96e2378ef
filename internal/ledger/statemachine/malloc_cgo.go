package statemachine

/*
#include <stdlib.h>

#ifdef __GLIBC__
#include <malloc.h>
#endif

static void trimMallocArenas(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

// releaseFreedBlocks returns the free pages of malloc to the operating system.
// With cgo, Pebble allocates cache blocks with malloc. glibc gives each thread an
// arena, and goroutines move between threads, so every arena would stay at its own peak.
// A single arena would need no trimming, but halves the rate of parallel audits.
func releaseFreedBlocks() { C.trimMallocArenas() }
