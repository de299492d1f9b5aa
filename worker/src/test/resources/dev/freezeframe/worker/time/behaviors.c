/* Checks what a stop must leave unchanged. Usage: behaviors NAME [ARGUMENT] */
#include "cases.h"

#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/rseq.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <sys/wait.h>

/* The stops of a test are longer in total. */
static const double MAX_STEP_SECONDS = 4;

static volatile sig_atomic_t signal_count, finished;

static void count_signal(int number) { signal_count += number > 0; }

static void install_handler(int number) {
  sigaction(number, &(struct sigaction){.sa_handler = count_signal}, NULL);
}

static double read_source(int source) {
  static const clockid_t clocks[] = {CLOCK_REALTIME,
                                     CLOCK_MONOTONIC,
                                     CLOCK_MONOTONIC_RAW,
                                     CLOCK_REALTIME_COARSE,
                                     CLOCK_MONOTONIC_COARSE,
                                     CLOCK_BOOTTIME,
                                     CLOCK_TAI};
  struct timespec exact;
  struct timeval value;
  struct sysinfo information;
  switch (source) {
    case 7:
      return gettimeofday(&value, NULL), value.tv_sec + value.tv_usec / 1e6;
    case 8:
      return time(NULL);
    case 9:
      return syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &exact), exact.tv_sec;
    case 10:
      return syscall(SYS_gettimeofday, &value, NULL), value.tv_sec;
    case 11:
      return syscall(SYS_time, NULL);
    case 12:
      return times(&(struct tms){0}) / 100.0;
    case 13:
      return sysinfo(&information), information.uptime;
    default:
      return read_seconds(clocks[source]);
  }
}

static void *check_continuity(void *source_count) {
  double previous[16] = {0};
  do {
    for (int source = 0; source < *(int *)source_count; source++) {
      double now = read_source(source), step = previous[source] ? now - previous[source] : 0;
      EXPECT(step >= 0 && step < MAX_STEP_SECONDS, "source %d stepped by %f s", source, step);
      previous[source] = now;
    }
    if (*(int *)source_count > 9) usleep(20000);
  } while (finished == 0 || finished++ == 1);
  return NULL;
}

static void mark_finished(void *unused) { finished = unused == NULL; }

static void *wait_on_semaphore(void *unused) {
  sem_t semaphore;
  struct timespec deadline = get_deadline(CLOCK_REALTIME, 600);
  sem_init(&semaphore, 0, 0);
  pthread_cleanup_push(mark_finished, NULL);
  sem_timedwait(&semaphore, &deadline);
  pthread_cleanup_pop(0);
  return unused;
}

static void *execute_clock_check(void *start) {
  execl("/proc/self/exe", "behaviors", "check_elapsed", start, NULL);
  exit(1);
}

/* Both timers have the same period, and the POSIX timer's signal stays pending during the stop. */
static void check_periodic_timers(long period_nanos) {
  struct itimerspec setting = {{0, period_nanos}, {0, period_nanos}};
  int descriptor = timerfd_create(CLOCK_MONOTONIC, 0);
  double start = read_seconds(CLOCK_MONOTONIC);
  timerfd_settime(descriptor, 0, &setting, NULL);
  double armed = read_seconds(CLOCK_MONOTONIC);
  timer_t timer;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  timer_create(CLOCK_MONOTONIC, NULL, &timer);
  timer_settime(timer, 0, &(struct itimerspec){{600, 0}, {0, 1}}, NULL);
  wait_for_thaw();
  uint64_t tick_count;
  double min_count = (read_seconds(CLOCK_MONOTONIC) - armed) * 1e9 / period_nanos - 2;
  EXPECT(read(descriptor, &tick_count, 8) == 8, "read: %m");
  double max_count = (read_seconds(CLOCK_MONOTONIC) - start) * 1e9 / period_nanos;
  EXPECT(tick_count >= min_count && tick_count <= max_count, "%lu ticks, expected %.1f to %.1f",
         tick_count, min_count, max_count);
  EXPECT(sigtimedwait(&signals, NULL, &(struct timespec){0}) == SIGALRM, "the signal is lost");
}

static void check_interval_timer(void) {
  struct timespec deadline = get_deadline(CLOCK_MONOTONIC, 4);
  install_handler(SIGALRM);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 900000}, {0, 900000}}, NULL);
  request_stop();
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == EINTR) continue;
  EXPECT(signal_count == 4, "signal_count=%d, expected 4", signal_count);
}

