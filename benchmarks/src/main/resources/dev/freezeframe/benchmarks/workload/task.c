/*
 * The program of every benchmark task. It checksums its inputs in data/, writes its output to
 * data/INDEX, runs its event loop, and leaves what it observed in reports/INDEX.
 *
 * Arguments are NAME=VALUE pairs, which TaskOption.java and ChannelKind.java describe. A task ID
 * ends with a slash and the task's index.
 */
#include <dirent.h>
#include <fcntl.h>
#include <inttypes.h>
#include <poll.h>
#include <stdbool.h>
#include <sys/param.h>
#include <sys/random.h>

#include "support.h"

#include "protocol.h"

/* The records of a report. TaskReport.java describes their fields. */
enum record_type { HEARTBEAT, SENT, RECEIVED, SAFEPOINT, SUMMARY };

enum { PAYLOAD_BYTES = 100, SCRATCH_WRITE_BYTES = 65536, SCRATCH_WRITE_COUNT = 16 };

struct channel {
  const char *receiver;
  bool periodic, echoes, forwards_stop, closed;
  uint64_t sent_count, pending_count, random_state;
};

static int64_t task_count, heartbeat_ms, cpu_ms, output_bytes, send_interval_us, initial_messages,
    receive_limit, safepoint_interval_ms, runs_until_stop, receives, burns_cpu, writes_file,
    repeats_messages;

static const struct {
  const char *name;
  int64_t *value;
} options[] = {
#define OPTION(name) {#name, &name}
    OPTION(task_count),       OPTION(heartbeat_ms),
    OPTION(cpu_ms),           OPTION(output_bytes),
    OPTION(send_interval_us), OPTION(initial_messages),
    OPTION(receive_limit),    OPTION(safepoint_interval_ms),
    OPTION(runs_until_stop),  OPTION(receives),
    OPTION(burns_cpu),        OPTION(writes_file),
    OPTION(repeats_messages),
};

static struct channel *channels;
static int channel_count;
static uint64_t *received_count_by_sender;
static uint64_t random_state;
static uint64_t block[32768];
static FILE *report;
static bool stop_received;

/* Two multiply-xorshift rounds over a counter: fast, and the output does not compress. */
static uint64_t advance_random(uint64_t *state) {
  uint64_t value = *state += UINT64_C(0x9e3779b97f4a7c15);
  value = (value ^ value >> 32) * UINT64_C(0xd6e8feb86659fd93);
  value = (value ^ value >> 32) * UINT64_C(0xd6e8feb86659fd93);
  return value ^ value >> 32;
}

static uint64_t generate_random(void) { return advance_random(&random_state); }

static int parse_task_index(const char *task) {
  const char *slash = task ? strrchr(task, '/') : NULL;
  REQUIRE(slash && atoi(slash + 1) < task_count, "a task ID has no valid index");
  return atoi(slash + 1);
}

static struct channel *find_channel(const char *receiver) {
  for (int i = 0; i < channel_count; i++) {
    if (strcmp(channels[i].receiver, receiver) == 0) return &channels[i];
  }
  return NULL;
}

static void parse_argument(char *argument) {
  const char *name = strsep(&argument, "=");
  REQUIRE(argument, "argument %s has no value", name);
  for (size_t i = 0; i < sizeof options / sizeof *options; i++) {
    if (strcmp(name, options[i].name) == 0) {
      *options[i].value = atoll(argument);
      return;
    }
  }
  struct channel *channel = find_channel(argument);
  if (!channel) channel = &channels[channel_count++];
  channel->receiver = argument;
  if (strcmp(name, "periodic") == 0)
    channel->periodic = true;
  else if (strcmp(name, "echo") == 0)
    channel->echoes = true;
  else if (strcmp(name, "stop") == 0)
    channel->forwards_stop = true;
  else
    REQUIRE(0, "unknown option %s", name);
}

/* Writes the type and the fields as unsigned LEB128 integers. */
#define WRITE_RECORD(...) \
  write_integers((uint64_t[]){__VA_ARGS__}, sizeof(uint64_t[]){__VA_ARGS__} / sizeof(uint64_t))

