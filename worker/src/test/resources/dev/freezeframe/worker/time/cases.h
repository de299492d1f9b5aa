/* Shared by the C cases. They exit with 0 for a success, with TIMED_OUT after an expired timeout,
 * and with 1 otherwise. None repeats a call that has failed with EINTR.
 */
#pragma once
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { TIMEOUT_SECONDS = 6, TIMED_OUT = 3 };

#define IS(text) (strcmp(name, text) == 0)
#define EXPECT(condition, ...) \
  do {                         \
    if (!(condition)) {        \
      printf(__VA_ARGS__);     \
      exit(1);                 \
    }                          \
  } while (0)

static inline double read_seconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static inline struct timespec get_deadline(clockid_t clock, int seconds) {
  struct timespec time;
  clock_gettime(clock, &time);
  time.tv_sec += seconds;
  return time;
}

static inline void request_stop(void) { close(creat("started", 0644)); }

/* The test creates the file "end" after the last thaw. */
static inline void wait_for_thaw(void) {
  request_stop();
  while (access("end", F_OK) != 0) usleep(50000);
}
