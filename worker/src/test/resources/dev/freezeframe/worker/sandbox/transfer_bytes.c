/* Makes the system call that its argument names, and exits with 1 unless it transfers every byte.
 *
 * A blocking call has a peer, which transfers a part of the bytes for each file gate-N and appends
 * to the file heartbeat. The other calls are repeated, with a heartbeat each, until gate-3 exists.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <pty.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STEP_COUNT = 4, STEP_BYTES = 1 << 20, BYTE_COUNT = STEP_COUNT * STEP_BYTES };

static char expected[BYTE_COUNT], actual[BYTE_COUNT];
static const char *mode;
static int ends[2];

static int is_mode(const char *name) { return strcmp(mode, name) == 0; }

static void check_count(long count, long expected_count) {
  if (count == expected_count) return;
  printf("%s returned %ld instead of %ld\n", mode, count, expected_count);
  exit(1);
}

static void write_heartbeat(void) {
  int descriptor = open("heartbeat", O_WRONLY | O_CREAT | O_APPEND, 0644);
  check_count(write(descriptor, ".", 1), 1);
  close(descriptor);
}

static int is_gate_open(int number) {
  char name[32];
  sprintf(name, "gate-%d", number);
  return access(name, F_OK) == 0;
}

static void run_peer(int is_sender) {
  close(ends[is_sender ? 0 : 1]);
  for (long step = 0, offset = 0, count; step < STEP_COUNT; step++) {
    while (step > 0 && !is_gate_open(step)) usleep(1000);
    for (; offset < (step + 1) * STEP_BYTES; offset += count) {
      long rest = (step + 1) * STEP_BYTES - offset;
      count = is_sender ? write(ends[1], expected + offset, rest)
                        : read(ends[0], actual + offset, rest);
      if (count <= 0) exit(1);
    }
    write_heartbeat();
  }
  exit(!is_sender && memcmp(actual, expected, BYTE_COUNT) != 0);
}

static void *transfer_to_peer(void *unused) {
  struct iovec vector[] = {{expected, 5},
                           {NULL, 0},
                           {expected + 5, 2 * STEP_BYTES},
                           {expected + 5 + 2 * STEP_BYTES, 2 * STEP_BYTES - 5}};
  long count;
  if (is_mode("writev")) {
    count = writev(ends[1], vector, 4);
  } else if (is_mode("send")) {
    count = send(ends[1], expected, BYTE_COUNT, 0);
  } else if (is_mode("send_to_closing_peer")) {
    /* The call returns the count that it has sent, and raises no SIGPIPE. */
    exit(write(ends[1], expected, BYTE_COUNT) <= 0);
  } else if (is_mode("sendmsg")) {
    count = sendmsg(ends[1], &(struct msghdr){.msg_iov = vector, .msg_iovlen = 4}, 0);
  } else if (is_mode("sendfile_socket")) {
    int source = memfd_create("source", 0);
    check_count(write(source, expected, BYTE_COUNT), BYTE_COUNT);
    count = sendfile(ends[1], source, &(off_t){0}, BYTE_COUNT);
  } else if (is_mode("recv_waitall")) {
    count = recv(ends[0], actual, BYTE_COUNT, MSG_WAITALL);
    if (memcmp(actual, expected, BYTE_COUNT) != 0) count = -count;
  } else if (is_mode("recvmsg_waitall")) {
    struct iovec target = {actual, BYTE_COUNT};
    count = recvmsg(ends[0], &(struct msghdr){.msg_iov = &target, .msg_iovlen = 1}, MSG_WAITALL);
  } else {
    count = write(ends[1], expected, BYTE_COUNT);
  }
  check_count(count, BYTE_COUNT);
  return unused;
}

static int repeat_call(void) {
  int source = memfd_create("source", 0), target = memfd_create("target", 0);
  int zero = open("/dev/zero", O_RDONLY), random = open("/dev/urandom", O_RDONLY);
  check_count(write(source, expected, BYTE_COUNT), BYTE_COUNT);
  while (!is_gate_open(STEP_COUNT - 1)) {
    lseek(source, 0, SEEK_SET);
    lseek(target, 0, SEEK_SET);
    check_count(is_mode("read_zero")      ? read(zero, actual, BYTE_COUNT)
                : is_mode("read_urandom") ? read(random, actual, BYTE_COUNT)
                : is_mode("getrandom")    ? getrandom(actual, BYTE_COUNT, 0)
                : is_mode("sendfile") ? sendfile(target, source, NULL, BYTE_COUNT)
                                      : copy_file_range(source, NULL, target, NULL, BYTE_COUNT, 0),
                BYTE_COUNT);
    write_heartbeat();
  }
  return 0;
}

static void ignore_signal(int signal) { (void)signal; }

static void *wait_for_ever(void *unused) {
  pause();
  return unused;
}

int main(int argument_count, char **arguments) {
  mode = arguments[argument_count - 1];
  for (int index = 0; index < BYTE_COUNT; index++) expected[index] = 'A' + index % 53;
  if (strcmp(arguments[1], "repeat") == 0) return repeat_call();

  if (is_mode("write_terminal")) {
    openpty(&ends[0], &ends[1], NULL, NULL, NULL);
  } else if (is_mode("write_fifo")) {
    mkfifo("fifo", 0600);
    ends[0] = open("fifo", O_RDWR);
    ends[1] = open("fifo", O_WRONLY);
  } else if (strncmp(mode, "write", 5) == 0) {
    check_count(pipe(ends), 0);
  } else {
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  }
  int peer_sends = strncmp(mode, "recv", 4) == 0;
  if (is_mode("write_beside_childless_thread")) {
    pthread_create(&(pthread_t){0}, NULL, wait_for_ever, NULL);
    check_count(write(1, expected, BYTE_COUNT), BYTE_COUNT);
    return 0;
  }
  if (fork() == 0) run_peer(peer_sends);
  close(ends[peer_sends ? 1 : 0]);
  signal(SIGUSR1, ignore_signal);
  if (is_mode("write_beside_thread")) pthread_create(&(pthread_t){0}, NULL, wait_for_ever, NULL);
  if (is_mode("write_thread")) {
    pthread_t thread;
    pthread_create(&thread, NULL, transfer_to_peer, NULL);
    pthread_join(thread, NULL);
  } else {
    transfer_to_peer(NULL);
  }
  int status;
  return wait(&status) < 0 || status != 0;
}
