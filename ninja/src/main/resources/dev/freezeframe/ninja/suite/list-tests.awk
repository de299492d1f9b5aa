# Reads the listing of "ctest --show-only=json-v1", which has one key or element on each line, and
# writes these files to the directory in the variable "directory":
#   tasks    the end of each task's name, in the order of a serial ctest
#   numbers  on each line the argument of "ctest -I" for a task, a space and its line in "tasks"
#   group    the numbers of the tests with an order, a lock or a fixture
# Those tests share a task, and so do tests with one name. A task also gets the tests between its own.
# A test is selected by its number, so its name is only a label. A disabled test is selected only if
# others may be ordered through it.

function parse_hexadecimal(text,    value, position) {
  for (position = 1; position <= length(text); position++)
    value = value * 16 + index("0123456789abcdef", tolower(substr(text, position, 1))) - 1
  return value
}

# Control characters and surrogates stay escaped.
function decode_escape(escape,    code) {
  if (escape == "\\\"" || escape == "\\\\")
    return substr(escape, 2)
  code = length(escape) == 6 ? parse_hexadecimal(substr(escape, 3)) : 0
  if (code < 160 || (code >= 55296 && code < 57344))
    return escape
  if (code < 2048)
    return sprintf("%c%c", 192 + int(code / 64), 128 + code % 64)
  return sprintf("%c%c%c", 224 + int(code / 4096), 128 + int(code / 64) % 64, 128 + code % 64)
}

# Returns the JSON string with which the line ends, after its key if it has one.
function read_string(    text, decoded, start, size) {
  text = $0
  sub(/^ *("name" : )?"/, "", text)
  sub(/",?$/, "", text)
  while ((start = index(text, "\\")) > 0) {
    size = substr(text, start + 1, 1) == "u" ? 6 : 2
    decoded = decoded substr(text, 1, start - 1) decode_escape(substr(text, start, size))
    text = substr(text, start + size)
  }
  return (decoded text) == "" ? "\"\"" : decoded text
}

# Keeps the numbers in a stable order of descending cost.
function insert_number(number,    position) {
  for (position = ++selected_count; position > 1 && costs[selected[position - 1]] + 0 < costs[number] + 0; position--)
    selected[position] = selected[position - 1]
  selected[position] = number
}

# Tests with equal keys share a task.
function get_key(number) {
  return (names[number] in is_constrained) ? "group" : "/" names[number]
}

# Writes the task for the tests from the position "start" on, and returns the position after them.
function write_task(start,    end, position, number, key, numbers, suffix, group_suffix) {
  numbers = "0,0,0"
  end = start
  for (position = start; position <= end; position++) {
    number = selected[position]
    key = get_key(number)
    if (last_positions[key] > end)
      end = last_positions[key]
    numbers = numbers "," number
    if (!(number in is_disabled) && suffix == "")
      suffix = "/" names[number]
    if (!(number in is_disabled) && key == "group" && group_suffix == "")
      group_suffix = " group/" names[number]
  }
  # These may exceed the size limit of an argument.
  if (group_suffix != "") {
    print numbers > (directory "/group")
    numbers = directory "/group"
    suffix = group_suffix
  }
  if (suffix != "") {
    print suffix > (directory "/tasks")
    print numbers " " suffix > (directory "/numbers")
  }
  return position
}

/^  "/ { is_in_tests = $1 == "\"tests\"" }
!is_in_tests { next }
/^      "name" : / { names[++test_count] = read_string() }
/^      "/ { property = "" }
/^          "name" : / {
  property = read_string()
  if (property == "DISABLED")
    is_disabled[test_count] = 1
  if (property ~ /^(DEPENDS|FIXTURES_[A-Z]+|RESOURCE_LOCK|RUN_SERIAL)$/)
    is_constrained[names[test_count]] = 1
}
/^          "value" : / && property == "COST" { costs[test_count] = $3 + 0 }
/^            "/ && property == "DEPENDS" { is_constrained[read_string()] = 1 }

END {
  if (test_count == 0) {
    print "no CTest test matches the pattern of --test-regex"
    exit 1
  }
  printf "" > (directory "/tasks")
  printf "" > (directory "/numbers")
  for (number = 1; number <= test_count; number++)
    if (names[number] in is_constrained || !(number in is_disabled))
      insert_number(number)
  for (position = 1; position <= selected_count; position++)
    last_positions[get_key(selected[position])] = position
  for (position = 1; position <= selected_count; )
    position = write_task(position)
}