static void check_file_times(void) {
  struct stat old, current;
  struct statx extended;
  int descriptor = creat("file", 0644);
  fstat(descriptor, &old);
  wait_for_thaw();
  stat("file", &current);
  EXPECT(memcmp(&old.st_mtim, &current.st_mtim, sizeof old.st_mtim) == 0, "an old time changed");
  double before = read_seconds(CLOCK_REALTIME_COARSE);
  futimens(descriptor, NULL);
  statx(AT_FDCWD, "file", 0, STATX_MTIME, &extended);
  double stamp = extended.stx_mtime.tv_sec + extended.stx_mtime.tv_nsec / 1e9;
  EXPECT(stamp >= before && stamp <= read_seconds(CLOCK_REALTIME), "%f s off", stamp - before);
  struct timespec times[] = {{.tv_nsec = UTIME_OMIT}, get_deadline(CLOCK_REALTIME, 0)};
  futimens(descriptor, times);
  syscall(SYS_fstat, descriptor, &current);
  EXPECT(memcmp(&times[1], &current.st_mtim, sizeof *times) == 0, "utimensat is not translated");
  struct timeval values[] = {{times[1].tv_sec + 10, 0}, {times[1].tv_sec + 10, 0}};
  syscall(SYS_utimes, "file", values);
  syscall(SYS_lstat, "file", &current);
  EXPECT(current.st_mtime == values[1].tv_sec, "utimes is not translated");
}

/* The kernel rejects each of these arguments by itself, with another error. */
static void check_refusal_to_set_clock(void) {
  wait_for_thaw();
  EXPECT(syscall(SYS_clock_settime, CLOCK_REALTIME, &(struct timespec){-1, -1}) && errno == EPERM,
         "clock_settime: %m");
  EXPECT(syscall(SYS_settimeofday, &(struct timeval){-1, -1}, NULL) && errno == EPERM,
         "settimeofday: %m");
  EXPECT(syscall(SYS_adjtimex, NULL) && errno == EPERM, "adjtimex: %m");
  EXPECT(syscall(SYS_clock_adjtime, CLOCK_REALTIME, NULL) && errno == EPERM, "clock_adjtime: %m");
}

static void install_filter(int flags) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  EXPECT(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){1, &allow}) >= 0,
         "seccomp: %m");
}

static long rseq_counter;

/* The loop keeps the thread in the critical section for nearly all of its time. */
static int try_increment(void) {
  struct rseq *area = (void *)((char *)__builtin_thread_pointer() + __rseq_offset);
  __asm__ goto(
      ".pushsection __rseq_cs, \"aw\"; .balign 32; 3: .long 0, 0; .quad 1f, 2f - 1f, 4f\n"
      ".popsection; lea 3b(%%rip), %%rax; mov %%rax, %0\n"
      "1: mov %1, %%rax; mov $2000, %%ecx; 5: dec %%ecx; jnz 5b; inc %%rax; mov %%rax, %1; 2:\n"
      ".pushsection __rseq_failure, \"ax\"; .long 0x53053053; 4: jmp %l[aborted]; .popsection"
      :
      : "m"(area->rseq_cs), "m"(rseq_counter)
      : "rax", "rcx", "memory", "cc"
      : aborted);
  return 1;
aborted:
  return 0;
}

static void *count_commits(void *count) {
  while (!finished) *(long *)count += try_increment();
  return NULL;
}

static void check_restartable_sequences(void) {
  cpu_set_t cpus = {0};
  CPU_SET(sched_getcpu(), &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
  pthread_t threads[2];
  long counts[2] = {0};
  for (int index = 0; index < 2; index++)
    pthread_create(&threads[index], NULL, count_commits, &counts[index]);
  wait_for_thaw();
  finished = 1;
  for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
  EXPECT(counts[0] + counts[1] == rseq_counter, "%ld commits gave a count of %ld",
         counts[0] + counts[1], rseq_counter);
}

static void add_value(union sigval value) { signal_count += value.sival_int; }

/* All timers of SIGEV_THREAD have the same signal. */
static void start_thread_timer(int value, struct timespec period) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_value.sival_int = value};
  event.sigev_notify_function = add_value;
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL);
}

