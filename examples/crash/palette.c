// Prints the value of each color. It crashes on purpose: the table lacks "blue".
#include <stdio.h>
#include <string.h>

struct color {
  const char *name;
  unsigned value;
};

static const struct color COLORS[] = {{"red", 0xff0000}, {"green", 0x00ff00}, {NULL, 0}};

static const struct color *find_color(const char *name) {
  for (const struct color *color = COLORS; color->name != NULL; color++) {
    if (strcmp(color->name, name) == 0) {
      return color;
    }
  }
  return NULL;
}

int main(int count, char **names) {
  for (int index = 1; index < count; index++) {
    const struct color *color = find_color(names[index]);
    printf("%s is #%06x\n", names[index], color->value);
  }
}
