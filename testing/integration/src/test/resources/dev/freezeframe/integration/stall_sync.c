/* A library for LD_PRELOAD. While the file $STALL_SYNC_FILE exists, fsync and fdatasync block for
 * the files whose path contains $STALL_SYNC_PATH.
 */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  const char *stall_file = getenv("STALL_SYNC_FILE");
  const char *stalled_path = getenv("STALL_SYNC_PATH");
  char link[64];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/thread-self/fd/%d", descriptor);
  if (stall_file && stalled_path && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, stalled_path)) {
    while (access(stall_file, F_OK) == 0) usleep(100000);
  }
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
