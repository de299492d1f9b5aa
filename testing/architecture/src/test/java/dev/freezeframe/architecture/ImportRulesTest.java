package dev.freezeframe.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportRulesTest {
  private static final JavaClasses PRODUCTION_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.freezeframe");

  /** The packages that the simulator runs, which must be deterministic. */
  private static final String PROTOCOL_LOGIC =
      "coordinator.state coordinator.epoch coordinator.applier coordinator.scheduler"
          + " coordinator.membership coordinator.control worker.control worker.attempt worker.relay";

  @ParameterizedTest(name = "{0} depends only on {1}")
  @CsvSource(
      textBlock =
          """
          protocol,    ''
          api,         ''
          task,        ''
          files,       protocol
          action,      protocol files
          workflow,    protocol files
          transport,   protocol files
          artifact,    protocol files transport
          client,      protocol files action api workflow
          ninja,       protocol files action api workflow client
          bazel,       protocol files action api workflow client
          worker,      protocol files action transport artifact condition task ninja.manifest
          coordinator, protocol files action transport artifact condition api workflow web ninja.manifest
          """)
  void modulesDependOnlyOnLowerModules(String module, String lowerModules) {
    checkDependsOnlyOn(module, lowerModules);
  }

  @Test
  void manifestParsersDoNotDependOnTheClient() {
    checkDependsOnlyOn("ninja.manifest", "protocol files workflow");
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.freezeframe.(**)").should().beFreeOfCycles().check(PRODUCTION_CLASSES);
  }

  @Test
  void appliersDependOnNothingThatOnlyTheLeaderKnows() {
    checkDependsOnlyOn("coordinator.applier coordinator.state", "protocol");
  }

  @Test
  void onlyRoutesAndTheNodeDependOnTheHttpLayer() {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPatterns("coordinator.http coordinator.node"))
        .and()
        .haveSimpleNameNotEndingWith("Routes")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns("coordinator.http"))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void frontEndsReachAClusterOnlyThroughTheClient() {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns("bazel cli dap debugger ninja web"))
        .and()
        .resideOutsideOfPackages(toPatterns("cli.node"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns("coordinator worker transport artifact"))
        .check(PRODUCTION_CLASSES);
  }

  @ParameterizedTest(name = "{0} is used only by {1}")
  @CsvSource(
      textBlock =
          """
          io.netty,         transport.netty
          io.grpc,          bazel
          org.bouncycastle, transport.tls
          com.alipay,       coordinator.raft
          ch.qos.logback,   cli.node
          """)
  void librariesStayBehindTheirPackage(String library, String owner) {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPatterns(owner))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library + "..")
        .check(PRODUCTION_CLASSES);
  }

  /** It depends on the layout of glibc's structures, and must stay replaceable. */
  @Test
  void onlyTheSpawnClassesUseCallChain() {
    classes()
        .that()
        .haveSimpleName("CallChain")
        .should()
        .onlyHaveDependentClassesThat()
        .haveNameMatching(".*[.]linux[.](CallChain|SpawnActions|SpawnOperation)([$].*)?")
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void taskApiNeedsOnlyTheJdk() {
    classes()
        .that()
        .resideInAnyPackage(toPatterns("task"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("java..", "org.jspecify..", "dev.freezeframe.task..")
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void protocolLogicDependsOnNoAdapter() {
    checkDependsOnlyOn(PROTOCOL_LOGIC, "protocol");
  }

  @Test
  void protocolLogicPerformsNoIo() {
    forbidInProtocolLogic()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.io..",
            "java.net..",
            "java.nio.channels..",
            "java.nio.file..",
            "java.lang.foreign..",
            "dev.freezeframe.files..")
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void protocolLogicNeitherStartsThreadsNorBlocks() {
    forbidInProtocolLogic()
        .dependOnClassesThat(
            resideInAPackage("java.util.concurrent..")
                .and(
                    not(
                        belongToAnyOf(
                            CompletableFuture.class,
                            CompletionStage.class,
                            // See onlyTasksAndAcknowledgementsAreSharedWithOtherThreads.
                            ConcurrentHashMap.class,
                            Executor.class,
                            TimeUnit.class)))
                .or(belongToAnyOf(Thread.class, Timer.class, Runtime.class, ProcessBuilder.class)))
        .orShould()
        .callMethod(CompletableFuture.class, "get")
        .orShould()
        .callMethod(CompletableFuture.class, "join")
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void onlyTheTaskStoreSharesMapsWithOtherThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(PROTOCOL_LOGIC))
        .and()
        .doNotHaveFullyQualifiedName("dev.freezeframe.coordinator.state.TaskStore")
        .and()
        .doNotHaveFullyQualifiedName("dev.freezeframe.coordinator.epoch.Acknowledgements")
        .should()
        .dependOnClassesThat(belongToAnyOf(ConcurrentHashMap.class))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void protocolLogicReadsNoClockOrRandomness() {
    forbidInProtocolLogic()
        .dependOnClassesThat(
            resideInAnyPackage("java.time..", "java.security..")
                .and(not(belongToAnyOf(Duration.class)))
                .or(belongToAnyOf(Random.class, SplittableRandom.class, UUID.class)))
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .check(PRODUCTION_CLASSES);
  }

  private static ClassesShould forbidInProtocolLogic() {
    return noClasses().that().resideInAnyPackage(toPatterns(PROTOCOL_LOGIC)).should();
  }

  private static void checkDependsOnlyOn(String packages, String allowedPackages) {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(packages))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.freezeframe..")
                .and(not(resideInAnyPackage(toPatterns(packages + " " + allowedPackages)))))
        .check(PRODUCTION_CLASSES);
  }

  private static String[] toPatterns(String packages) {
    return Arrays.stream(packages.split(" "))
        .map(name -> "dev.freezeframe." + name + "..")
        .toArray(String[]::new);
  }
}
