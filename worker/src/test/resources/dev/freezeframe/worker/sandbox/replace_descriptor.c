/* Blocks a thread in a call on a pipe, and then closes its descriptor or replaces it. The
 * arguments are "read" or "write", and "close", "replace" (by a file), "redirect" (to another pipe)
 * or "reopen" (close, and reuse for a pipe). It exits once the file end exists.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char buffer[1 << 20];
static int is_read, descriptor;
static volatile int thread_id;

static void *transfer_bytes(void *unused) {
  thread_id = gettid();
  syscall(is_read ? SYS_read : SYS_write, descriptor, buffer, sizeof buffer);
  return unused;
}

static int is_blocked(void) {
  char path[64];
  int number = -1;
  sprintf(path, "/proc/self/task/%d/syscall", thread_id);
  FILE *file = fopen(path, "r");
  if (file == NULL) return 0;
  int matches = fscanf(file, "%d", &number) == 1 && number == (is_read ? SYS_read : SYS_write);
  fclose(file);
  return matches;
}

int main(int argument_count, char **arguments) {
  int ends[2], file = open("file", O_RDWR | O_CREAT, 0644);
  if (argument_count != 3 || pipe(ends) != 0) return 2;
  is_read = strcmp(arguments[1], "read") == 0;
  descriptor = dup(ends[is_read ? 0 : 1]);
  int heartbeat = open("heartbeat", O_WRONLY | O_CREAT, 0644);
  pthread_create(&(pthread_t){0}, NULL, transfer_bytes, NULL);
  while (!is_blocked()) usleep(1000);
  if (strcmp(arguments[2], "close") == 0) {
    close(descriptor);
  } else if (strcmp(arguments[2], "redirect") == 0) {
    if (pipe(ends) != 0) return 2;
    dup2(ends[is_read ? 0 : 1], descriptor);
  } else if (strcmp(arguments[2], "reopen") == 0) {
    if (pipe(ends) != 0) return 2;
    close(descriptor);
    if (dup(ends[is_read ? 0 : 1]) != descriptor) return 2;
  } else {
    dup2(file, descriptor);
  }
  if (write(heartbeat, ".", 1) != 1) return 2;
  while (access("end", F_OK) != 0) usleep(1000);
  return 0;
}