static void write_integers(const uint64_t *values, size_t count) {
  for (size_t i = 0; i < count; i++) {
    uint64_t value = values[i];
    for (; value >= 128; value >>= 7) putc(value | 128, report);
    putc(value, report);
  }
}

static int64_t write_heartbeat(void) {
  static int64_t previous_time_ms;
  int64_t time_ms = read_witness_clock_ms(CLOCK_REALTIME);
  WRITE_RECORD(HEARTBEAT, time_ms - previous_time_ms);
  return previous_time_ms = time_ms;
}

static int64_t next_heartbeat_ms;

static bool write_heartbeat_if_due(void) {
  int64_t overdue_ms = read_clock_ms(CLOCK_MONOTONIC) - next_heartbeat_ms;
  if (overdue_ms < 0) return false;
  /* Keeps the task's phase, so that a resume does not synchronize all tasks. */
  next_heartbeat_ms += (overdue_ms / heartbeat_ms + 1) * heartbeat_ms;
  write_heartbeat();
  return true;
}

static uint64_t update_checksum(uint64_t checksum, size_t byte_count) {
  for (size_t i = 0; i < byte_count / sizeof *block; i++) checksum = checksum * 31 + block[i];
  return checksum;
}

/* Returns the sum of the checksums of all inputs. */
static uint64_t read_inputs(void) {
  uint64_t sum = 0;
  DIR *directory = opendir("data");
  if (!directory) return 0;
  for (struct dirent *entry; (entry = readdir(directory));) {
    if (entry->d_name[0] == '.') continue;
    int input = openat(dirfd(directory), entry->d_name, O_RDONLY);
    REQUIRE(input >= 0, "cannot open data/%s", entry->d_name);
    uint64_t checksum = 0;
    for (size_t size; (size = read_fully(input, block, sizeof block)) > 0;) {
      checksum = update_checksum(checksum, size);
      write_heartbeat_if_due();
    }
    close(input);
    sum += checksum;
  }
  closedir(directory);
  return sum;
}

static int create_output(const char *directory) {
  char path[64];
  snprintf(path, sizeof path, "%s/%d", directory, parse_task_index(getenv("FREEZEFRAME_TASK")));
  int output = creat(path, 0644);
  REQUIRE(output >= 0, "cannot create %s", path);
  return output;
}

/* Writes `output_bytes`, a multiple of 8, of random data and returns their checksum. */
static uint64_t write_output(void) {
  if (output_bytes == 0) return 0;
  int output = create_output("data");
  uint64_t checksum = 0;
  for (size_t remaining = output_bytes, size; remaining > 0; remaining -= size) {
    size = MIN(remaining, sizeof block);
    for (size_t i = 0; i < size / sizeof *block; i++) block[i] = generate_random();
    checksum = update_checksum(checksum, size);
    write_fully(output, block, size);
    write_heartbeat_if_due();
  }
  REQUIRE(close(output) == 0, "cannot close the output");
  return checksum;
}

static void write_scratch_file(void) {
  static int scratch = -1;
  if (scratch < 0) scratch = create_output(".");
  lseek(scratch, generate_random() % SCRATCH_WRITE_COUNT * SCRATCH_WRITE_BYTES, SEEK_SET);
  write_fully(scratch, block, SCRATCH_WRITE_BYTES);
}

/* Spins for at most one millisecond. */
static void burn_cpu(void) {
  for (int64_t start_ms = read_clock_ms(CLOCK_MONOTONIC);
       read_clock_ms(CLOCK_MONOTONIC) == start_ms;) {
  }
}

/* A data message starts with its number on the channel. An empty message means stop. */
static void put_messages(struct channel *channel) {
  uint64_t count = MIN(channel->pending_count, MAX_BATCH_SIZE);
  channel->pending_count -= count;
  uint64_t *state = repeats_messages ? &channel->random_state : &random_state;
  put_integer(count, 4);
  while (count-- > 0) {
    put_integer(PAYLOAD_BYTES, LENGTH_BYTES);
    put_integer(++channel->sent_count, 4);
    for (int offset = 4; offset < PAYLOAD_BYTES; offset += 8) put_integer(advance_random(state), 8);
  }
}

