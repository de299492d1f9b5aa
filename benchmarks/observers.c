// Compares ways to observe the reads of a command. See journal/read-observation.md.
// Usage, as root on x86-64: cc -O2 observers.c -o observers && ./observers 'cc -c small.c'
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/fanotify.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ROUND_COUNT = 21 };
enum mode { NONE, SECCOMP, FANOTIFY, FANOTIFY_PERMISSION, MODE_COUNT };
static const char *const MODE_NAMES[] = {"none", "seccomp", "fanotify", "fanotify-permission"};

static enum mode mode;
static atomic_int listener = -1, event_count, handler_delay_us;

static long check_result(long result, const char *call) {
  if (result < 0) err(1, "%s", call);
  return result;
}

static double get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void record_event(void) {
  event_count++;
  if (handler_delay_us) usleep(handler_delay_us);
}

static void handle_seccomp_call(void) {
  struct seccomp_notif call = {0};
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) return;
  char path[256];
  int index = call.data.nr == SYS_openat || call.data.nr == SYS_newfstatat;
  process_vm_readv(call.pid, &(struct iovec){path, sizeof path}, 1,
                   &(struct iovec){(void *)call.data.args[index], sizeof path}, 1, 0);
  record_event();
  struct seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
}

static void handle_fanotify_events(void) {
  struct fanotify_event_metadata events[64];
  long count = check_result(read(listener, events, sizeof events), "read") / sizeof *events;
  for (int index = 0; index < count; index++) {
    char link[32], path[4096];
    sprintf(link, "/proc/self/fd/%d", events[index].fd);
    check_result(readlink(link, path, sizeof path), "readlink");
    record_event();
    struct fanotify_response reply = {events[index].fd, FAN_ALLOW};
    if (mode == FANOTIFY_PERMISSION && write(listener, &reply, sizeof reply) < 0) warn("write");
    close(events[index].fd);
  }
}

static void *run_handler(void *unused) {
  while (listener < 0) usleep(1000);
  while (poll(&(struct pollfd){listener, POLLIN, 0}, 1, -1)) {
    mode == SECCOMP ? handle_seccomp_call() : handle_fanotify_events();
  }
  return unused;
}

#define NOTIFY(number)                               \
  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1), \
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)

static void start_observer(void) {
  // In a mount namespace of its own, the mark reports no other process.
  check_result(unshare(CLONE_NEWNS), "unshare");
  pthread_t handler;
  pthread_create(&handler, NULL, run_handler, NULL);
  if (mode == SECCOMP) {
    struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                 NOTIFY(SYS_openat),
                                 NOTIFY(SYS_newfstatat),
                                 NOTIFY(SYS_readlink),
                                 NOTIFY(SYS_access),
                                 NOTIFY(SYS_execve),
                                 BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {sizeof code / sizeof *code, code};
    listener = check_result(
        syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program),
        "seccomp");
    // SECCOMP_IOCTL_NOTIF_SET_FLAGS with SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP, from Linux 6.6.
    ioctl(listener, SECCOMP_IOW(4, __u64), 1);
  } else if (mode != NONE) {
    listener = check_result(fanotify_init(FAN_CLASS_CONTENT, O_RDONLY), "fanotify_init");
    int mask = mode == FANOTIFY ? FAN_OPEN : FAN_OPEN_PERM;
    check_result(fanotify_mark(listener, FAN_MARK_ADD | FAN_MARK_MOUNT, mask, AT_FDCWD, "/"),
                 "fanotify_mark");
  }
}

static double measure_command(const char *command) {
  double start_ms = get_time_ms();
  if (system(command)) errx(1, "the command failed: %s", command);
  return get_time_ms() - start_ms;
}

// Returns the time from SIGSTOP until a process that keeps opening path has stopped.
static double measure_stop(const char *path) {
  pid_t child = check_result(fork(), "fork");
  while (child == 0) close(open(path, O_RDONLY));
  usleep(5000);
  double start_ms = get_time_ms();
  kill(child, SIGSTOP);
  waitpid(child, NULL, WUNTRACED);
  double elapsed_ms = get_time_ms() - start_ms;
  kill(child, SIGKILL);
  waitpid(child, NULL, 0);
  return elapsed_ms;
}

static int compare_times(const void *left, const void *right) {
  double difference = *(const double *)left - *(const double *)right;
  return (difference > 0) - (difference < 0);
}

static double measure_median(double (*measure_once)(const char *), const char *argument) {
  double times_ms[ROUND_COUNT];
  for (int index = 0; index < ROUND_COUNT; index++) times_ms[index] = measure_once(argument);
  qsort(times_ms, ROUND_COUNT, sizeof *times_ms, compare_times);
  return times_ms[ROUND_COUNT / 2];
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) errx(2, "usage: observers COMMAND");
  for (mode = NONE; mode < MODE_COUNT; mode++) {
    if (check_result(fork(), "fork") == 0) {
      start_observer();
      printf("%-20s command %.1f ms, ", MODE_NAMES[mode],
             measure_median(measure_command, arguments[1]));
      printf("%d events, ", event_count / ROUND_COUNT);
      printf("stop %.2f ms, ", measure_median(measure_stop, "/bin/sh"));
      handler_delay_us = 50000;
      printf("stop with a 50 ms handler %.2f ms\n", measure_median(measure_stop, "/bin/sh"));
      return 0;
    }
    int status;
    wait(&status);
    if (status) return 1;
  }
}
