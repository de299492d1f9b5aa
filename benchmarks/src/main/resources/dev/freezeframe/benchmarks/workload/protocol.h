/* The client side of docs/reference/task-protocol.md. */
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>

enum frame_type {
  FRAME_CONNECT = 1,
  FRAME_SEND = 2,
  FRAME_RECEIVE = 3,
  FRAME_CLOSE_CHANNEL = 4,
  FRAME_SAFEPOINT = 6,
  FRAME_MESSAGES = 129,
  FRAME_END_OF_STREAM = 130,
  FRAME_ERROR = 132,
};

enum safepoint_mode { MODE_PREEMPTIVE, MODE_COOPERATIVE };

enum { LENGTH_BYTES = 4, MAX_BATCH_SIZE = 4096, MAX_MESSAGE_BYTES = 256 };

/* The one frame that is being built or parsed. Only its used pages become resident. */
static uint8_t frame[MAX_BATCH_SIZE * MAX_MESSAGE_BYTES];
static size_t frame_offset;

static void put_integer(uint64_t value, int byte_count) {
  while (byte_count-- > 0) frame[frame_offset++] = value >> (8 * byte_count);
}

static void put_string(const char *text) {
  size_t length = strlen(text);
  put_integer(length, LENGTH_BYTES);
  memcpy(frame + frame_offset, text, length);
  frame_offset += length;
}

static uint64_t take_integer(int byte_count) {
  uint64_t value = 0;
  while (byte_count-- > 0) value = value << 8 | frame[frame_offset++];
  return value;
}

static void take_string(char *text, size_t capacity) {
  int length = take_integer(LENGTH_BYTES);
  snprintf(text, capacity, "%.*s", length, frame + frame_offset);
  frame_offset += length;
}

static void begin_request(enum frame_type type) {
  frame_offset = LENGTH_BYTES;
  put_integer(type, 1);
}

static void write_request(int connection) {
  size_t size = frame_offset;
  frame_offset = 0;
  put_integer(size - LENGTH_BYTES, LENGTH_BYTES);
  write_fully(connection, frame, size);
}

/* Reads a reply up to its body and returns its type. An error reply ends the process. */
static enum frame_type read_reply(int connection) {
  REQUIRE(read_fully(connection, frame, LENGTH_BYTES) == LENGTH_BYTES, "the worker disconnected");
  frame_offset = 0;
  size_t size = take_integer(LENGTH_BYTES);
  REQUIRE(size <= sizeof frame && read_fully(connection, frame, size) == size,
          "cannot read a reply of %zu bytes", size);
  frame_offset = 0;
  enum frame_type type = take_integer(1);
  if (type == FRAME_ERROR) {
    char message[512];
    take_string(message, sizeof message);
    REQUIRE(0, "the worker refused a request: %s", message);
  }
  return type;
}

static int connect_to_worker(enum safepoint_mode mode) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  const char *path = getenv("FREEZEFRAME_SOCKET");
  REQUIRE(path && strlen(path) < sizeof address.sun_path, "invalid FREEZEFRAME_SOCKET");
  strcpy(address.sun_path, path);
  int connection = socket(AF_UNIX, SOCK_STREAM, 0);
  REQUIRE(connect(connection, (struct sockaddr *)&address, sizeof address) == 0,
          "cannot connect to %s", path);
  begin_request(FRAME_CONNECT);
  put_integer(1, 1); /* version */
  put_integer(mode, 1);
  write_request(connection);
  read_reply(connection);
  return connection;
}
