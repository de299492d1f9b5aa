package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.BuildResultRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * No upload contains what gives access to a cluster, whatever its name, or a secret by accident.
 */
class UploadedCredentialsIT {
  private static final List<String> UPLOADED_FILES =
      List.of("./files/settings-ca.pem", "./files/template.json", "./files/transform.c");

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void workflowOmitsCredentialsInItsDirectoriesAndRefusesNamedOnes() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    writeFiles(workflow.getDirectory());
    workflow.addTask("list", "find . -path './*/*' -o -type l > out").inputs(".").outputs("out");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("out").lines()).hasSameElementsAs(UPLOADED_FILES);

    workflow.addTask("read", "true").inputs("files", "linked/coordinator-1/node.properties");
    expectRefusal(cluster.runCommand("submit", workflow.writeFile()), "the directory of a node");
  }

  @Test
  void restartRefusesACredentialAsASource() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    writeFiles(workflow.getDirectory());
    workflow.addTask("read", "true").inputs("files/transform.c");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    Path link = workflow.getDirectory().resolve("files/link");
    expectRefusal(
        run.runCommand("restart", "read", "--source", "files/transform.c=" + link),
        "a client configuration with a token");
  }

  @Test
  void ninjaBuildOmitsCredentialsInItsRootsAndRefusesNamedOnes() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted());
    NinjaProject project = new NinjaProject(cluster);
    writeFiles(project.directory());
    project.writeManifest(
        """
        build out: sh
          c = cd .. && find . -path ./build -prune -o '(' -path './*/*' -o -type l ')' -print > build/out
        build copy: sh ../files/signing
          c = cp ../files/signing copy
        """);

    CommandResult result = project.runNinja("--source-directory", project.directory(), "out");

    assertThat(result.expectSuccess().stderr()).contains("files/settings: a client configuration");
    assertThat(Files.readAllLines(project.resolveOutput("out"))).hasSameElementsAs(UPLOADED_FILES);
    expectRefusal(project.runNinja("copy"), "a private key");
  }

  @Test
  void workflowUploadsOnlyTheSecretsThatItNamesOrGitTracks() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    writeSecrets(workflow.getDirectory());
    workflow
        .addTask("list", "find files .git/config -type f > out || true")
        .inputs(".", "files/.netrc")
        .outputs("out");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    assertThat(run.readArtifact("out").lines())
        .containsExactlyInAnyOrder("files/.netrc", "files/test-key");
  }

  @Test
  void ninjaBuildOmitsUndeclaredSecretsAndNamesOneThatAnEdgeLooksFor() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted());
    NinjaProject project = new NinjaProject(cluster);
    writeSecrets(project.directory());
    project.writeManifest(
        """
        build list: sh ../files/.netrc
          c = cd .. && find files -type f > build/list
        build optional: sh
          c = cat ../files/deploy-key > optional || true
        """);
    Path key = project.directory().resolve("files/deploy-key");
    Object[] arguments = {"--source-directory", project.directory(), "optional"};

    assertThat(project.runNinja(arguments[0], arguments[1], "list").expectSuccess().stderr())
        .contains("files/.env: a likely secret", "deploy-key: a private key", ".git/config");
    assertThat(Files.readAllLines(project.resolveOutput("list")))
        .containsExactlyInAnyOrder("files/.netrc", "files/test-key");

    assertThat(project.runNinja(arguments).expectExitCode(2).stderr())
        .contains("\"optional\" has looked for " + key, "--include");
    assertThat(project.resolveOutput("optional")).doesNotExist();

    project.runNinja(arguments[0], arguments[1], "--include", key, "optional").expectSuccess();
    assertThat(project.resolveOutput("optional")).hasSameTextualContentAs(key);
    assertThat(project.runNinja(arguments[0], arguments[1], "--rebuild", "list").stderr())
        .contains("deploy-key: a private key");
  }

  @Test
  void archivesWithSecretsAreOmittedInEveryBuild() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted());
    NinjaProject project = new NinjaProject(cluster);
    project.writeFile("token", ClientConfig.load(cluster.getClientConfigFile()).token());
    project.writeFile("key", "-----BEGIN OPENSSH PRIVATE KEY-----\n");
    project.writeFile(".ssh/config", "");
    project.runScript(
        """
        mkdir files && head -c 1000000 /dev/urandom >large && gzip <token >files/token.gz &&
        chmod 644 key && tar czf files/published.tgz key && chmod 600 key &&
        tar czf files/large.tgz large key && tar cJf files/key.txz key && tar cf files/key.tar key &&
        python3 -m zipfile -c files/home.zip .ssh && head -c 500000 files/large.tgz >files/cut.tgz
        """);
    project.writeManifest("build list: sh\n  c = ls ../files >list\n");
    Path large = project.directory().resolve("files/large.tgz");

    project.buildTargets("--source-directory", project.directory(), "--include", large);
    assertThat(Files.readAllLines(project.resolveOutput("list")))
        .containsExactly("cut.tgz", "large.tgz", "published.tgz");

    assertThat(
            project
                .runNinja("--source-directory", project.directory(), "--rebuild")
                .expectSuccess()
                .stderr())
        .contains("large.tgz: an archive with a likely secret");
    assertThat(Files.readAllLines(project.resolveOutput("list")))
        .containsExactly("cut.tgz", "published.tgz");
  }

  @Test
  @KnownIssue("nested-archive-hides-secret")
  void archiveOfAnArchiveWithASecretIsOmitted() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    Path files = Files.createDirectory(workflow.getDirectory().resolve("files"));
    Files.writeString(
        files.resolve("token"), ClientConfig.load(cluster.getClientConfigFile()).token());
    CommandRunner.forProgram("env", "--chdir", files, "sh", "-c")
        .run("gzip token && tar czf backup.tgz --remove-files token.gz && touch other")
        .expectSuccess();
    workflow.addTask("list", "ls files > out").inputs("files").outputs("out");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    assertThat(run.readArtifact("out").lines()).containsExactly("other");
  }

  @Test
  void viewerCannotReadSubmittedFiles() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted());
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest("build out: sh\n  c = touch out\n");
    String run = project.runNinja().expectSuccess().parseJson().path("run").asText();
    Path config = cluster.createDirectory("viewer").resolve("viewer.json");
    cluster
        .getCli()
        .run("token", "create", "viewer", "--role", "viewer", "--output", config)
        .expectSuccess();
    BuildResultRequest request =
        BuildResultRequest.newBuilder()
            .addSubmittedPaths(project.resolveOutput("build.ninja").toString())
            .build();

    try (FreezeframeClient viewer = FreezeframeClient.connect(ClientConfig.load(config))) {
      assertThatThrownBy(
              () ->
                  new DownloadClient(viewer.getConnection())
                      .downloadBuildResults(
                          run, request, (entry, content) -> content.readContent(entry.getFile())))
          .hasMessageContaining("engineer");
    }
  }

  /** Git tracks only {@code files/test-key}. */
  private static void writeSecrets(Path directory) throws IOException {
    Path files = Files.createDirectories(directory.resolve("files/.ssh")).resolveSibling("");
    for (String name : List.of(".env", ".env.production", ".netrc", ".ssh/config")) {
      Files.writeString(files.resolve(name), "PASSWORD=" + name);
    }
    for (String name : List.of("deploy-key", "test-key")) {
      Files.writeString(files.resolve(name), "-----BEGIN OPENSSH PRIVATE KEY-----\n" + name);
    }
    CommandRunner git = CommandRunner.forProgram("git", "-C", directory);
    git.run("init").expectSuccess();
    git.run("add", "files/test-key").expectSuccess();
    git.run("remote", "add", "origin", "https://user:password@git.invalid/a").expectSuccess();
  }

  private static void expectRefusal(CommandResult result, String cause) {
    assertThat(result.expectExitCode(2).stderr()).contains("cannot upload", cause);
  }

  /** Writes credentials of every kind, and {@link #UPLOADED_FILES}, which resemble them. */
  private static void writeFiles(Path directory) throws IOException {
    Path files = Files.createDirectory(directory.resolve("files"));
    Path source = cluster.getDirectory();
    String user = "user-" + directory.getFileName();
    cluster
        .getCli()
        .run("token", "create", user, "--output", files.resolve("settings"))
        .expectSuccess();
    Files.writeString(
        files.resolve("environment"),
        "TOKEN=" + ClientConfig.load(cluster.getClientConfigFile()).token());
    String token = ClientConfig.load(cluster.getClientConfigFile()).token();
    Files.writeString(files.resolve("history"), "make\n".repeat(14_000) + token);
    // This token spans the end of the first 256 KiB.
    Files.writeString(
        files.resolve("trace"), " ".repeat((256 << 10) - 20) + token + " ".repeat(1 << 20));
    Files.copy(source.resolve("join-token"), files.resolve("joining"));
    Files.copy(source.resolve("coordinator-1/ca-key.pem"), files.resolve("signing"));
    Files.copy(source.resolve("client.json"), directory.resolve("client.json"));
    Files.createSymbolicLink(files.resolve("link"), source.resolve("client.json"));
    Files.createSymbolicLink(directory.resolve("linked"), source);
    Path node = Files.createDirectory(directory.resolve("node"));
    for (String name : List.of("ca.pem", "node.properties")) {
      Files.copy(source.resolve("worker-1").resolve(name), node.resolve(name));
    }
    Files.writeString(
        files.resolve("template.json"),
        "{\"endpoints\": [], \"token\": \"\", \"ca_certificate\": \"ca.pem\"}");
    Files.writeString(
        files.resolve("transform.c"), "int fft_radix4_decimation_in_frequency_butterfly_64;");
  }
}
