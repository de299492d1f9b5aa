/* The program that every task of the fault workloads runs. TaskSpec.java and FileLayout.java
 * describe its environment, Activity.java its record file and Stamp.java its messages and output.
 */
#include "support.h"

#include <fcntl.h>
#include <glob.h>
#include <inttypes.h>
#include <limits.h>
#include <stdbool.h>
#include <sys/random.h>
#include <sys/stat.h>

#include "protocol.h"

enum {
  /* Divides the page size, so that SIGKILL never leaves half a line. */
  LINE_BYTES = 128,
  NAME_BYTES = 32,
  MAX_PEER_COUNT = 128,
  MAX_INPUT_COUNT = 2048,
  MAX_GAP_TICKS = 3,
  MESSAGE_BYTES = 100,
  BURST_MESSAGE_BYTES = 1000,
  BURST_MESSAGE_COUNT = 60000,
};

struct stamp {
  char task[NAME_BYTES];
  uint32_t attempt;
  uint32_t nonce;
};

/* One line of the record, which is rewritten in place while consecutive numbers extend it. */
struct activity {
  const char *kind;
  struct stamp peer;
  int64_t first_number, last_number, first_ms, last_ms;
  int line_number; /* From 1, or 0 before the first write. */
};

static struct stamp self, inputs[MAX_INPUT_COUNT];
static const char *copy_prefix;
static struct activity heartbeats = {.kind = "HEARTBEAT", .peer.task = "-"};
static struct activity receivers[MAX_PEER_COUNT], senders[MAX_PEER_COUNT];
static int input_count, receiver_count, sender_count, line_count;
static int record_directory, record_file, connection;
static int64_t tick_ms, batch_size;
static bool is_cooperative, is_released, is_end_of_stream;

static char *get_variable(const char *name) {
  char *value = getenv(name);
  REQUIRE(value, "%s is not set", name);
  return value;
}

static void open_record(void) {
  char path[PATH_MAX];
  const char *run = get_variable("FREEZEFRAME_RUN");
  record_directory = open(get_variable("RECORD_DIRECTORY"), O_RDONLY | O_DIRECTORY);
  REQUIRE(record_directory >= 0, "RECORD_DIRECTORY has not been prepared on this machine");
  REQUIRE(mkdirat(record_directory, run, 0777) == 0 || errno == EEXIST, "cannot create %s", run);
  snprintf(path, sizeof path, "%s/%s.%u.%u", run, self.task, self.attempt, self.nonce);
  record_file = openat(record_directory, path, O_WRONLY | O_CREAT | O_EXCL, 0666);
  REQUIRE(record_file >= 0, "cannot create %s", path);
}

/* A gap in the heartbeats ends every line, so that the counters at each freeze stay on record. */
static void record_activity(struct activity *activity, int64_t number, int64_t now_ms) {
  if (activity->line_number == 0 || activity->line_number < heartbeats.line_number ||
      number != activity->last_number + 1) {
    activity->line_number = ++line_count;
    activity->first_number = number;
    activity->first_ms = now_ms;
  }
  activity->last_number = number;
  activity->last_ms = now_ms;
  char line[LINE_BYTES];
  int length =
      snprintf(line, sizeof line, "%s %s.%u.%u %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64,
               activity->kind, activity->peer.task, activity->peer.attempt, activity->peer.nonce,
               activity->first_number, number, activity->first_ms, now_ms);
  REQUIRE(length < LINE_BYTES, "a record line has %d bytes", length);
  memset(line + length, ' ', LINE_BYTES - length);
  line[LINE_BYTES - 1] = '\n';
  off_t offset = (off_t)(activity->line_number - 1) * LINE_BYTES;
  REQUIRE(pwrite(record_file, line, LINE_BYTES, offset) == LINE_BYTES, "cannot write the record");
}

static int64_t record_heartbeat(void) {
  int64_t now_ms = read_witness_clock_ms(CLOCK_MONOTONIC);
  if (now_ms - heartbeats.last_ms > MAX_GAP_TICKS * tick_ms) heartbeats.line_number = 0;
  record_activity(&heartbeats, heartbeats.last_number + 1, now_ms);
  return now_ms;
}

