# Builds and tests a small C program. The link is broken on purpose: LIBS lacks -lm.
name: waveplot
tasks:
  compile/main:
    run: cc -Iinclude -c src/main.c -o obj/main.o
    inputs: [src/main.c, include/]
    outputs: [obj/main.o]
  compile/wave:
    run: cc -Iinclude -c src/wave.c -o obj/wave.o
    inputs: [src/wave.c, include/]
    outputs: [obj/wave.o]
  compile/canvas:
    run: cc -Iinclude -c src/canvas.c -o obj/canvas.o
    inputs: [src/canvas.c, include/]
    outputs: [obj/canvas.o]

  test/canvas:
    run: |
      cc -Iinclude test/canvas_test.c obj/canvas.o -o canvas_test &&
        python3 tools/send_results.py ./canvas_test
    inputs: [test/canvas_test.c, include/, obj/canvas.o, tools/send_results.py]
    sends_to: [monitor, report]

  link/app:
    run: cc obj/main.o obj/wave.o obj/canvas.o -o bin/waveplot $LIBS
    inputs: [obj/main.o, obj/wave.o, obj/canvas.o]
    outputs: [bin/waveplot]
    env: {LIBS: ""}
    needs: [test/canvas]

  test/app:
    run: python3 tools/send_results.py sh test/app_test.sh
    inputs: [test/app_test.sh, bin/waveplot, tools/send_results.py]
    sends_to: [monitor, report]

  # Runs from the start and counts the results as they arrive.
  monitor:
    run: python3 tools/monitor.py
    inputs: [tools/monitor.py]

  # Starts once the binary exists. Until then the results stay in flight.
  report:
    run: python3 tools/report.py > report.txt
    inputs: [tools/report.py, bin/waveplot]
    outputs: [report.txt]
