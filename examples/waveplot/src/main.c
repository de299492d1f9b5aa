#include "canvas.h"
#include "wave.h"

int main(void) {
  struct canvas canvas = {0};
  for (int column = 0; column < COLUMN_COUNT; column++) {
    canvas.points[get_row_index(compute_displacement(column))][column] = true;
  }
  print_canvas(&canvas);
  return 0;
}