static void record_once(const char *kind, struct stamp peer) {
  record_activity(&(struct activity){.kind = kind, .peer = peer}, 1, record_heartbeat());
}

/* A stop can precede the first heartbeat, by seconds on a saturated machine. */
static void record_process_start(void) {
  enum { START_TIME_FIELD = 22 };
  FILE *file = fopen("/proc/self/stat", "r");
  REQUIRE(file, "cannot open /proc/self/stat");
  char field[NAME_BYTES];
  for (int number = 1; number <= START_TIME_FIELD; number++) {
    REQUIRE(fscanf(file, "%31s", field) == 1, "/proc/self/stat has no field %d", number);
  }
  fclose(file);
  int64_t boot_time_ms = atoll(field) * 1000 / sysconf(_SC_CLK_TCK);
  /* In this order, a delay between the two readings can only make the start seem later. */
  int64_t age_ms = read_clock_ms(CLOCK_BOOTTIME) - boot_time_ms;
  record_activity(&(struct activity){.kind = "PROCESS_START", .peer.task = "-"}, 1,
                  read_clock_ms(CLOCK_MONOTONIC) - age_ms);
}

static uint8_t generate_byte(uint64_t *state) {
  *state = *state * UINT64_C(6364136223846793005) + 1;
  return *state >> 56;
}

/* Returns whether `path` is an intact output of `producer`, and sets `stamp` to its origin. */
static bool read_artifact(const char *path, const char *producer, struct stamp *stamp) {
  *stamp = (struct stamp){.task = "-"};
  FILE *file = fopen(path, "r");
  /* Exiting would hide a missing input behind the extra retry of an attempt that was frozen. */
  if (!file) return false;
  long size_bytes = 0;
  bool is_intact = fscanf(file, "%31[a-z0-9-].%u.%u %ld", stamp->task, &stamp->attempt,
                          &stamp->nonce, &size_bytes) == 4 &&
                   getc(file) == '\n' && strcmp(stamp->task, producer) == 0;
  for (uint64_t state = stamp->nonce; is_intact && size_bytes > 0; size_bytes--) {
    is_intact = getc(file) == generate_byte(&state);
  }
  is_intact &= getc(file) == EOF;
  fclose(file);
  return is_intact;
}

/* Each attempt's copy has a path of its own, so a later attempt does not hide a superseded one. */
static bool is_only_copy(const struct stamp *expected) {
  char pattern[PATH_MAX];
  snprintf(pattern, sizeof pattern, "%s%s.*", copy_prefix, expected->task);
  glob_t copies;
  struct stamp actual;
  bool is_expected = glob(pattern, 0, NULL, &copies) == 0 && copies.gl_pathc == 1 &&
                     read_artifact(copies.gl_pathv[0], expected->task, &actual) &&
                     memcmp(&actual, expected, sizeof actual) == 0;
  globfree(&copies);
  return is_expected;
}

static bool read_input(const char *producer, struct stamp *stamp) {
  char path[PATH_MAX];
  bool is_source = strstr(producer, "source-file") == producer;
  snprintf(path, sizeof path, "%s%s", get_variable(is_source ? "SOURCE_PREFIX" : "OUTPUT_PREFIX"),
           producer);
  return read_artifact(path, producer, stamp) &&
         (is_source || !*copy_prefix || is_only_copy(stamp));
}

static void record_input(const char *producer) {
  REQUIRE(input_count < MAX_INPUT_COUNT, "more than %d PRODUCERS", MAX_INPUT_COUNT);
  struct stamp *stamp = &inputs[input_count++];
  bool is_intact = read_input(producer, stamp);
  record_once(is_intact ? "INPUT" : "CORRUPT_INPUT", *stamp);
  if (!is_intact) input_count--;
}

/* A worker may share files between attempts, but no input may change while an attempt is live. */
static void verify_inputs_unchanged(void) {
  for (int index = 0; index < input_count; index++) {
    struct stamp stamp;
    if (!read_input(inputs[index].task, &stamp) ||
        memcmp(&stamp, &inputs[index], sizeof stamp) != 0) {
      record_once("CORRUPT_INPUT", stamp);
    }
  }
}

