// Measures the latency of dependent random loads by working set size, and the cost of touching a fresh page.
// Build and run: cc -O2 memory_latency.c -o memory_latency && ./memory_latency
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { LINE_WORDS = 8, LOAD_COUNT = 2000000, HUGE_PAGE_BYTES = 1 << 21 };

static double get_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e9 + now.tv_nsec;
}

int main(void) {
  for (long kib = 256; kib <= 1 << 20; kib *= 4) {
    long line_count = kib * 16;
    long *words = aligned_alloc(HUGE_PAGE_BYTES, kib * 1024 + HUGE_PAGE_BYTES);
    madvise(words, kib * 1024, MADV_HUGEPAGE);
    double start = get_nanos();
    for (long line = 0; line < line_count; line++) words[line * LINE_WORDS] = line;
    double touch_nanos = get_nanos() - start;
    // Sattolo's shuffle makes one cycle through all lines.
    for (long line = line_count - 1; line > 0; line--) {
      long other = random() % line, next = words[line * LINE_WORDS];
      words[line * LINE_WORDS] = words[other * LINE_WORDS];
      words[other * LINE_WORDS] = next;
    }
    long line = 0;
    for (long count = 0; count < LOAD_COUNT / 2; count++) line = words[line * LINE_WORDS];
    start = get_nanos();
    for (long count = 0; count < LOAD_COUNT; count++) line = words[line * LINE_WORDS];
    printf("%8ld KiB: %4.0f ns per load, %4.1f us per fresh 4 KiB page (last line %ld)\n", kib,
           (get_nanos() - start) / LOAD_COUNT, touch_nanos / 1e3 / (kib / 4), line);
    free(words);
  }
}
