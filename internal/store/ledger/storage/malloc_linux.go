package storage

// With cgo, Pebble allocates its block cache with malloc. glibc gives each thread an arena that
// retains freed memory, so a scan that migrates between threads, such as a backup, multiplies the
// cache's footprint. See journal/ledger-storage.md. Builds without cgo skip this file.

/*
#include <malloc.h>

__attribute__((constructor)) static void limit_malloc_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 2);
#endif
}
*/
import "C"
