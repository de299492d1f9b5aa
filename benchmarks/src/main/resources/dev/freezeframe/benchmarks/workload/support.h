/* Failure handling, clocks and complete reads and writes. */
#include <errno.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define REQUIRE(condition, ...)                                 \
  do {                                                          \
    if (!(condition)) {                                         \
      int saved_errno = errno;                                  \
      fprintf(stderr, __VA_ARGS__);                             \
      fprintf(stderr, " (errno: %s)\n", strerror(saved_errno)); \
      exit(1);                                                  \
    }                                                           \
  } while (0)

static int64_t read_clock_ms(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * INT64_C(1000) + time.tv_nsec / 1000000;
}

/* Returns less than `size` only at the end of the stream. */
static size_t read_fully(int descriptor, void *buffer, size_t size) {
  size_t offset = 0;
  while (offset < size) {
    ssize_t count = read(descriptor, (char *)buffer + offset, size - offset);
    REQUIRE(count >= 0, "read failed");
    if (count == 0) break;
    offset += count;
  }
  return offset;
}

static void write_fully(int descriptor, const void *buffer, size_t size) {
  for (size_t offset = 0; offset < size;) {
    ssize_t count = write(descriptor, (const char *)buffer + offset, size - offset);
    REQUIRE(count > 0, "write failed");
    offset += count;
  }
}
