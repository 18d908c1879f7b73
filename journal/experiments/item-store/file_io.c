// Measures the CPU and wall time of file writes, syncs and reads, with and without the page cache.
// Usage: file_io FILE
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 256 << 20, BUFFER_BYTES = 2 << 20 };
static char *buffer;
static const char *path;

static double get_micros(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void measure(const char *name, int flags, size_t bytes, int count, int sync_period, int is_random) {
  int file = open(path, flags | O_CREAT, 0600);
  double cpu = get_micros(CLOCK_THREAD_CPUTIME_ID), wall = get_micros(CLOCK_MONOTONIC);
  for (int i = 0; i < count; i++) {
    off_t offset = (is_random ? rand() % (FILE_BYTES / bytes) : i) * bytes;
    if ((flags & O_WRONLY ? pwrite(file, buffer, bytes, offset) : pread(file, buffer, bytes, offset)) != bytes) abort();
    if (sync_period && (i + 1) % sync_period == 0) fdatasync(file);
  }
  cpu = get_micros(CLOCK_THREAD_CPUTIME_ID) - cpu;
  wall = get_micros(CLOCK_MONOTONIC) - wall;
  printf("%-28s %7zu bytes: %6.1f us CPU (%.2f ns/byte), %7.1f us wall\n", name, bytes, cpu / count,
         cpu * 1000 / count / bytes, wall / count);
  close(file);
}

int main(int argument_count, char **arguments) {
  path = arguments[1];
  buffer = aligned_alloc(BUFFER_BYTES, BUFFER_BYTES);
  madvise(buffer, BUFFER_BYTES, MADV_HUGEPAGE);
  memset(buffer, 7, BUFFER_BYTES);
  measure("append, cached, sync each", O_WRONLY, 1 << 20, 256, 1, 0);
  measure("read, cached", O_RDONLY, 1 << 18, 1024, 0, 0);
  measure("random read, cached", O_RDONLY, 4096, 5000, 0, 1);
  measure("overwrite, cached, sync", O_WRONLY, 1 << 16, 2000, 1, 0);
  unlink(path);
  measure("append, direct", O_WRONLY | O_DIRECT, 1 << 20, 256, 64, 0);
  measure("overwrite, direct, sync", O_WRONLY | O_DIRECT, 1 << 16, 2000, 1, 0);
  measure("overwrite, direct, O_DSYNC", O_WRONLY | O_DIRECT | O_DSYNC, 1 << 16, 2000, 0, 0);
  measure("overwrite, direct, O_DSYNC", O_WRONLY | O_DIRECT | O_DSYNC, 1 << 14, 2000, 0, 0);
  measure("read, direct", O_RDONLY | O_DIRECT, 1 << 18, 1024, 0, 0);
  measure("random read, direct", O_RDONLY | O_DIRECT, 4096, 3000, 0, 1);
  measure("random read, cold cache", O_RDONLY, 4096, 3000, 0, 1);
  measure("read, cold cache", O_RDONLY, 1 << 18, 1024, 0, 0);
  return unlink(path);
}
