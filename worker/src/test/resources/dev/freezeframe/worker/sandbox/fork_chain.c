// Each process forks and exits, so the only live process changes its PID as fast as possible.
#include <fcntl.h>
#include <unistd.h>

int main(void) {
  int descriptor = open("heartbeat", O_WRONLY | O_CREAT | O_APPEND, 0644);
  // The bound limits the PIDs that a stop which is outrun would use up.
  for (int index = 0; index < 20000; index++) {
    if (fork() != 0) _exit(0);
    if (write(descriptor, ".", 1) != 1) return 1;
  }
  while (write(descriptor, ".", 1) == 1) usleep(1000);
}
