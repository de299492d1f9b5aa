package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.protocol.ShellQuoting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After any edits, restarts and faults, a build leaves what a clean build by {@code ninja} does.
 * {@code -Dninja.seeds=N} runs more seeds, from {@code -Dninja.firstSeed}.
 */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaPropertyIT {
  private static final String LIST_OUTPUTS =
      """
      cd build
      find e* -type f -exec sha256sum {} + -perm -u+x -print -o -printf '%p %y %l\\n' | LC_ALL=C sort
      """;

  private enum Step {
    BUILD,
    BUILD_ONE_TARGET,
    EDIT_DURING_BUILD,
    RESTART,
    RESTART_WITH_SOURCE,
    KILL_WORKER
  }

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);
  private final List<String> events = new ArrayList<>();

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("ninja.firstSeed", 1);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("ninja.seeds", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void buildsEqualACleanNinjaBuild(int seed) throws IOException {
    NinjaProject.assumeInstalled("ninja");
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomNinjaProject model = new RandomNinjaProject(project, random);
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    Collections.shuffle(steps, random);
    events.add("seed " + seed);
    for (Step step : steps) {
      events.add(step.name());
      performStep(step, model);
      expectOutputsOf(copySources());
      assertThat(project.buildTargets()).as("executed again after %s", events).isEmpty();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        events.add(random.nextInt(3) == 0 ? model.editBuild() : model.editSource());
      }
    }
    if (model.hasUndeclaredOutputs()) {
      checkDamagedUndeclaredOutput(model);
    }
  }

  /** Such a file may be an edit, so its edge is left to {@code ninja} until it is deleted. */
  private void checkDamagedUndeclaredOutput(RandomNinjaProject model) throws IOException {
    project.buildTargets();
    String name = logChoice(model.damageUndeclaredOutput());
    NinjaProject twin = new NinjaProject(cluster);
    project.runScript(
        "cp -a . %1$s && ninja -C %1$s/build"
            .formatted(ShellQuoting.quoteWord(twin.directory().toString())));

    assertThat(project.runNinja().expectSuccess().stderr()).contains(name);
    assertThat(project.resolveOutput(name)).hasSameTextualContentAs(twin.resolveOutput(name));

    Files.delete(project.resolveOutput(name));
    project.buildTargets();
    expectOutputsOf(copySources());
  }

  private void performStep(Step step, RandomNinjaProject model) throws IOException {
    switch (step) {
      case BUILD -> project.buildTargets();
      case BUILD_ONE_TARGET -> {
        project.buildTargets(model.chooseEdge());
        project.buildTargets();
      }
      case EDIT_DURING_BUILD -> {
        TestRun run = startBuild(model);
        NinjaProject submitted = copySources();
        events.add(model.editSource());
        project.resumeAndAttach(run);
        expectOutputsOf(submitted);
        project.buildTargets();
      }
      case RESTART -> {
        TestRun run = startBuild(model);
        run.restartThroughApi(logChoice(model.chooseEdge()));
        project.resumeAndAttach(run);
      }
      case RESTART_WITH_SOURCE -> {
        String source = logChoice(model.chooseExistingSource());
        TestRun run = startBuild(model);
        NinjaProject fixed = copySources();
        Path replacement = fixed.writeFile(source, model.createContent());
        run.runJson(
            "restart",
            logChoice(model.chooseEdge()),
            "--source",
            project.directory().resolve(source) + "=" + replacement);
        project.resumeAndAttach(run);
        expectOutputsOf(fixed, copyWithWithheldFiles());
        project.buildTargets();
      }
      case KILL_WORKER -> {
        TestRun run = startBuild(model);
        cluster.killNode(run.getTask(events.getLast()).path("worker").asText());
        cluster.start();
        run.restartThroughApi(events.getLast());
        project.resumeAndAttach(run);
      }
    }
  }

  /** Returns a run that is frozen before an edge, which is the last event. */
  private TestRun startBuild(RandomNinjaProject model) throws IOException {
    String edge = logChoice(model.chooseEdge());
    LocalFiles.deleteRecursively(project.resolveOutput(edge));
    return project.runUntilTask(edge);
  }

  private String logChoice(String choice) {
    events.add(choice);
    return choice;
  }

  private NinjaProject copySources() {
    NinjaProject copy = new NinjaProject(cluster);
    project.runScript(
        "cp -a --parents src build/build.ninja "
            + ShellQuoting.quoteWord(copy.directory().toString()));
    return copy;
  }

  private NinjaProject copyWithWithheldFiles() {
    NinjaProject copy = new NinjaProject(cluster);
    String withheld = "build/.freezeframe-ninja/withheld";
    project.runScript(
        "cp -a build %1$s && { test ! -d %2$s || cp -a %2$s/. %1$s/build; }"
            .formatted(ShellQuoting.quoteWord(copy.directory().toString()), withheld));
    return copy;
  }

  private void expectOutputsOf(NinjaProject reference) {
    expectOutputsOf(reference, project);
  }

  private void expectOutputsOf(NinjaProject reference, NinjaProject actual) {
    reference.runScript("ninja -C build");
    assertThat(actual.runScript(LIST_OUTPUTS))
        .as("the outputs after %s", events)
        .isEqualTo(reference.runScript(LIST_OUTPUTS));
  }
}
