#ifndef CANVAS_H
#define CANVAS_H

#include <stdbool.h>

enum { ROW_COUNT = 11, COLUMN_COUNT = 72 };

struct canvas {
  bool points[ROW_COUNT][COLUMN_COUNT];
};

/* Maps 1 to the first row and -1 to the last. Values beyond them are clamped. */
int get_row_index(double value);

void print_canvas(const struct canvas *canvas);

#endif
