# Reads the listing of "ctest --show-only=json-v1", which has one key or element on each line, and
# writes these files to the directory in the variable "directory":
#   independent          one name on each line, in the order of a serial ctest
#   independent-numbers  on each line the argument of "ctest -I" for a name, a space and that name
#   constrained          the name of the first test with an order, a lock or a fixture
#   constrained-numbers  the argument of "ctest -I" for all such tests
# A test is selected by its number, so its name is only a label. A disabled test is only among
# constrained-numbers, since others may be ordered through it.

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

# Keeps the names in a stable order of descending cost.
function insert_independent_name(name, cost,    position) {
  for (position = ++independent_count; position > 1 && independent_costs[position - 1] < cost; position--) {
    independent_names[position] = independent_names[position - 1]
    independent_costs[position] = independent_costs[position - 1]
  }
  independent_names[position] = name
  independent_costs[position] = cost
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
  printf "" > (directory "/independent")
  printf "" > (directory "/independent-numbers")
  printf "" > (directory "/constrained")
  printf "0,0,0" > (directory "/constrained-numbers")
  for (number = 1; number <= test_count; number++) {
    name = names[number]
    if (name in is_constrained) {
      if (!(number in is_disabled) && constrained_count++ == 0)
        print name > (directory "/constrained")
      printf ",%d", number > (directory "/constrained-numbers")
    } else if (!(number in is_disabled)) {
      if (!(name in numbers))
        insert_independent_name(name, costs[number] + 0)
      numbers[name] = numbers[name] "," number
    }
  }
  print "" > (directory "/constrained-numbers")
  for (position = 1; position <= independent_count; position++) {
    name = independent_names[position]
    print name > (directory "/independent")
    print "0,0,0" numbers[name] " " name > (directory "/independent-numbers")
  }
}
