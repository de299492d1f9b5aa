/* Waits for ten minutes or more in the way that its argument names. */
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ptrace.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { TIMEOUT_SECONDS = 600 };

static void start_child(int is_traced) {
  if (fork() != 0) return;
  if (is_traced) ptrace(PTRACE_TRACEME, 0, NULL, NULL);
  for (;;) pause();
}

int main(int argument_count, char **arguments) {
  static char buffer[1 << 20];
  const char *mode = arguments[argument_count - 1];
  int pipe_ends[2], sockets[2];
  if (pipe(pipe_ends) != 0 || socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) != 0) return 1;

  if (strcmp(mode, "poll") == 0) {
    poll(&(struct pollfd){.fd = pipe_ends[0], .events = POLLIN}, 1, TIMEOUT_SECONDS * 1000);
  } else if (strcmp(mode, "epoll") == 0) {
    epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, TIMEOUT_SECONDS * 1000);
  } else if (strcmp(mode, "untimed_epoll") == 0) {
    return epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1) < 0;
  } else if (strcmp(mode, "receive_timeout") == 0) {
    struct timeval timeout = {.tv_sec = TIMEOUT_SECONDS};
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    return read(sockets[0], buffer, 1) < 0;
  } else if (strcmp(mode, "large_write") == 0) {
    return write(pipe_ends[1], buffer, sizeof buffer) < 0;
  } else if (strcmp(mode, "low_water_mark") == 0) {
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVLOWAT, &(int){2}, sizeof(int));
    return write(sockets[1], buffer, 1) < 0 || read(sockets[0], buffer, 2) < 0;
  } else if (strcmp(mode, "sigwait") == 0) {
    sigset_t signals;
    sigfillset(&signals);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    sigwait(&signals, &(int){0});
  } else if (strcmp(mode, "trace") == 0) {
    start_child(1);
    wait(NULL);
  } else if (strcmp(mode, "wait_untraced") == 0) {
    start_child(0);
    waitpid(-1, NULL, WUNTRACED);
  } else if (strcmp(mode, "wait_continued") == 0) {
    start_child(0);
    waitpid(-1, NULL, WCONTINUED);
  } else if (strcmp(mode, "signalfd") == 0) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGCHLD);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    signalfd(-1, &signals, 0);
    start_child(0);
  }
  if (strcmp(mode, "alarm") == 0) alarm(TIMEOUT_SECONDS);
  if (strcmp(mode, "posix_timer") == 0) timer_create(CLOCK_MONOTONIC, NULL, &(timer_t){0});
  sleep(TIMEOUT_SECONDS);
  return 0;
}
