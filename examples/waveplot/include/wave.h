#ifndef WAVE_H
#define WAVE_H

/* Returns the displacement of a damped oscillator, from -1 to 1. */
double compute_displacement(double time_seconds);

#endif
