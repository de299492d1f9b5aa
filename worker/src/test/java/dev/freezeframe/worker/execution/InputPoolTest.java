package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputPoolTest {
  private static final FileEntry TREE =
      createDirectory(
          "tree",
          createDirectory("empty"),
          createFile("file"),
          FileEntry.newBuilder().setPath("link").setSymlinkTarget("file").build(),
          createDirectory("sub", createFile("first"), createFile("second")));
  private static final InputPool.Key KEY = new InputPool.Key(TREE, 0);

  @TempDir Path directory;

  private BlobStore store;
  private InputPool pool;
  private Path root;

  @BeforeEach
  void openPool() throws Exception {
    store = BlobStore.open(directory.resolve("store"), Long.MAX_VALUE);
    pool = new InputPool(directory.resolve("idle"), store.getSpace(), /* slotCount= */ 2);
    root = Files.createDirectory(directory.resolve("work")).resolve("tree");
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo changed > tree/file",
        "cp -p tree/file saved; printf CONTENT | dd of=tree/file conv=notrunc; touch -r saved tree/file",
        "python3 -c 'import mmap; f = open(\"tree/file\", \"r+b\"); m = mmap.mmap(f.fileno(), 0); f.close(); m[0] = 0'",
        "python3 -c 'import os; os.open(\"tree/file\", os.O_RDONLY | os.O_TRUNC)'",
        "python3 -c 'import os; os.truncate(\"tree/file\", 1)'",
        "python3 -c 'import os; os.setxattr(\"tree/sub\", \"user.name\", b\"value\")'",
        "mkdir other; ln tree/sub/first other/name; echo changed >> other/name; rm -r other",
        "ln tree/file output",
        "chmod +x tree/file",
        "chmod 700 tree",
        "chmod 700 tree/empty",
        "touch tree/sub/first",
        "touch -h tree/link",
        "ln -sf sub tree/link",
        "rm tree/sub/first",
        "rm tree/sub/first; echo content > tree/sub/first",
        "sed -i s/c/C/ tree/file",
        "rmdir tree/empty",
        "rmdir tree/empty; mkdir tree/empty",
        "mkdir other; mv -T other tree/empty",
        "mv tree/sub/first tree/sub/renamed",
        "mv tree/sub tree/renamed",
        "cd tree/sub; mv first swap; mv second first; mv swap second",
        "mkdir tree/added; mv tree/file tree/added",
        "mv tree output",
        "mv tree output; cp -a output tree",
        "mv tree output; ln -s output tree",
        "rm -r tree"
      })
  void refusesAChangedCopy(String script) throws Exception {
    InputPool.Copy copy = writeWatchedCopy(TREE);

    runScript(script);

    assertThat(pool.tryReleaseCopy(copy, root)).isFalse();
    assertThat(pool.acquireCopy(KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tar cf archive tree; cp -a tree copy; flock tree/file cat tree/link",
        "mkdir -p tree/sub/__pycache__/deep; echo code > tree/sub/__pycache__/deep/first.pyc",
        "echo output > tree/empty/output; ln tree/empty/output linked; ln -s .. tree/parent",
        "echo temporary > tree/added; mv tree/added output",
        "mv tree renamed; mv renamed tree"
      })
  void keepsACopyWhoseOwnFilesAreUnchanged(String script) throws Exception {
    InputPool.Copy copy = writeWatchedCopy(TREE);
    List<String> expectedPaths = listPaths();

    for (int useIndex = 0; useIndex < 2; useIndex++) {
      runScript("rm -f linked; " + script);

      assertThat(pool.tryReleaseCopy(copy, root)).isTrue();
      copy = pool.acquireCopy(KEY).orElseThrow();
      assertThat(pool.acquireCopy(KEY)).isEmpty();
      Files.move(copy.idlePath(), root);
      assertThat(listPaths()).isEqualTo(expectedPaths);
    }
    runScript("echo changed > tree/sub/second");
    assertThat(pool.tryReleaseCopy(copy, root)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sub/first", "sub/added"})
  void deletesACopyThatWasChangedWhileIdle(String path) throws Exception {
    InputPool.Copy copy = writeWatchedCopy(TREE);
    assertThat(pool.tryReleaseCopy(copy, root)).isTrue();

    Files.writeString(copy.idlePath().resolve(path), "damaged");

    assertThat(pool.acquireCopy(KEY)).isEmpty();
    assertThat(copy.idlePath()).doesNotExist();
  }

  @Test
  void aFileIsReusedAtAnyPathButNotAfterAFailedWriteBack() throws Exception {
    assertThat(pool.tryReleaseCopy(writeWatchedCopy(createFile("tree")), root)).isTrue();

    assertThat(pool.acquireCopy(new InputPool.Key(createFile("tree"), 1))).isEmpty();
    InputPool.Copy copy = pool.acquireCopy(new InputPool.Key(createFile("other"), 0)).orElseThrow();
    Files.move(copy.idlePath(), root);
    runScript("echo added >> tree");
    assertThat(pool.tryReleaseCopy(copy, root)).isFalse();
  }

  @Test
  void deletesAnIdleCopyForLackOfSpace() throws Exception {
    InputPool.Copy copy = writeWatchedCopy(TREE);
    assertThat(pool.tryReleaseCopy(copy, root)).isTrue();

    pool.reclaimSpace(store.getSpace().getFreeBytes());

    assertThat(copy.idlePath()).doesNotExist();
  }

  @Test
  void deletesAnIdleCopyAfterItsTimeout() throws Exception {
    InputPool.Copy copy = writeWatchedCopy(TREE);
    assertThat(pool.tryReleaseCopy(copy, root)).isTrue();

    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> assertThat(copy.idlePath()).doesNotExist());
  }

  @Test
  void keepsEvenTheFirstCopyOfAHotInput() throws Exception {
    pool.markHot(KEY);

    assertThat(pool.tryReleaseCopy(writeCopy(TREE).orElseThrow(), root)).isTrue();

    assertThat(pool.acquireCopy(KEY)).isPresent();
  }

  @Test
  void aSecondConsumerWaitsForTheFirstWriteButNotForALongTask() throws Exception {
    var acquired = new CompletableFuture<Optional<InputPool.Copy>>();
    Thread consumer =
        Thread.ofVirtual()
            .unstarted(
                () -> {
                  try {
                    acquired.complete(pool.acquireCopy(KEY));
                  } catch (InterruptedException e) {
                    acquired.completeExceptionally(e);
                  }
                });

    Optional<InputPool.Copy> first =
        pool.acquireOrWriteCopy(
            KEY,
            root,
            InputPool.MIN_COPY_BYTES,
            store,
            () -> {
              consumer.start();
              await()
                  .forever()
                  .until(
                      () -> consumer.getState() == Thread.State.TIMED_WAITING || acquired.isDone());
              assertThat(acquired).isNotDone();
              new TreeWriter(root.resolveSibling("")).writeTree(TREE, store);
            });

    assertThat(first).as("a copy with two consumers is watched").isPresent();
    assertThat(acquired.get()).isEmpty();
  }

  private InputPool.Copy writeWatchedCopy(FileEntry input) throws Exception {
    assertThat(writeCopy(input)).as("the first copy").isEmpty();
    return writeCopy(input).orElseThrow();
  }

  private Optional<InputPool.Copy> writeCopy(FileEntry input) throws Exception {
    LocalFiles.deleteRecursively(root);
    return pool.acquireOrWriteCopy(
        new InputPool.Key(input, 0),
        root,
        InputPool.MIN_COPY_BYTES,
        store,
        () -> new TreeWriter(root.resolveSibling("")).writeTree(input, store));
  }

  private void runScript(String script) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("sh", "-ec", script)
            .directory(root.resolveSibling("").toFile())
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("the exit code after %s", output).isZero();
  }

  private List<String> listPaths() throws Exception {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.map(Path::toString).sorted().toList();
    }
  }

  private static FileEntry createFile(String name) {
    ByteString content = ByteString.copyFromUtf8("content");
    return FileEntry.newBuilder()
        .setPath(name)
        .setFile(Digests.computeDigest(content))
        .setInlineContent(content)
        .build();
  }

  private static FileEntry createDirectory(String name, FileEntry... children) {
    ByteString listing =
        Directory.newBuilder().addAllEntries(List.of(children)).build().toByteString();
    return FileEntry.newBuilder()
        .setPath(name)
        .setDirectory(Digests.computeDigest(listing))
        .setInlineContent(listing)
        .build();
  }
}
