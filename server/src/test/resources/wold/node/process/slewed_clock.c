/* An LD_PRELOAD library that runs the adjustable monotonic clocks 25% fast, more than adjtimex can. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_MONOTONIC_COARSE || clock_id == CLOCK_BOOTTIME) {
        static long start_nanos;
        long nanos = time->tv_sec * 1000000000 + time->tv_nsec;
        start_nanos = start_nanos == 0 ? nanos : start_nanos;
        nanos += (nanos - start_nanos) / 4;
        *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    }
    return status;
}
