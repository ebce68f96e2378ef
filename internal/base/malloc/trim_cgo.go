//go:build cgo && linux

package malloc

/*
#include <malloc.h>

static void trim_arenas(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

const hasTrim = true

func trimArenas() { C.trim_arenas() }
