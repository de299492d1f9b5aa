/* Needs no 32-bit C library. Its io_getevents has the number of waitid on x86-64. */
static int call(int number, int first, int second, int third, int fourth) {
  int result;
  __asm__ volatile("int $0x80"
                   : "=a"(result)
                   : "a"(number), "b"(first), "c"(second), "d"(third), "S"(fourth), "D"(0)
                   : "memory");
  return result;
}

void _start(void) {
  enum { EXIT = 1, IO_SETUP = 245, IO_GETEVENTS = 247 };
  static int context, events[8];
  call(IO_SETUP, 1, (int)(long)&context, 0, 0);
  call(EXIT, -call(IO_GETEVENTS, context, 1, 1, (int)(long)events), 0, 0, 0);
}
