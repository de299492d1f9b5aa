package dev.freezeframe.action;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Relocation;
import dev.freezeframe.protocol.TaskPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandPortabilityTest {
  private static final ProjectDirectory PROJECT = new ProjectDirectory("/home/a");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cc -g -c ../a.c -o a.o                                       | PORTABLE
          cc a.o -Wl,-rpath,/home/a/build /home/a/lib.so -o app        | PORTABLE
          cd /home/a/build && cc -c ../a.c -o a.o                      | PORTABLE
          cc -ffile-prefix-map=/home/a=. -c /home/a/a.c -o a.o         | PORTABLE
          cc t.dir/home/a/a.c.o -o app                                 | PORTABLE
          cc -c /home/a/a.c -o a.o                                     | NEEDS_PROBE
          cc -MF t.dir/home/a/a.d -o t.dir/home/a/a.o -c /home/a/a.c   | NEEDS_PROBE
          cc -c t.dir/home/a/a.c -o a.o                                | BOUND
          cc -I /home/a/include -c ../a.c -o a.o                       | NEEDS_PROBE
          cc -fdebug-prefix-map=/home/a=. -c /home/a/a.c -o a.o        | NEEDS_PROBE
          cc -ffile-prefix-map=/home/a/x=. -c /home/a/a.c -o a.o       | NEEDS_PROBE
          cc -ffile-prefix-map=/home/a=. -D X=/home/a -c ../a.c -o a.o | NEEDS_PROBE
          cc /home/a/a.c -o app                                        | BOUND
          cc -c /home/a/a.c -o a.o && cc a.o -o app                    | BOUND
          cc -ffile-prefix-map=/home=. -c ../a.c -o a.o                | BOUND
          cc -Wa,--debug-prefix-map,/home=. -c ../a.c -o a.o           | BOUND
          cc -ffile-prefix-map=/home/a=/home/a/x -c /home/a/a.c -o a.o | BOUND
          cc -fsanitize=undefined,hwaddress -c /home/a/a.c -o a.o      | BOUND
          cc -fsanitize-undefined-strip-path-components=2 -c /home/a/a.c -o a.o | BOUND
          cc -g -gz -c ../a.c -o a.o && ar rcD a.a a.o && rm a.o       | BOUND
          cc -isystem ../include -c ../a.c -o a.o                      | NEEDS_PROBE
          cc -DX=a,-ffile-prefix-map=/home/a=. -c /home/a/a.c -o a.o   | NEEDS_PROBE
          gfortran -ffile-prefix-map=/home/a=. -c /home/a/a.F -o a.o   | NEEDS_PROBE
          cc -frandom-seed=/home/a/a.c -c ../a.c -o a.o                | BOUND
          """)
  void classifiesCommand(String command, CommandPortability expected) {
    TaskPlan task = TaskPlan.newBuilder().setCommand(command).build();

    assertThat(CommandPortability.classifyTask(task, PROJECT)).isEqualTo(expected);
  }

  @Test
  void replacesOnlyWholePathsInTheProject() {
    assertThat(
            PROJECT.replacePath(
                "/home/a -I/home/a/x -DX=\\\"/home/a\\\" x:/home/a/y"
                    + " /home/ab /home/a-1 x/home/a ../home/a /x/home/a x-y/home/a",
                "#"))
        .isEqualTo(
            "# -I#/x -DX=\\\"#\\\" x:#/y /home/ab /home/a-1 x/home/a ../home/a /x/home/a x-y/home/a");
  }

  @Test
  void replacesPathsInColoredDiagnostics() {
    assertThat(PROJECT.replacePath("\033[01m\033[K/home/a/x.c:1 \033[1m/home/a/x.c:1", "/b"))
        .isEqualTo("\033[01m\033[K/b/x.c:1 \033[1m/b/x.c:1");
  }

  @Test
  void relocatesTheObjectsThatCmakeNamesAfterAnExternalSource() {
    Relocation relocation = Relocation.newBuilder().setFrom("/home/a").setTo("/b").build();

    assertThat(ProjectDirectory.relocatePath("/home/a/build/t.dir/home/a/x.o", relocation))
        .isEqualTo("/b/build/t.dir/b/x.o");
    assertThat(ProjectDirectory.relocatePath("t.dir/home/a/x.o", relocation))
        .isEqualTo("t.dir/b/x.o");
    assertThat(ProjectDirectory.relocatePath("/home/ab/t.dir/home/ab/x.o", relocation))
        .isEqualTo("/home/ab/t.dir/home/ab/x.o");
    assertThat(PROJECT.maskPath("cc -o t.dir/home/a/x.o -c /home/a/x.c"))
        .isEqualTo(new ProjectDirectory("/b").maskPath("cc -o t.dir/b/x.o -c /b/x.c"));
  }

  @Test
  void findsTheDirectoryOfTheSourcesAndTheBuild() {
    assertThat(ProjectDirectory.findDirectory("/p/a/build", List.of("/p/a", "/p/main/.git")))
        .contains(new ProjectDirectory("/p/a"));
    assertThat(ProjectDirectory.findDirectory("/p/build", List.of("/p/build", "/p/source")))
        .contains(new ProjectDirectory("/p"));
    assertThat(ProjectDirectory.findDirectory("/build", List.of("/build", "/source"))).isEmpty();
    assertThat(ProjectDirectory.findDirectory("/a b/build", List.of("/a b"))).isEmpty();
  }

  @Test
  void rewritesOnlyTheCompilersOfASimpleCommand() {
    assertThat(CompilerCommands.removeLauncher(": && /usr/bin/ccache cc -c ccache.c && ccache -s"))
        .isEqualTo(": && cc -c ccache.c && ccache -s");
    assertThat(CompilerCommands.removeLauncher("echo ' && ccache cc x'"))
        .isEqualTo("echo ' && ccache cc x'");
    assertThat(CompilerCommands.addPrefixMaps("ld a.o && /bin/g++-12 a.cc", PROJECT, "/s"))
        .isEqualTo(
            "ld a.o && /bin/g++-12 -ffile-prefix-map=/home/a=/s -fdebug-prefix-map=/home/a=/s a.cc");
  }
}
