/* Prints a line, and waits for one message through the task socket protocol. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static const char CONNECT_FRAME[] = "\0\0\0\3\1\1\0";
static const char RECEIVE_FRAME[] = "\0\0\0\15\3\0\0\0\1\377\377\377\377\377\377\377\377";

static int exchange_frames(int connection, const char *request, size_t size_bytes) {
  char reply[256];
  return write(connection, request, size_bytes) > 0 && read(connection, reply, sizeof reply) > 0;
}

int main(void) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%s", getenv("FREEZEFRAME_SOCKET"));
  int connection = socket(AF_UNIX, SOCK_STREAM, 0);
  if (connect(connection, (struct sockaddr *)&address, sizeof address) != 0) return 1;
  if (!exchange_frames(connection, CONNECT_FRAME, sizeof CONNECT_FRAME - 1)) return 1;
  puts("ready");
  fflush(stdout);
  return !exchange_frames(connection, RECEIVE_FRAME, sizeof RECEIVE_FRAME - 1);
}
