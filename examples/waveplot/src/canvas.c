#include "canvas.h"

#include <stdio.h>

int get_row_index(double value) {
  double clamped = value > 1 ? 1 : value < -1 ? -1 : value;
  return (int)((1 - clamped) / 2 * (ROW_COUNT - 1) + 0.5);
}

void print_canvas(const struct canvas *canvas) {
  for (int row = 0; row < ROW_COUNT; row++) {
    char background = row == get_row_index(0) ? '-' : ' ';
    for (int column = 0; column < COLUMN_COUNT; column++) {
      putchar(canvas->points[row][column] ? '*' : background);
    }
    putchar('\n');
  }
}
