/* The main thread blocks in a read. Another thread replaces its descriptor, and ends without a page
 * fault, because the main thread has already touched its stack and its code.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char stack[1 << 16] __attribute__((aligned(16))), wait_channel[64];
static int first_pipe[2], second_pipe[2], heartbeat, wait_channel_file;

static int is_main_thread_blocked(void) {
  syscall(SYS_pread64, wait_channel_file, wait_channel, sizeof wait_channel - 1, 0);
  return strstr(wait_channel, "pipe_read") != NULL;
}

static int replace_descriptor(void *unused) {
  while (!is_main_thread_blocked()) syscall(SYS_sched_yield);
  syscall(SYS_dup3, second_pipe[0], first_pipe[0], 0);
  syscall(SYS_write, second_pipe[1], ".", 1);
  syscall(SYS_write, heartbeat, ".", 1);
  return unused != NULL;
}

int main(void) {
  char byte;
  if (pipe(first_pipe) != 0 || pipe(second_pipe) != 0) return 2;
  heartbeat = open("heartbeat", O_WRONLY | O_CREAT, 0644);
  wait_channel_file = open("/proc/self/wchan", O_RDONLY);
  memset(stack, 1, sizeof stack);
  if (is_main_thread_blocked()) return 2;
  clone(replace_descriptor, stack + sizeof stack,
        CLONE_VM | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, NULL);
  return read(first_pipe[0], &byte, 1) != 1;
}