static void write_artifact(const char *path, long size_bytes) {
  FILE *file = fopen(path, "w");
  REQUIRE(file, "cannot create %s", path);
  fprintf(file, "%s.%u.%u %ld\n", self.task, self.attempt, self.nonce, size_bytes);
  for (uint64_t state = self.nonce; size_bytes > 0; size_bytes--) putc(generate_byte(&state), file);
  REQUIRE(!ferror(file) && fclose(file) == 0, "cannot write %s", path);
}

static void write_outputs(long size_bytes) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s%s", get_variable("OUTPUT_PREFIX"), self.task);
  write_artifact(path, size_bytes);
  if (!*copy_prefix) return;
  REQUIRE(mkdir(copy_prefix, 0777) == 0 || errno == EEXIST, "cannot create %s", copy_prefix);
  snprintf(path, sizeof path, "%s%s.%u.%u", copy_prefix, self.task, self.attempt, self.nonce);
  write_artifact(path, size_bytes);
}

/* The messages of such a task are the same in each attempt, and have attempt and nonce 0. */
static bool is_repeatable(const char *task) { return strstr(task, "repeatable") == task; }

/* Records before the call, so that the record covers every message that may have been sent. */
static void send_messages(struct activity *receiver, int message_count, int size_bytes) {
  int64_t now_ms = record_heartbeat();
  struct stamp origin = is_repeatable(self.task) ? (struct stamp){0} : self;
  begin_request(FRAME_SEND);
  put_string(receiver->peer.task);
  put_integer(message_count, 4);
  while (message_count-- > 0) {
    char text[MESSAGE_BYTES], payload[BURST_MESSAGE_BYTES + 1];
    record_activity(receiver, receiver->last_number + 1, now_ms);
    snprintf(text, sizeof text, "%s.%u.%u %" PRId64 " %s", self.task, origin.attempt, origin.nonce,
             receiver->last_number, receiver->peer.task);
    snprintf(payload, sizeof payload, "%-*s", size_bytes, text);
    put_string(payload);
  }
  write_request(connection);
  read_reply(connection);
}

static struct activity *find_sender(const struct stamp *stamp) {
  for (int index = 0; index < sender_count; index++) {
    if (memcmp(&senders[index].peer, stamp, sizeof *stamp) == 0) return &senders[index];
  }
  REQUIRE(sender_count < MAX_PEER_COUNT, "more than %d sender attempts", MAX_PEER_COUNT);
  senders[sender_count] = (struct activity){.kind = "RECEIVED", .peer = *stamp};
  return &senders[sender_count++];
}

static void take_message(int64_t now_ms) {
  char sender[NAME_BYTES], receiver[NAME_BYTES], payload[MESSAGE_BYTES];
  take_string(sender, sizeof sender);
  uint32_t sender_attempt = take_integer(4);
  int64_t sequence = take_integer(8), stamped_sequence;
  take_string(payload, sizeof payload);
  struct stamp stamp = {.task = "-"};
  if (sscanf(payload, "%31[a-z0-9-].%u.%u %" SCNd64 " %31s", stamp.task, &stamp.attempt,
             &stamp.nonce, &stamped_sequence, receiver) != 5 ||
      strcmp(stamp.task, sender) != 0 ||
      stamp.attempt != (is_repeatable(sender) ? 0 : sender_attempt) ||
      stamped_sequence != sequence || strcmp(receiver, self.task) != 0) {
    record_once("CORRUPT_MESSAGE", stamp);
    return;
  }
  stamp.attempt = sender_attempt;
  record_activity(find_sender(&stamp), sequence, now_ms);
  is_released |= strstr(sender, "release") == sender;
}

static bool receive_messages(int64_t timeout_ms) {
  begin_request(FRAME_RECEIVE);
  put_integer(batch_size, 4);
  put_integer(timeout_ms * 1000, 8);
  write_request(connection);
  enum frame_type type = read_reply(connection);
  int64_t now_ms = record_heartbeat();
  is_end_of_stream = type == FRAME_END_OF_STREAM;
  if (type != FRAME_MESSAGES) return false;
  for (int count = take_integer(4); count > 0; count--) take_message(now_ms);
  return true;
}