/* Writes the next request that any outbound channel needs, and returns whether there was one. */
static bool write_next_outbound_request(int connection, bool active) {
  static int next_index;
  for (int i = 0; i < channel_count; i++) {
    struct channel *channel = &channels[next_index];
    next_index = (next_index + 1) % channel_count;
    if (channel->closed || (active && channel->pending_count == 0)) continue;
    channel->closed = channel->pending_count == 0 && !channel->forwards_stop;
    begin_request(channel->closed ? FRAME_CLOSE_CHANNEL : FRAME_SEND);
    put_string(channel->receiver);
    if (channel->pending_count > 0) {
      put_messages(channel);
    } else if (channel->forwards_stop) {
      channel->forwards_stop = false;
      put_integer(1, 4);
      put_string("");
    }
    write_request(connection);
    return true;
  }
  return false;
}

static void queue_periodic_message(void) {
  static int index;
  do index = (index + 1) % channel_count;
  while (!channels[index].periodic);
  channels[index].pending_count++;
}

static void request_messages(int connection) {
  begin_request(FRAME_RECEIVE);
  put_integer(receive_limit ? MIN(receive_limit, MAX_BATCH_SIZE) : MAX_BATCH_SIZE, 4);
  put_integer(-1, 8); /* no timeout */
  write_request(connection);
}

/* Handles the reply to request_messages, and returns false at the end of the stream. */
static bool read_messages(int connection) {
  if (read_reply(connection) == FRAME_END_OF_STREAM) return false;
  for (uint64_t count = take_integer(4); count > 0; count--) {
    char sender[64];
    take_string(sender, sizeof sender);
    frame_offset += 4 + 8; /* The check relies on the payload, not on the worker's numbers. */
    size_t size = take_integer(LENGTH_BYTES);
    if (size == 0) {
      stop_received = true;
      continue;
    }
    uint64_t expected = ++received_count_by_sender[parse_task_index(sender)];
    uint64_t actual = take_integer(4);
    REQUIRE(size == PAYLOAD_BYTES && actual == expected,
            "expected message %" PRIu64 " from %s, got %" PRIu64 " with %zu bytes", expected,
            sender, actual, size);
    frame_offset += size - 4;
    struct channel *channel = find_channel(sender);
    if (channel && channel->echoes && !stop_received) channel->pending_count++;
  }
  return true;
}

static void call_safepoint(void) {
  static int connection = -1;
  if (connection < 0) connection = connect_to_worker(MODE_PREEMPTIVE);
  int64_t call_time_ms = read_witness_clock_ms(CLOCK_REALTIME);
  begin_request(FRAME_SAFEPOINT);
  put_string("trigger");
  write_request(connection);
  read_reply(connection);
  WRITE_RECORD(SAFEPOINT, call_time_ms, read_witness_clock_ms(CLOCK_REALTIME));
}

/* Runs the timers on a clock that skips most of a freeze, so that a resume causes no burst. */
static int64_t run_timers(void) {
  static int64_t previous_ms, send_delay_us, safepoint_delay_ms;
  int64_t now_ms = read_clock_ms(CLOCK_MONOTONIC);
  int64_t elapsed_ms = MIN(now_ms - previous_ms, heartbeat_ms);
  int64_t timeout_ms = heartbeat_ms;
  if (send_interval_us) {
    if (previous_ms == 0) send_delay_us = generate_random() % send_interval_us;
    for (send_delay_us -= elapsed_ms * 1000; send_delay_us <= 0;
         send_delay_us += send_interval_us) {
      queue_periodic_message();
    }
    timeout_ms = MIN(timeout_ms, (send_delay_us + 999) / 1000);
  }
  previous_ms = now_ms;
  if (safepoint_interval_ms) {
    if ((safepoint_delay_ms -= elapsed_ms) <= 0) {
      call_safepoint();
      previous_ms = read_clock_ms(CLOCK_MONOTONIC);
      safepoint_delay_ms = safepoint_interval_ms / 2 + generate_random() % safepoint_interval_ms;
    }
    timeout_ms = MIN(timeout_ms, safepoint_delay_ms);
  }
  return timeout_ms;
}

