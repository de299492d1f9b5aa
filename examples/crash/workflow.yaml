# The test crashes on purpose, because palette.c lacks a color.
name: crash
tasks:
  compile:
    run: cc -g palette.c -o palette
    inputs: [palette.c]
    outputs: [palette]
  test:
    run: ./palette red green blue
    inputs: [palette, palette.c]
