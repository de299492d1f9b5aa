/* Compares the results of call sites that the worker patches with those of syscall(), which it
 * cannot patch, for files from before, between and after two stops.
 */
#include "cases.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <ucontext.h>

/* Functions of the form "mov r10, rcx; mov eax, NUMBER; syscall; ret", near the vDSO. */
enum { SITE_BYTES = 16, JUMP_POSITION = 3, JUMP_OPCODE = 0xe9 };
static const int NUMBERS[] = {SYS_stat, SYS_newfstatat, SYS_statx};
static unsigned char *sites;
static int file_count;

static void create_sites(void) {
  sites = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int index = 0; index < 3; index++) {
    unsigned char code[] = {0x49, 0x89, 0xca, 0xb8, 0, 0, 0, 0, 0x0f, 0x05, 0xc3};
    memcpy(code + JUMP_POSITION + 1, &NUMBERS[index], sizeof(int));
    memcpy(sites + index * SITE_BYTES, code, sizeof code);
  }
  mprotect(sites, 4096, PROT_READ | PROT_EXEC);
}

static void compare_results(const char *name) {
  long buffers[2][32];
  for (int index = 0; index < 3; index++) {
    long results[2];
    memset(buffers, 0, sizeof buffers);
    for (int side = 0; side < 2; side++) {
      long path = (long)name, buffer = (long)buffers[side];
      long all_arguments[][5] = {
          {path, buffer}, {AT_FDCWD, path, buffer}, {AT_FDCWD, path, 0, STATX_ALL, buffer}};
      long *values = all_arguments[index];
      long (*call_site)(long, long, long, long, long) = (void *)(sites + index * SITE_BYTES);
      results[side] =
          side ? syscall(NUMBERS[index], values[0], values[1], values[2], values[3], values[4])
               : call_site(values[0], values[1], values[2], values[3], values[4]);
    }
    EXPECT(results[0] == (results[1] < 0 ? -errno : 0), "%s: result=%ld", name, results[0]);
    EXPECT(memcmp(buffers[0], buffers[1], sizeof buffers[0]) == 0, "%s differs in call %d", name,
           NUMBERS[index]);
    EXPECT(sites[index * SITE_BYTES + JUMP_POSITION] == JUMP_OPCODE, "call %d is not patched",
           NUMBERS[index]);
  }
}

static const char *get_name(int index) {
  static char name[16];
  snprintf(name, sizeof name, "file%d", index);
  return name;
}

/* The atime and the mtime lie in the past, the present, the future and the far future. */
static void create_files(void) {
  static const long LEADS[] = {-1000, 0, 4, 1000, 1000000000};
  for (int index = 0; index < 25; index++) {
    int file = creat(get_name(file_count++), 0644);
    struct timespec times[] = {get_deadline(CLOCK_REALTIME, LEADS[index / 5]),
                               get_deadline(CLOCK_REALTIME, LEADS[index % 5])};
    EXPECT(futimens(file, times) == 0, "futimens: %m");
    close(file);
  }
}

/* Calls the first site with flags in RFLAGS, and returns the flags after it. */
static long call_with_flags(const char *name, long flags) {
  static struct stat status;
  __asm__ volatile(
      "sub $128, %%rsp; pushf; push %0; popf; call *%1; pushf; pop %0; popf; add $128, %%rsp"
      : "+b"(flags)
      : "d"(sites), "D"(name), "S"(&status)
      : "rax", "rcx", "r10", "r11", "memory");
  return flags;
}

/* Rust's inline system calls rely on that. */
static void check_flags_are_kept(const char *name) {
  const long arithmetic_flags = 0x8d5;
  for (long flags = 0; flags <= arithmetic_flags; flags += arithmetic_flags) {
    EXPECT((call_with_flags(name, flags) & arithmetic_flags) == flags, "%s changes flags", name);
  }
}

/* A handler starts with the r9 of the code that it has interrupted. */
static void compare_in_handler(int signal, siginfo_t *information, void *context) {
  (void)signal, (void)information;
  struct stat statuses[2];
  long sixth_argument = ((ucontext_t *)context)->uc_mcontext.gregs[REG_R9];
  syscall(SYS_stat, "file0", &statuses[0], 0L, 0L, 0L, 0L);
  syscall(SYS_stat, "file0", &statuses[1], 0L, 0L, 0L, sixth_argument);
  EXPECT(memcmp(&statuses[0], &statuses[1], sizeof statuses[0]) == 0, "r9=%lx bypasses the filter",
         sixth_argument);
}

/* The trap flag raises SIGTRAP after each instruction. */
static void check_handlers_are_trapped(void) {
  const long trap_flag = 0x100;
  struct sigaction action = {.sa_sigaction = compare_in_handler, .sa_flags = SA_SIGINFO};
  sigaction(SIGTRAP, &action, NULL);
  utimes("file0", NULL);
  call_with_flags("file1", trap_flag);
}

int main(void) {
  create_sites();
  for (int round = 0; round < 3; round++) {
    if (round > 0) {
      wait_for_thaw();
      unlink("end");
      create_files();
      /* The stub leaves the times within a second of a stop to the worker. */
      usleep(1100000);
    }
    create_files();
    if (round == 0) usleep(1100000);
    /* The last index names no file. */
    for (int index = 0; round > 0 && index <= file_count; index++) {
      compare_results(get_name(index));
      check_flags_are_kept(get_name(index));
    }
  }
  check_handlers_are_trapped();
  return 0;
}