int main(int argument_count, char **arguments) {
  const char *name = arguments[1], *argument = arguments[argument_count - 1];
  pthread_t thread;
  int status;
  if (IS("invisible_stop")) {
    install_handler(SIGCHLD);
    install_handler(SIGCONT);
    if (fork() == 0) wait_for_thaw(), _exit(signal_count);
    EXPECT(waitpid(-1, &status, WUNTRACED | WCONTINUED) > 0 && status == 0 && signal_count == 1,
           "status=%x signal_count=%d", status, signal_count);
  } else if (IS("stopped_child")) {
    pid_t child = fork();
    if (child == 0) raise(SIGSTOP), _exit(0);
    waitpid(child, &status, WUNTRACED);
    wait_for_thaw();
    EXPECT(waitpid(child, &status, WNOHANG | WUNTRACED | WCONTINUED) == 0, "status=%x", status);
    kill(child, SIGCONT);
    EXPECT(waitpid(child, &status, 0) == child && status == 0, "status=%x", status);
  } else if (IS("vfork_parent")) {
    alarm(60);
    if (vfork() == 0) wait_for_thaw(), _exit(0);
    unsigned remaining_seconds = alarm(0);
    EXPECT(remaining_seconds > 60 - TIMEOUT_SECONDS, "the alarm has %u s", remaining_seconds);
    check_file_times();
  } else if (IS("periodic_timers")) {
    check_periodic_timers(atol(argument));
  } else if (IS("interval_timer")) {
    check_interval_timer();
  } else if (IS("file_times")) {
    check_file_times();
  } else if (IS("cancellation")) {
    pthread_create(&thread, NULL, wait_on_semaphore, NULL);
    wait_for_thaw();
    usleep(100000);
    pthread_cancel(thread);
    pthread_join(thread, NULL);
    EXPECT(finished, "the cleanup handler did not run");
  } else if (IS("thread_exec")) {
    char start[32];
    snprintf(start, sizeof start, "%f", read_seconds(CLOCK_MONOTONIC));
    wait_for_thaw();
    pthread_create(&thread, NULL, execute_clock_check, start);
    pause();
  } else if (IS("check_elapsed")) {
    double elapsed = read_seconds(CLOCK_MONOTONIC) - atof(argument);
    EXPECT(elapsed > 0 && elapsed < TIMEOUT_SECONDS, "elapsed=%f", elapsed);
  } else if (IS("leak")) {
    /* LeakSanitizer attaches to a thread that is in a translated wait. */
    pthread_create(&thread, NULL, wait_on_semaphore, NULL);
    for (int index = 0; index < 100; index++) *(volatile char *)malloc(64) = 0;
    wait_for_thaw();
  } else if (IS("continuity")) {
    int source_count = atoi(argument);
    pthread_create(&thread, NULL, check_continuity, &source_count);
    wait_for_thaw();
    finished = 1;
    pthread_join(thread, NULL);
  } else if (IS("rseq")) {
    check_restartable_sequences();
  } else if (IS("shared_timer_signal")) {
    start_thread_timer(0, (struct timespec){0, 50000000});
    start_thread_timer(1, (struct timespec){600, 0});
    wait_for_thaw();
    EXPECT(signal_count == 0, "the timer of 600 s expired %d times", signal_count);
  } else if (IS("disarmed_timerfd")) {
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_interval = {1, 0}}, NULL);
    wait_for_thaw();
    EXPECT(read(timer, &(uint64_t){0}, sizeof(uint64_t)) < 0, "the timer has expired");
  } else if (IS("sleep_remainder")) {
    struct timespec remainder;
    install_handler(SIGALRM);
    alarm(3);
    request_stop();
    EXPECT(nanosleep(&(struct timespec){60, 0}, &remainder) < 0, "the sleep was not interrupted");
    EXPECT(remainder.tv_sec == 56 || remainder.tv_sec == 57, "remainder=%ld s", remainder.tv_sec);
    wait_for_thaw();
  } else if (IS("set_clock")) {
    check_refusal_to_set_clock();
  } else if (IS("io_uring")) {
    EXPECT(syscall(SYS_io_uring_setup, 4, &(struct io_uring_params){0}) >= 0, "io_uring: %m");
    wait_for_thaw();
  } else if (IS("own_filter") || IS("own_listener")) {
    install_filter(IS("own_filter") ? 0 : SECCOMP_FILTER_FLAG_NEW_LISTENER);
    wait_for_thaw();
  } else if (IS("signal_storm")) {
    /* A handler without SA_RESTART must not fail a trapped call that cannot block. */
    int failure_count = 0;
    wait_for_thaw();
    install_handler(SIGALRM);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    for (int index = 0; index < 5000; index++) failure_count += stat(".", &(struct stat){0}) < 0;
    EXPECT(failure_count == 0, "%d of 5000 calls failed", failure_count);
  } else {
    return 1;
  }
  return 0;
}
