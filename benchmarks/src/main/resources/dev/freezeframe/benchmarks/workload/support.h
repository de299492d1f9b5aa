/* Failure handling, clocks and complete reads and writes. */
#include <errno.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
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

static int64_t convert_to_ns(struct timespec time) {
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static int64_t read_clock_ns(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return convert_to_ns(time);
}

static int64_t read_clock_ms(clockid_t clock) { return read_clock_ns(clock) / 1000000; }

/* Returns the wall time with which the kernel stamps a datagram that the caller sends. */
static int64_t read_datagram_time_ns(void) {
  static int sockets[2] = {-1, -1};
  if (sockets[0] < 0) {
    REQUIRE(socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets) == 0 &&
                setsockopt(sockets[1], SOL_SOCKET, SO_TIMESTAMPNS, &(int){1}, sizeof(int)) == 0,
            "cannot create the sockets of the witness clock");
  }
  struct {
    struct cmsghdr header;
    struct timespec time;
  } control;
  struct msghdr message = {.msg_control = &control, .msg_controllen = sizeof control};
  REQUIRE(send(sockets[0], "", 0, 0) == 0 && recvmsg(sockets[1], &message, 0) == 0 &&
              message.msg_controllen == sizeof control,
          "the kernel has not stamped a datagram");
  return convert_to_ns(control.time);
}

/* Returns the machine's CLOCK_REALTIME or CLOCK_MONOTONIC. A task's own clocks can stop with it, so
 * they cannot show when it has executed. They do keep the difference between those two.
 */
static int64_t read_witness_clock_ms(clockid_t clock) {
  enum { MAX_ERROR_NS = 100000 };
  if (clock == CLOCK_REALTIME) return read_datagram_time_ns() / 1000000;
  for (;;) {
    int64_t max_difference_ns = -read_clock_ns(CLOCK_MONOTONIC);
    max_difference_ns += read_clock_ns(CLOCK_REALTIME);
    int64_t wall_ns = read_datagram_time_ns();
    int64_t min_difference_ns = read_clock_ns(CLOCK_REALTIME);
    min_difference_ns -= read_clock_ns(CLOCK_MONOTONIC);
    /* They disagree after a delay between two readings, or a step of the wall clock. */
    if (llabs(max_difference_ns - min_difference_ns) < MAX_ERROR_NS) {
      return (wall_ns - min_difference_ns) / 1000000;
    }
  }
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
