/* wait_for_input MECHANISM SECONDS: prints a line once its timeout is about to run, and succeeds if
 * standard input ends within SECONDS.
 */
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

static int wait_with_alarm(int seconds) {
  alarm(seconds);
  return getchar() == EOF;
}

static int wait_with_poll(int seconds) {
  return poll(&(struct pollfd){.fd = STDIN_FILENO, .events = POLLIN}, 1, seconds * 1000) == 1;
}

static int wait_with_select(int seconds) {
  fd_set readable;
  FD_ZERO(&readable);
  FD_SET(STDIN_FILENO, &readable);
  return select(STDIN_FILENO + 1, &readable, NULL, NULL, &(struct timeval){.tv_sec = seconds}) == 1;
}

static int wait_with_socket_timeout(int seconds) {
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) != 0) return 0;
  if (fork() == 0) _exit(getchar() != EOF);
  close(sockets[1]);
  struct timeval timeout = {.tv_sec = seconds};
  setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  return read(sockets[0], &(char){0}, 1) == 0;
}

static int wait_with_timerfd(int seconds) {
  int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = seconds}, NULL);
  struct pollfd sources[] = {{.fd = STDIN_FILENO, .events = POLLIN},
                             {.fd = timer, .events = POLLIN}};
  return poll(sources, 2, -1) > 0 && sources[1].revents == 0;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  const char *mechanism = arguments[1];
  int seconds = atoi(arguments[2]);
  puts("ready");
  fflush(stdout);
  if (strcmp(mechanism, "alarm") == 0) return !wait_with_alarm(seconds);
  if (strcmp(mechanism, "poll") == 0) return !wait_with_poll(seconds);
  if (strcmp(mechanism, "select") == 0) return !wait_with_select(seconds);
  if (strcmp(mechanism, "socket") == 0) return !wait_with_socket_timeout(seconds);
  if (strcmp(mechanism, "timerfd") == 0) return !wait_with_timerfd(seconds);
  return 2;
}
