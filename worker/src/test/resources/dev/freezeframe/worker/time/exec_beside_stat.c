/* Replaces itself from a secondary thread while the main thread is in stat, until "end" exists.
 * Fails if a stat fails, or if the clock runs backwards across the exec.
 */
#include "cases.h"

#include <pthread.h>
#include <sys/stat.h>

static void *execute_program(void *path) {
  char time_text[40];
  usleep(300 + getpid() % 7 * 100);
  snprintf(time_text, sizeof time_text, "%.7f", read_seconds(CLOCK_MONOTONIC));
  execv(path, (char *[]){path, time_text, NULL});
  exit(1);
}

static void *repeat_stat(void *unused) {
  for (;;) EXPECT(stat(".", &(struct stat){0}) == 0, "stat: %m");
  return unused;
}

int main(int argument_count, char **arguments) {
  pthread_t thread;
  if (argument_count > 1) {
    double step = read_seconds(CLOCK_MONOTONIC) - atof(arguments[1]);
    EXPECT(step > -1e-6, "the clock has stepped by %f s", step);
  } else {
    request_stop();
  }
  if (access("end", F_OK) == 0) return 0;
  pthread_create(&thread, NULL, repeat_stat, NULL);
  pthread_create(&thread, NULL, execute_program, arguments[0]);
  repeat_stat(NULL);
}
