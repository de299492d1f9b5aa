// Repeats the operation that argv[1] names until the file "end" exists, and fails at an unexpected
// result. Every thread keeps incrementing the counter in the file "counter".
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition) \
  ((condition) ? (void)0 : (printf("line %d: errno %d\n", __LINE__, errno), exit(1)))

static atomic_long *counter;
static char *program;

static int has_ended(void) {
  ++*counter;
  return access("end", F_OK) == 0;
}

static void *count_briefly(void *result) {
  for (int index = 0; index < 20; index++) {
    ++*counter;
    usleep(50);
  }
  return result;
}

static void *count_forever(void *unused) {
  for (;;) count_briefly(unused);
  return unused;
}

static pthread_t start_thread(void *(*function)(void *)) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, function, NULL) == 0);
  return thread;
}

static void expect_exit(pid_t pid, int code) {
  int status;
  CHECK(waitpid(pid, &status, WUNTRACED) > 0 && status == W_EXITCODE(code, 0));
}

static void *execute_child(void *unused) {
  (void)unused;
  execl(program, program, "child", NULL);
  abort();
}

static void run_vfork(void) {
  pid_t pid = vfork();
  if (pid == 0) execute_child(NULL);
  expect_exit(pid, 7);
}

static void *fork_child(void *unused) {
  if (fork() == 0) _exit(count_briefly(NULL) == NULL ? 7 : 1);
  return unused;
}

static void run_fork_in_exiting_thread(void) {
  pthread_join(start_thread(fork_child), NULL);
  expect_exit(-1, 7);
}

static void run_exec_in_thread(void) {
  static int iteration;
  iteration++;
  pid_t pid = fork();
  if (pid == 0) {
    for (int index = 0; index < 3; index++) start_thread(count_forever);
    start_thread(execute_child);
    if (iteration % 2) pthread_exit(NULL);
    count_forever(NULL);
  }
  expect_exit(pid, 7);
}

static void run_exec_during_stat(void) {
  pid_t pid = fork();
  if (pid == 0) {
    start_thread(count_forever);
    start_thread(execute_child);
    for (;;) CHECK(stat(".", &(struct stat){0}) == 0);
  }
  expect_exit(pid, 7);
}

static void *exit_process(void *unused) {
  (void)unused;
  _exit(7);
}

static void run_exit_in_thread(void) {
  pid_t pid = fork();
  if (pid == 0) {
    for (int index = 0; index < 3; index++) start_thread(count_forever);
    start_thread(exit_process);
    count_forever(NULL);
  }
  expect_exit(pid, 7);
}

static volatile sig_atomic_t signal_count;

static void count_signal(int number) { signal_count += number == SIGRTMIN; }

static void run_signals(void) {
  signal(SIGRTMIN, count_signal);
  signal_count = 0;
  pid_t pid = fork();
  if (pid == 0) {
    for (int index = 0; index < 100; index++) CHECK(kill(getppid(), SIGRTMIN) == 0);
    _exit(7);
  }
  expect_exit(pid, 7);
  CHECK(signal_count == 100);
}

static void run_job_control(void) {
  pid_t pid = fork();
  if (pid == 0) {
    start_thread(count_forever);
    count_forever(NULL);
  }
  int status;
  for (int index = 0; index < 10; index++) {
    kill(pid, SIGSTOP);
    CHECK(waitpid(pid, &status, WUNTRACED | WCONTINUED) == pid && status == W_STOPCODE(SIGSTOP));
    count_briefly(NULL);
    CHECK(waitpid(pid, &status, WUNTRACED | WCONTINUED | WNOHANG) == 0);
    kill(pid, SIGCONT);
    CHECK(waitpid(pid, &status, WUNTRACED | WCONTINUED) == pid && WIFCONTINUED(status));
  }
  kill(pid, SIGTERM);
  CHECK(waitpid(pid, &status, 0) == pid && status == SIGTERM);
}

static void run_child(void) {
  count_briefly(NULL);
  _exit(7);
}

#define OPERATION(name) {#name, run_##name}

static const struct {
  const char *name;
  void (*run)(void);
} OPERATIONS[] = {
    OPERATION(child),
    OPERATION(vfork),
    OPERATION(fork_in_exiting_thread),
    OPERATION(exec_in_thread),
    OPERATION(exit_in_thread),
    OPERATION(signals),
    OPERATION(job_control),
    OPERATION(exec_during_stat),
};

int main(int argc, char **argv) {
  CHECK(argc == 2);
  program = argv[0];
  counter = mmap(NULL, sizeof *counter, PROT_WRITE, MAP_SHARED, open("counter", O_RDWR), 0);
  for (size_t index = 0; index < sizeof OPERATIONS / sizeof *OPERATIONS; index++) {
    if (strcmp(OPERATIONS[index].name, argv[1]) == 0) {
      do OPERATIONS[index].run();
      while (!has_ended());
      return 0;
    }
  }
  return 2;
}
