// Usage: raise_signals fault|overflow|abort|reraise|handle|ignore|suspend|attach|filter|traceme
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

static void *write_to_null(void *address) {
  *(volatile int *)address = 1;
  return NULL;
}

static void raise_again(int number) {
  signal(number, SIG_DFL);
  raise(number);
}

static void exit_normally(int number) {
  (void)number;
  _exit(write(STDOUT_FILENO, "handled\n", 8) < 0);
}

// The child's exit sends an ignored SIGCHLD into a wait that a signal would end with EINTR.
static void wait_beside_child(void) {
  if (fork() == 0) {
    usleep(100000);
    _exit(0);
  }
  struct epoll_event event;
  puts(epoll_wait(epoll_create1(0), &event, 1, 500) == 0 ? "timed out" : "interrupted");
}

static void suspend_child(void) {
  pid_t child = fork();
  if (child == 0) {
    raise(SIGSTOP);
    _exit(0);
  }
  int status;
  waitpid(child, &status, WUNTRACED);
  usleep(100000);
  int stayed_stopped = WIFSTOPPED(status) && waitpid(child, &status, WNOHANG) == 0;
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  puts(stayed_stopped && WIFEXITED(status) ? "continued" : "not stopped");
}

static void attach_to_child(void) {
  pid_t child = fork();
  if (child == 0) {
    pause();
  }
  puts(ptrace(PTRACE_SEIZE, child, 0, 0) == 0 ? "attached" : "refused");
  kill(child, SIGKILL);
  waitpid(child, NULL, 0);
}

// The worker injects no filter into a process that has one of its own.
static void attach_under_own_filter(void) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow}) != 0) {
    exit(1);
  }
  fclose(fopen("ready", "w"));
  while (access("watched", F_OK) != 0) {
    usleep(10000);
  }
  attach_to_child();
}

static int recurse(int depth) {
  volatile char buffer[1000] = {0};
  return depth < 0 ? 0 : recurse(depth + 1) + buffer[depth % 1000];
}

int main(int count, char **arguments) {
  const char *mode = count > 1 ? arguments[1] : "";
  if (strcmp(mode, "abort") == 0) {
    abort();
  } else if (strcmp(mode, "overflow") == 0) {
    return recurse(0);
  } else if (strcmp(mode, "traceme") == 0) {
    return ptrace(PTRACE_TRACEME, 0, NULL, NULL) != 0;
  } else if (strcmp(mode, "ignore") == 0) {
    wait_beside_child();
  } else if (strcmp(mode, "suspend") == 0) {
    suspend_child();
  } else if (strcmp(mode, "attach") == 0) {
    attach_to_child();
  } else if (strcmp(mode, "filter") == 0) {
    attach_under_own_filter();
  } else {
    if (strcmp(mode, "fault") != 0) {
      signal(SIGSEGV, strcmp(mode, "handle") == 0 ? exit_normally : raise_again);
    }
    pthread_t thread;
    pthread_create(&thread, NULL, write_to_null, NULL);
    pthread_join(thread, NULL);
  }
}
