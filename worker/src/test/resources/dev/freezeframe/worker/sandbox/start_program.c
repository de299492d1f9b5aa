/* Runs the command in its arguments: in its own process with an alarm, or else in a child. */
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **arguments) {
  if (count < 2) return 2;
#ifdef WITH_ALARM
  alarm(600);
#else
  if (fork() != 0) return wait(NULL) < 0;
#endif
  return execvp(arguments[1], arguments + 1);
}
