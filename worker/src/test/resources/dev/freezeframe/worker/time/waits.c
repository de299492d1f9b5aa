/* "waits work" ends after the thaw, "waits timeout NAME" does that with a timeout, and
 * "waits accuracy NAME" measures a wait.
 */
#include "cases.h"

#include <linux/futex.h>
#include <mqueue.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/sem.h>
#include <sys/socket.h>

enum { WAIT_SECONDS = 4 };

static void exit_on_alarm(int number) { _exit(number == SIGALRM ? TIMED_OUT : 1); }

static int start_worker(void) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (fork() == 0) {
    wait_for_thaw();
    _exit(write(sockets[1], "", 1) != 1);
  }
  return sockets[0];
}

static int run_timeout_case(const char *name) {
  struct itimerspec setting = {.it_value = {.tv_sec = TIMEOUT_SECONDS}};
  struct timeval timeout = {.tv_sec = TIMEOUT_SECONDS};
  int worker = start_worker(), ready_count = -1;
  char byte;
  signal(SIGALRM, exit_on_alarm);
  if (IS("alarm")) {
    alarm(TIMEOUT_SECONDS);
    return read(worker, &byte, 1) != 1;
  } else if (IS("posix_timer")) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, NULL, &timer);
    timer_settime(timer, 0, &setting, NULL);
    return read(worker, &byte, 1) != 1;
  } else if (IS("receive_timeout")) {
    setsockopt(worker, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    return recv(worker, &byte, 1, 0) == 1 ? 0 : errno == EAGAIN ? TIMED_OUT : 1;
  } else if (IS("timerfd")) {
    struct pollfd entries[] = {{worker, POLLIN, 0},
                               {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN, 0}};
    timerfd_settime(entries[1].fd, 0, &setting, NULL);
    return poll(entries, 2, -1) < 0 ? 1 : entries[1].revents ? TIMED_OUT : 0;
  } else if (IS("poll")) {
    ready_count = poll(&(struct pollfd){worker, POLLIN, 0}, 1, TIMEOUT_SECONDS * 1000);
  } else if (IS("select")) {
    fd_set descriptors = {0};
    FD_SET(worker, &descriptors);
    ready_count = select(worker + 1, &descriptors, NULL, NULL, &timeout);
  } else if (IS("epoll")) {
    struct epoll_event event = {.events = EPOLLIN};
    int epoll = epoll_create1(0);
    epoll_ctl(epoll, EPOLL_CTL_ADD, worker, &event);
    ready_count = epoll_wait(epoll, &event, 1, TIMEOUT_SECONDS * 1000);
  }
  return ready_count < 0 ? 1 : ready_count == 0 ? TIMED_OUT : 0;
}

/* Returns whether one call has ended with the result of its timeout. */
static int wait_once(const char *name, int seconds) {
  struct timespec duration = {.tv_sec = seconds};
  struct timespec wall = get_deadline(CLOCK_REALTIME, seconds);
  struct timespec monotonic = get_deadline(CLOCK_MONOTONIC, seconds);
  uint64_t value = 0;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  if (IS("usleep")) return usleep(seconds * 1000000) == 0;
  if (IS("sleep")) return sleep(seconds) == 0;
  if (IS("poll")) return poll(NULL, 0, seconds * 1000) == 0;
  if (IS("ppoll")) return ppoll(NULL, 0, &duration, &signals) == 0;
  if (IS("epoll")) {
    return epoll_pwait(epoll_create1(0), &(struct epoll_event){0}, 1, seconds * 1000, &signals) ==
           0;
  }
  if (IS("futex")) {
    return syscall(SYS_futex, &value, FUTEX_WAIT_PRIVATE, 0, &duration) < 0 && errno == ETIMEDOUT;
  }
  if (IS("sigtimedwait")) return sigtimedwait(&signals, NULL, &duration) < 0 && errno == EAGAIN;
  if (IS("absolute_sleep")) {
    return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &monotonic, NULL) == 0;
  }
  if (IS("semtimedop")) {
    int id = semget(IPC_PRIVATE, 1, 0600);
    int expired = semtimedop(id, &(struct sembuf){0, -1, 0}, 1, &duration) < 0 && errno == EAGAIN;
    return semctl(id, 0, IPC_RMID) == 0 && expired;
  }
  if (IS("condition")) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    pthread_mutex_lock(&mutex);
    int expired = pthread_cond_timedwait(&condition, &mutex, &wall) == ETIMEDOUT;
    return pthread_mutex_unlock(&mutex) == 0 && expired;
  }
  if (IS("absolute_timerfd")) {
    int timer = timerfd_create(CLOCK_REALTIME, 0);
    timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = wall}, NULL);
    return read(timer, &value, sizeof value) == sizeof value;
  }
  if (IS("absolute_posix_timer")) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, NULL, &timer);
    timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = monotonic}, NULL);
    return sigwaitinfo(&signals, NULL) == SIGALRM;
  }
  if (IS("message_queue")) {
    char path[64];
    snprintf(path, sizeof path, "/freezeframe-test-%d", getpid());
    mqd_t queue =
        mq_open(path, O_CREAT | O_RDWR, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8});
    mq_unlink(path);
    return mq_timedreceive(queue, (char *)&value, 8, NULL, &wall) < 0 && errno == ETIMEDOUT;
  }
  return 0;
}

/* The first wait spans a stop, and the second starts after it. A wait that restarted from its
 * beginning would end 2 s late.
 */
static int run_accuracy_case(const char *name) {
  request_stop();
  for (int seconds = WAIT_SECONDS; seconds > 0; seconds -= WAIT_SECONDS - 1) {
    double start = read_seconds(CLOCK_MONOTONIC);
    int expired = wait_once(name, seconds);
    double elapsed = read_seconds(CLOCK_MONOTONIC) - start;
    EXPECT(expired && elapsed >= seconds - 0.0001 && elapsed < seconds + 1.5,
           "expired=%d errno=%d elapsed=%.4f, expected %d s", expired, errno, elapsed, seconds);
    printf("%.4f ", elapsed);
  }
  return 0;
}

int main(int argument_count, char **arguments) {
  const char *name = arguments[1];
  if (argument_count == 2 && IS("work")) {
    wait_for_thaw();
    return puts("done") < 0;
  }
  if (argument_count != 3) return 1;
  return IS("timeout") ? run_timeout_case(arguments[2]) : run_accuracy_case(arguments[2]);
}
