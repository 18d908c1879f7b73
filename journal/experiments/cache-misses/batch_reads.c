// Usage: batch_reads FILE. Prints the CPU per unaligned 4 KiB read at a random offset, for three ways to read a batch.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { BATCH_SIZE = 32, READ_COUNT = 8192, READ_BYTES = 4096 };
static char buffers[BATCH_SIZE][READ_BYTES];

static double read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int argc, char **argv) {
  int file = open(argv[1], O_RDONLY);
  long file_bytes = lseek(file, 0, SEEK_END);
  struct io_uring_params params = {0};
  int ring = syscall(SYS_io_uring_setup, BATCH_SIZE, &params);
  char *queues = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe *entries = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  const char *names[] = {"pread", "fadvise, then pread", "io_uring"};
  for (int round = 0; round < 3; round++)
    for (int method = 0; method < (ring < 0 ? 2 : 3); method++)
      for (int is_cached = 0; is_cached < 2; is_cached++) {
        if (!is_cached) posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        srandom(round);
        double start_cpu = read_clock(CLOCK_PROCESS_CPUTIME_ID), start_time = read_clock(CLOCK_MONOTONIC);
        for (int count = 0; count < READ_COUNT; count += BATCH_SIZE) {
          long offsets[BATCH_SIZE];
          for (int index = 0; index < BATCH_SIZE; index++) {
            offsets[index] = random() % (file_bytes - READ_BYTES);
            if (method == 1) posix_fadvise(file, offsets[index], READ_BYTES, POSIX_FADV_WILLNEED);
          }
          for (int index = 0; index < BATCH_SIZE; index++) {
            if (method < 2 && pread(file, buffers[index], READ_BYTES, offsets[index]) != READ_BYTES) return 1;
            if (method < 2) continue;
            entries[index] = (struct io_uring_sqe){
                .opcode = IORING_OP_READ, .fd = file, .addr = (long)buffers[index], .len = READ_BYTES, .off = offsets[index]};
            ((unsigned *)(queues + params.sq_off.array))[index] = index;
          }
          if (method == 2) {
            *(unsigned *)(queues + params.sq_off.tail) += BATCH_SIZE;
            if (syscall(SYS_io_uring_enter, ring, BATCH_SIZE, BATCH_SIZE, IORING_ENTER_GETEVENTS, 0, 0) != BATCH_SIZE) return 1;
            *(unsigned *)(queues + params.cq_off.head) += BATCH_SIZE;
          }
        }
        printf("%-20s %-6s cpu_us=%.1f wall_us=%.1f\n", names[method], is_cached ? "cached" : "cold",
               (read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu) / READ_COUNT, (read_clock(CLOCK_MONOTONIC) - start_time) / READ_COUNT);
      }
}
