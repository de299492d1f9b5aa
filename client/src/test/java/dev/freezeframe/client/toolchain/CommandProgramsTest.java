package dev.freezeframe.client.toolchain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandProgramsTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '%',
      textBlock =
          """
          cc -c a.c -o a.o                                  => cc
          : && /usr/bin/c++ a.o -o app && :                 => /usr/bin/c++
          cd /build && LANG=C ccache gcc-12 -c a.c          => ccache gcc-12
          rm -f a.a && ar qc a.a a.o; ranlib a.a | tee log  => rm ar ranlib tee
          cc '-DA=;rm' "-DB=|tr" -DC=\\;ls a.c 2>&1         => cc
          env -i A=1 "/opt/x/as" a.s                        => env /opt/x/as
          if test -e a; then (sed -n p a); fi               => sed
          ./generate $(date) && $CC a.c && bin/tool         => date
          """)
  void findsTheProgramsOutsideTheProject(String command, String expected) {
    assertThat(CommandPrograms.listPrograms(command)).containsExactly(expected.split(" "));
  }
}
