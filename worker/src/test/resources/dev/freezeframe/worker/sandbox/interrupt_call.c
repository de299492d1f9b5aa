/* Repeats CALL until it fails, or SIGNAL_COUNT handlers for SIGNAL have run. The expression SOURCE
 * causes those signals. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifndef SIGNAL
#define SIGNAL SIGUSR1
#define SOURCE start_timer()
#endif

#ifndef SIGNAL_COUNT
#define SIGNAL_COUNT 40
#endif

#ifndef CALL
#define CALL access(".", F_OK)
#endif

static pid_t child_pid;
static volatile sig_atomic_t signal_count;

static void handle_signal(int signal_number) {
  (void)signal_number;
  signal_count++;
}

/* Returns 0 in the parent. The child gets 1 after each further 100 microseconds. */
static int wait_in_child(void) {
  static int is_child;
  if (!is_child) is_child = (child_pid = fork()) == 0;
  if (is_child) usleep(100);
  return is_child;
}

void send_signals(pid_t pid) {
  while (wait_in_child()) kill(pid, SIGNAL);
}

void send_to_thread(pid_t pid) {
  while (wait_in_child()) tgkill(pid, pid, SIGNAL);
}

void send_urgent_data(void) {
  int ends[2];
  char byte;
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  fcntl(ends[0], F_SETOWN, getpid());
  while (wait_in_child()) {
    if (send(ends[1], "x", 1, MSG_OOB) != 1) exit(2);
    recv(ends[0], &byte, 1, MSG_OOB);
    recv(ends[0], &byte, 1, MSG_DONTWAIT);
  }
}

void start_timer(void) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGNAL};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &(struct itimerspec){{0, 200000}, {0, 200000}}, NULL);
}

void request_io_signal(void) {
  int ends[2];
  char byte;
  if (pipe(ends) != 0) exit(2);
  fcntl(ends[0], F_SETOWN, getpid());
  fcntl(ends[0], F_SETSIG, SIGNAL);
  fcntl(ends[0], F_SETFL, O_ASYNC);
  while (wait_in_child()) {
    if (write(ends[1], "x", 1) != 1 || read(ends[0], &byte, 1) != 1) exit(2);
  }
}

/* The first terminal that a session leader opens becomes its controlling terminal. */
void type_interrupts(void) {
  int master = posix_openpt(O_RDWR | O_NOCTTY | O_NONBLOCK);
  if (unlockpt(master) != 0 || open(ptsname(master), O_RDWR) < 0) exit(2);
  signal(SIGHUP, SIG_IGN);
  while (wait_in_child()) {
    if (write(master, "\003", 1) != 1) exit(2);
  }
}

static long call_clone(void) { return syscall(SYS_clone, SIGNAL, 0, 0, 0, 0); }

static long call_clone3(void) {
  struct clone_args arguments = {.exit_signal = SIGNAL};
  return syscall(SYS_clone3, &arguments, sizeof arguments);
}

/* The children exit one after another, once the last has been created. */
static void start_exiting_children(long (*create_child)(void)) {
  int ends[2];
  char byte;
  if (pipe(ends) != 0) exit(2);
  for (int index = 1; index <= 200; index++) {
    if (create_child() == 0) {
      close(STDOUT_FILENO);
      close(STDERR_FILENO);
      close(ends[1]);
      if (read(ends[0], &byte, 1) == 0) usleep(index * 20000);
      _exit(0);
    }
  }
  close(ends[1]);
}

void use_clone_exit_signal(void) { start_exiting_children(call_clone); }

void use_clone3_exit_signal(void) { start_exiting_children(call_clone3); }

void start_two_timers(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  ualarm(310, 310);
  start_timer();
}

static void raise_second_signal(int signal_number) {
  (void)signal_number;
  raise(SIGUSR2);
}

/* Another handler runs and returns within each handler for SIGNAL. */
void start_nesting_timer(void) {
  sigaction(SIGUSR2, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  sigaction(SIGNAL, &(struct sigaction){.sa_handler = raise_second_signal}, NULL);
  start_timer();
}

/* Like an inlined call whose fifth argument is 0, this clears r8d last on x86-64. */
long call_inline_access(void) {
#ifdef __x86_64__
  long result = SYS_access;
  __asm__ volatile("xor %%r8d, %%r8d; syscall"
                   : "+a"(result)
                   : "D"("."), "S"(F_OK)
                   : "r8", "rcx", "r11", "memory");
  return errno = -result;
#else
  return access(".", F_OK);
#endif
}

int main(void) {
  setsid();
  sigaction(SIGNAL, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  SOURCE;
  int error_number = 0;
  while (signal_count < SIGNAL_COUNT && error_number == 0) error_number = CALL == 0 ? 0 : errno;
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  if (child_pid > 0) kill(child_pid, SIGKILL);
  puts(error_number == 0 ? "no failure" : error_number == EINTR ? "EINTR" : "other");
  return 0;
}
