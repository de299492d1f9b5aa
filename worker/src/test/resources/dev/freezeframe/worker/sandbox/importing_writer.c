/* Imports ptrace, which it never calls without arguments, and writes more than a pipe holds. */
#include <sys/ptrace.h>
#include <unistd.h>

static char buffer[1 << 20];

int main(int argument_count, char **arguments) {
  if (argument_count > 1) return ptrace(PTRACE_TRACEME, 0, arguments, 0) != 0;
  return write(1, buffer, sizeof buffer) != sizeof buffer;
}
