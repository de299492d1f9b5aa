/* Measures the least time in which the kernel stops sleeping processes, without a worker.
 *
 *   cc -O2 -pthread benchmarks/bare-stop.c -o bare-stop && ./bare-stop WORKER_COUNT TASK_COUNT
 *
 * Each of WORKER_COUNT processes has TASK_COUNT children at idle priority, and all stop theirs at
 * the same moment. The figures end with the last confirmation.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { STOP_COUNT = 21, INTERVAL_US = 100000, MAX_WORKER_COUNT = 256, MAX_TASK_COUNT = 4096 };

struct method {
  const char *name;
  bool uses_ptrace, reads_procfs, has_thread_per_task;
};

static const struct method METHODS[] = {
    {"signals", false, false, false},
    {"ptrace", true, false, false},
    {"ptrace_procfs", true, true, false},
    {"ptrace_threads", true, false, true},
    {"ptrace_procfs_threads", true, true, true},
};

static struct {
  pthread_barrier_t barrier;
  double start_ms[MAX_WORKER_COUNT][STOP_COUNT], end_ms[MAX_WORKER_COUNT][STOP_COUNT];
} *shared;

static struct task {
  pid_t pid;
  sem_t request;
} tasks[MAX_TASK_COUNT];

static struct method method;
static int worker_count, task_count;
static _Atomic int pending_count;
static sem_t completion;

static double read_clock_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void read_task_file(pid_t pid, const char *name) {
  if (!method.reads_procfs) return;
  char text[4096];
  snprintf(text, sizeof text, "/proc/%d/task/%d/%s", pid, pid, name);
  int file = open(text, O_RDONLY);
  if (read(file, text, sizeof text) < 0) err(1, "cannot read %s of PID %d", name, pid);
  close(file);
}

/* The files are those that a worker needs for a thread in a timed wait. */
static void request_stop(pid_t pid) {
  const char *names[] = {"children", "syscall", "sched", "stat"};
  for (int index = 0; index < 4; index++) read_task_file(pid, names[index]);
  if (method.uses_ptrace ? ptrace(PTRACE_SEIZE, pid, 0, 0) || ptrace(PTRACE_INTERRUPT, pid, 0, 0)
                         : kill(pid, SIGSTOP)) {
    err(1, "cannot stop PID %d", pid);
  }
}

static void confirm_stop(pid_t pid) {
  siginfo_t information;
  if (waitid(P_PID, pid, &information, WSTOPPED | WNOWAIT)) err(1, "cannot wait for PID %d", pid);
  read_task_file(pid, "children");
}

static void thaw_task(pid_t pid) {
  if (method.uses_ptrace ? ptrace(PTRACE_DETACH, pid, 0, 0) : kill(pid, SIGCONT)) {
    err(1, "cannot thaw PID %d", pid);
  }
}

static void *run_tracer(void *argument) {
  struct task *task = argument;
  for (bool stops = true;; stops = !stops) {
    sem_wait(&task->request);
    if (stops) {
      request_stop(task->pid);
      confirm_stop(task->pid);
    } else {
      thaw_task(task->pid);
    }
    if (--pending_count == 0) sem_post(&completion);
  }
  return NULL;
}

static void change_tasks(bool stops) {
  if (method.has_thread_per_task) {
    pending_count = task_count;
    for (int index = 0; index < task_count; index++) sem_post(&tasks[index].request);
    sem_wait(&completion);
    return;
  }
  for (int index = 0; index < task_count; index++) {
    (stops ? request_stop : thaw_task)(tasks[index].pid);
  }
  for (int index = 0; stops && index < task_count; index++) confirm_stop(tasks[index].pid);
}

static void run_worker(int worker_index) {
  for (int index = 0; index < task_count; index++) {
    tasks[index].pid = fork();
    if (tasks[index].pid < 0) err(1, "fork");
    if (tasks[index].pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
      while (true) poll(NULL, 0, 100);
    }
  }
  setpriority(PRIO_PROCESS, 0, -15);
  for (int index = 0; method.has_thread_per_task && index < task_count; index++) {
    pthread_t thread;
    sem_init(&tasks[index].request, 0, 0);
    pthread_create(&thread, NULL, run_tracer, &tasks[index]);
  }
  for (int index = 0; index < STOP_COUNT; index++) {
    usleep(INTERVAL_US);
    pthread_barrier_wait(&shared->barrier);
    shared->start_ms[worker_index][index] = read_clock_ms();
    change_tasks(true);
    shared->end_ms[worker_index][index] = read_clock_ms();
    pthread_barrier_wait(&shared->barrier);
    change_tasks(false);
  }
  for (int index = 0; index < task_count; index++) kill(tasks[index].pid, SIGKILL);
  while (wait(NULL) > 0) continue;
  _exit(0);
}

static int compare_doubles(const void *first, const void *second) {
  return (*(double *)first > *(double *)second) - (*(double *)first < *(double *)second);
}

static void print_durations(void) {
  double durations_ms[STOP_COUNT];
  for (int stop = 0; stop < STOP_COUNT; stop++) {
    double start_ms = shared->start_ms[0][stop], end_ms = 0;
    for (int worker = 0; worker < worker_count; worker++) {
      if (shared->start_ms[worker][stop] < start_ms) start_ms = shared->start_ms[worker][stop];
      if (shared->end_ms[worker][stop] > end_ms) end_ms = shared->end_ms[worker][stop];
    }
    durations_ms[stop] = end_ms - start_ms;
  }
  qsort(durations_ms, STOP_COUNT, sizeof(double), compare_doubles);
  printf("%s_ms p50 %.1f max %.1f\n", method.name, durations_ms[STOP_COUNT / 2],
         durations_ms[STOP_COUNT - 1]);
}

int main(int argument_count, char **arguments) {
  worker_count = argument_count == 3 ? atoi(arguments[1]) : 0;
  task_count = argument_count == 3 ? atoi(arguments[2]) : 0;
  if (worker_count < 1 || worker_count > MAX_WORKER_COUNT || task_count < 1 ||
      task_count > MAX_TASK_COUNT) {
    errx(2, "expected WORKER_COUNT in [1, %d] and TASK_COUNT in [1, %d]", MAX_WORKER_COUNT,
         MAX_TASK_COUNT);
  }
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared->barrier, &attributes, worker_count);
  sem_init(&completion, 0, 0);
  for (size_t index = 0; index < sizeof METHODS / sizeof *METHODS; index++) {
    method = METHODS[index];
    for (int worker = 0; worker < worker_count; worker++) {
      if (fork() == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        run_worker(worker);
      }
    }
    for (int status; wait(&status) > 0;) {
      if (status != 0) errx(1, "a worker has failed with wait status %d", status);
    }
    print_durations();
  }
}
