/* Executes itself again and again from a thread other than its main one, until the file end exists.
 */
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

static void *execute_self(void *arguments) {
  execv(*(char **)arguments, arguments);
  _exit(1);
}

int main(int argument_count, char **arguments) {
  (void)argument_count;
  if (access("end", F_OK) == 0) return 0;
  if (write(open("heartbeat", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), ".", 1) != 1)
    return 1;
  pthread_t thread;
  pthread_create(&thread, NULL, execute_self, arguments);
  for (;;) pause();
}
