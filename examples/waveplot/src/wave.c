#include "wave.h"

#include <math.h>

double compute_displacement(double time_seconds) {
  return exp(-time_seconds / 120) * cos(time_seconds / 3.2);
}
