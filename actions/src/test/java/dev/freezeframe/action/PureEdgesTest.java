package dev.freezeframe.action;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.TaskPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PureEdgesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "/usr/bin/cc -DVERSION=\"\\\"1 (a)\\\"\" -MD -MF out.d -o out -c a.c",
        "x86_64-linux-gnu-g++-12 '-Wl,-rpath,$ORIGIN/' -Wl,-rpath,\"\\$ORIGIN\" a.o -o out",
        ": && clang++-16 @out.rsp @a.o.modmap -o out && :",
        ": && /usr/bin/cmake -E rm -f out && ar qc out a.o && ranlib out && :",
        "c++ -O2 -g -std=gnu++17 -fPIC -Wall -Werror=format -isystem inc -march=x86-64-v2 -c a.cc",
        "cc -o out a.o -Wl,--as-needed -Wl,-soname,a.so -Wl,-z,relro -shared -pthread -lm",
        "rm -f out&&gcc-ar csrD out a.o",
        "cd sub && gfortran -c a.f90 -o ../out"
      })
  void compilesArchivesAndLinksAreCacheable(String command) {
    TaskPlan.Builder task = markTask(createTask(command));

    assertThat(task.getCacheable()).isTrue();
    assertThat(task.getEdge().getReplacesOutputs()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cc -DNOW=$(date +%s) -c a.c",
        "cc \"-DNOW=`date`\" -c a.c",
        "cc \"-DRUN=$FREEZEFRAME_RUN\" -c a.c",
        "cc -c a.c; date",
        "cc -c a.c || true",
        "cc -c a.c & true",
        "cc -c a.c\n./generate",
        "cc a.c -o out && ./out",
        "cc -c a.c && cmake -P stamp.cmake",
        "cc -c 'a.c",
        "cc -c a.c &&",
        "TZ=UTC cc -c a.c",
        "ccache cc -c a.c",
        "./generate-cc a.c",
        "cc '-march=native' -c a.c",
        "cc --coverage -c a.c",
        "cc -Wl,--build-id=uuid a.o",
        "cc @flags.txt -c a.c",
        "clang --config native.cfg -c a.c",
        "cc -specs=native.specs -c a.c",
        "cc -Wl,@flags.txt a.o",
        "cc -Wa,-march=native -c a.c",
        "cc -Wl,-plugin,hook.so a.o",
        "clang -Xclang -load -Xclang hook.so -c a.c",
        "clang -mllvm -rng-seed=0 -c a.c",
        "cc -fan-option-of-a-later-version -c a.c",
        "rm -f out",
        ""
      })
  void otherCommandsAreNot(String command) {
    assertThat(markTask(createTask(command)).getCacheable()).isFalse();
  }

  @Test
  void responseFileAndEnvironmentCount() {
    TaskPlan.Builder withOption = createTask("cc @out.rsp");
    withOption.getEdgeBuilder().setResponseFileContent("a.c\n\"-mtune=native\"");

    assertThat(markTask(withOption).getCacheable()).isFalse();
    assertThat(markTask(createTask("cc -c a.c").putEnvironment("TZ", "UTC0")).getCacheable())
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ar rcs out a.o", "rm -f other && ar rcs out a.o", "rm out && ar rcs out a.o"})
  void archiverCanDependOnItsEarlierOutput(String command) {
    TaskPlan.Builder task = markTask(createTask(command));

    assertThat(task.getCacheable()).isTrue();
    assertThat(task.getEdge().getReplacesOutputs()).isFalse();
  }

  private static TaskPlan.Builder createTask(String command) {
    TaskPlan.Builder task = TaskPlan.newBuilder().setCommand(command).addOutputs("out");
    task.getEdgeBuilder().setResponseFile("out.rsp");
    return task;
  }

  private static TaskPlan.Builder markTask(TaskPlan.Builder task) {
    PureEdges.markCacheable(task);
    return task;
  }
}