static bool is_active(void) {
  return runs_until_stop ? !stop_received : read_clock_ms(CLOCK_PROCESS_CPUTIME_ID) < cpu_ms;
}

/*
 * Never blocks in a send or a receive. Heartbeats therefore continue unless the process is really
 * stopped, even if the worker withholds a reply.
 */
static void run_event_loop(void) {
  struct pollfd connections[] = {
      {channel_count ? connect_to_worker(MODE_PREEMPTIVE) : -1, POLLIN, 0},
      {receives ? connect_to_worker(MODE_PREEMPTIVE) : -1, POLLIN, 0}};
  struct pollfd *outbound = &connections[0], *inbound = &connections[1];
  bool send_pending = false, receive_pending = false, stream_open = receives;
  for (;;) {
    bool active = is_active();
    int64_t timeout_ms = active ? run_timers() : heartbeat_ms;
    bool heartbeat_written = write_heartbeat_if_due();
    if (heartbeat_written && writes_file) write_scratch_file();
    if (!send_pending) send_pending = write_next_outbound_request(outbound->fd, active);
    if (stream_open && !receive_pending && (!receive_limit || !active || heartbeat_written)) {
      request_messages(inbound->fd);
      receive_pending = true;
    }
    if (!active && !send_pending && !stream_open) return;

    int64_t heartbeat_delay_ms = next_heartbeat_ms - read_clock_ms(CLOCK_MONOTONIC);
    timeout_ms = MIN(timeout_ms, MAX(heartbeat_delay_ms, 0));
    if (active && burns_cpu) {
      burn_cpu();
      timeout_ms = 0;
    }
    /* Unlike ppoll, poll keeps its absolute deadline across a stop, so it returns on the thaw. */
    if (poll(connections, 2, timeout_ms) <= 0) continue;
    if (outbound->revents) {
      read_reply(outbound->fd);
      send_pending = false;
    }
    if (inbound->revents) {
      stream_open = read_messages(inbound->fd);
      receive_pending = false;
    }
  }
}

static void write_channel_counts(void) {
  for (int i = 0; i < channel_count; i++) {
    uint64_t count = channels[i].sent_count;
    if (count > 0) WRITE_RECORD(SENT, parse_task_index(channels[i].receiver), count);
  }
  for (int sender = 0; receives && sender < task_count; sender++) {
    uint64_t count = received_count_by_sender[sender];
    if (count > 0) WRITE_RECORD(RECEIVED, sender, count);
  }
}

int main(int argument_count, char **arguments) {
  channels = calloc(argument_count, sizeof *channels);
  REQUIRE(channels, "out of memory");
  for (int i = 1; i < argument_count; i++) parse_argument(arguments[i]);
  REQUIRE(task_count > 0 && heartbeat_ms > 0, "task_count and heartbeat_ms must be positive");
  for (int i = 0; i < channel_count; i++) {
    if (channels[i].periodic || channels[i].echoes) channels[i].pending_count = initial_messages;
  }
  received_count_by_sender = calloc(task_count, sizeof *received_count_by_sender);
  report = fdopen(create_output("reports"), "w");
  REQUIRE(received_count_by_sender && report, "out of memory");
  /* Data differs in every attempt, which defeats deduplication and exposes a superseded input. */
  REQUIRE(getentropy(&random_state, sizeof random_state) == 0, "getentropy failed");

  dprintf(STDOUT_FILENO, "started %" PRId64 "\n", write_heartbeat());
  next_heartbeat_ms = read_clock_ms(CLOCK_MONOTONIC) + generate_random() % heartbeat_ms;
  uint64_t input_checksum = read_inputs();
  uint64_t output_checksum = write_output();
  run_event_loop();
  write_channel_counts();
  dprintf(STDOUT_FILENO, "finished %" PRId64 "\n", write_heartbeat());
  WRITE_RECORD(SUMMARY, input_checksum, output_checksum, read_clock_ms(CLOCK_PROCESS_CPUTIME_ID));
  REQUIRE(!ferror(report) && fclose(report) == 0, "cannot write the report");
  return 0;
}
