#include "canvas.h"

#include <stdio.h>

static void check_row(const char *name, double value, int expected_row) {
  printf("%s %s\n", get_row_index(value) == expected_row ? "PASS" : "FAIL", name);
}

int main(void) {
  check_row("maximum is in the first row", 1, 0);
  check_row("zero is in the middle row", 0, ROW_COUNT / 2);
  check_row("minimum is in the last row", -1, ROW_COUNT - 1);
  check_row("large values are clamped", 7, 0);
  return 0;
}
