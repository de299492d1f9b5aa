package dev.freezeframe.client.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.api.task.StackMerger;
import java.util.List;
import org.junit.jupiter.api.Test;

class StackTreeTextTest {
  private final StackMerger merger = new StackMerger(/* keepsBacktraces= */ false);

  @Test
  void stacksThatDifferOnlyInAddressesArgumentsAndRecursionDepthMerge() {
    addTask("b", "#0  0x00007f01 in read (fd=3) at read.c:26", "#1  0x01 in main () at a.c:5");
    addTask(
        "odd", "#0  spin (text=0x1 \"a (b=c) from /d\") at a.c:1", "#1  0x02 in main () at a.c:9");
    addTask(
        "a",
        "#0  read (fd=fd@entry=4) at read.c:27",
        "#1  0x03 in main () at a.c:5",
        "#2  0x03 in main () at a.c:6");
    merger.addUnreadTask("c", "the task is lost");

    assertThat(StackTreeText.formatTree(merger.buildResult(2)))
        .containsExactly(
            "[3] main",
            "    [2] read",
            "        = 2 threads of tool in a, b",
            "    [1] spin",
            "        = 1 thread of tool in odd",
            "2 distinct stacks in 3 of 4 live tasks, in epoch 2.",
            "Not read:",
            "  c: the task is lost");
  }

  @Test
  void namesWithParenthesesAndFramesWithoutSymbolsAreKept() {
    addTask(
        "a",
        "#0  0x01 in std::function<void ()>::operator()() const (this=0x7) at f.h:1",
        "#1  0x02 in (anonymous namespace)::run(int) ()",
        "#2  <signal handler called>",
        "#3  0x03 in ?? () from /lib/libc.so.6",
        "#4  0x04 in ?? ()");

    assertThat(merger.buildResult(2).stacks().getFirst().functions())
        .containsExactly(
            "?? in tool",
            "?? in libc.so.6",
            "<signal handler called>",
            "(anonymous namespace)::run(int)",
            "std::function<void ()>::operator()() const");
  }

  private void addTask(String task, String... frames) {
    var thread =
        new Backtrace.ThreadBacktrace(1, "tool", List.of(frames), /* runtimeFrames= */ null);
    var process = new Backtrace.ProcessBacktrace(1, "/bin/tool -o a/b", List.of(thread), null);
    merger.addBacktrace(new Backtrace(task, 1, List.of(process)));
  }
}
