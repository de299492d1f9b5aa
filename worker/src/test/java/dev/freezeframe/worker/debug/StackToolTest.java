package dev.freezeframe.worker.debug;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ThreadStack;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The output of each tool becomes frames in gdb's format. */
class StackToolTest {
  @Test
  void euStackFramesLoseTheirSymbolVersions() {
    List<ThreadStack> threads =
        StackTool.EU_STACK.parseThreads(
            """
            PID 7 - process
            TID 8:
            #0  0x00007fb38a5e5503 clock_nanosleep@@GLIBC_2.17 - /usr/lib/libc.so.6
            #1  0x000055c5bed7a4af - /usr/bin/sleep
            #2  0x000055c5bed7a4b0 Matrix::operator-(Matrix const&) const - /work/a - b/tool
            #3  0x000055c5bed7a4b1
            """);

    assertThat(threads).extracting(ThreadStack::getThreadId).containsExactly(8);
    assertThat(threads.getFirst().getFramesList())
        .containsExactly(
            "#0  clock_nanosleep () from /usr/lib/libc.so.6",
            "#1  ?? () from /usr/bin/sleep",
            "#2  Matrix::operator-(Matrix const&) const () from /work/a - b/tool",
            "#3  ?? ()");
  }

  @Test
  void pythonProcessIsReadWithPySpy() {
    List<ThreadStack> threads =
        StackTool.findRuntimeTool("55e0-55e1 r--p 00000000 fe:00 12 /usr/bin/python3.11\n")
            .orElseThrow()
            .parseThreads(
                """
                Process 5756: python3 tool.py
                Python v3.11.2 (/usr/bin/python3.11)

                Thread 5756 (idle): "MainThread"
                    wait_for_lock (tool.py:2)
                    <module> (tool.py:3)
                """);

    assertThat(threads).extracting(ThreadStack::getThreadId).containsExactly(5756);
    assertThat(threads.getFirst().getFramesList())
        .containsExactly("#0  wait_for_lock () at tool.py:2", "#1  <module> () at tool.py:3");
  }

  @Test
  void nativeProcessHasNoRuntimeTool() {
    assertThat(StackTool.findRuntimeTool("55e0-55e1 r--p 00000000 fe:00 12 /opt/python/tool\n"))
        .isEmpty();
  }
}