static void call_worker(enum frame_type type, const char *argument) {
  begin_request(type);
  put_string(argument);
  write_request(connection);
  read_reply(connection);
}

/* A preemptive task sleeps outside any call, so only a real stop interrupts its heartbeats. */
static void receive_for_one_tick(void) {
  if (!is_cooperative || is_end_of_stream) usleep(tick_ms * 1000);
  if (is_cooperative && is_end_of_stream) call_worker(FRAME_SAFEPOINT, "tick");
  int64_t deadline_ms = record_heartbeat() + tick_ms;
  while (!is_end_of_stream && heartbeats.last_ms < deadline_ms) {
    if (!receive_messages(is_cooperative ? deadline_ms - heartbeats.last_ms : 0)) break;
  }
}

static void send_to_all(int message_count, int size_bytes) {
  for (int index = 0; index < receiver_count; index++) {
    send_messages(&receivers[index], message_count, size_bytes);
  }
}

/* The one task of the machine that succeeds in deleting the file `prepare-burst` sends the burst
 * once the file `burst` exists. It makes no receive until then, which a partition would block. */
static void send_burst_if_requested(void) {
  if (receiver_count == 0 || unlinkat(record_directory, "prepare-burst", 0) != 0) return;
  while (unlinkat(record_directory, "burst", 0) != 0) {
    usleep(tick_ms * 1000);
    send_to_all(1, MESSAGE_BYTES);
  }
  for (int count = 0; count < BURST_MESSAGE_COUNT; count += batch_size) {
    send_to_all(batch_size, BURST_MESSAGE_BYTES);
  }
}

static void add_receiver(const char *name) {
  REQUIRE(receiver_count < MAX_PEER_COUNT, "more than %d RECEIVERS", MAX_PEER_COUNT);
  receivers[receiver_count].kind = "SENT";
  snprintf(receivers[receiver_count++].peer.task, NAME_BYTES, "%s", name);
}

static void visit_words(char *words, void (*visit)(const char *)) {
  for (char *word = strtok(words, " "); word; word = strtok(NULL, " ")) visit(word);
}

int main(void) {
  /* The ID of a Bazel action ends with a slash and its name. */
  const char *task_id = get_variable("FREEZEFRAME_TASK"), *slash = strrchr(task_id, '/');
  snprintf(self.task, sizeof self.task, "%s", slash ? slash + 1 : task_id);
  self.attempt = atoi(get_variable("FREEZEFRAME_ATTEMPT"));
  REQUIRE(getrandom(&self.nonce, sizeof self.nonce, 0) == sizeof self.nonce, "getrandom failed");
  tick_ms = atol(get_variable("TICK_MS"));
  batch_size = atol(get_variable("BATCH_SIZE"));
  is_cooperative = strcmp(get_variable("COOPERATIVE"), "true") == 0;
  copy_prefix = get_variable("COPY_PREFIX");
  open_record();
  record_heartbeat();
  record_process_start();
  visit_words(get_variable("PRODUCERS"), record_input);
  visit_words(get_variable("RECEIVERS"), add_receiver);
  connection = connect_to_worker(is_cooperative ? MODE_COOPERATIVE : MODE_PREEMPTIVE);

  for (long count = atol(get_variable("TICK_COUNT")); count > 0 && !is_released; count--) {
    send_to_all(1, MESSAGE_BYTES);
    send_burst_if_requested();
    receive_for_one_tick();
    /* While the machine has the file `slow`, a tick makes no progress. */
    if (faccessat(record_directory, "slow", F_OK, 0) == 0) count++;
  }
  for (int index = 0; index < receiver_count; index++) {
    call_worker(FRAME_CLOSE_CHANNEL, receivers[index].peer.task);
  }
  while (!is_end_of_stream) receive_messages(tick_ms);

  verify_inputs_unchanged();
  write_outputs(atol(get_variable("OUTPUT_BYTES")));
  REQUIRE(fprintf(stderr, "%s.%u.%u", self.task, self.attempt, self.nonce) > 0,
          "cannot write the log");
  record_once("END", (struct stamp){.task = "-"});
  return 0;
}
