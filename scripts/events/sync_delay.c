/* A library for LD_PRELOAD. Each sync first sleeps for the microseconds in the 32-bit integer of the file SYNC_DELAY_FILE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static const volatile uint32_t *delay_micros;
static int (*next_fsync)(int), (*next_fdatasync)(int);

__attribute__((constructor)) static void initialize_library(void) {
    const char *path = getenv("SYNC_DELAY_FILE");
    int descriptor = open(path, O_RDONLY);
    delay_micros = mmap(NULL, sizeof *delay_micros, PROT_READ, MAP_SHARED, descriptor, 0);
    if (delay_micros == MAP_FAILED) err(1, "cannot map SYNC_DELAY_FILE=%s", path);
    close(descriptor);
    next_fsync = dlsym(RTLD_NEXT, "fsync");
    next_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
}

static int call_after_delay(int (*sync_function)(int), int descriptor) {
    if (*delay_micros) usleep(*delay_micros);
    return sync_function(descriptor);
}

int fsync(int descriptor) {
    return call_after_delay(next_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return call_after_delay(next_fdatasync, descriptor);
}
