package dev.freezeframe.worker.channel.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketPoolTest {
  @TempDir Path directory;
  private SocketPool pool;
  private SocketPool.Listener first;

  @BeforeEach
  void acquireFirstListener(@TempDir Path idleDirectory) throws IOException {
    pool = new SocketPool(new SocketLoop(), idleDirectory);
    first = pool.acquireListener(directory.resolve("first"));
  }

  @AfterEach
  void closeSockets() {
    pool.getLoop().close();
  }

  @Test
  void movesAnUnusedSocketToTheNextAttempt() throws IOException {
    pool.releaseListener(first, directory.resolve("first"));
    Path file = directory.resolve("second");

    assertThat(pool.acquireListener(file)).isSameAs(first);
    assertThat(directory.resolve("first")).doesNotExist();
    try (var _ = SocketChannel.open(UnixDomainSocketAddress.of(file));
        SocketChannel accepted = first.server().accept()) {
      assertThat(accepted).isNotNull();
    }
  }

  @Test
  void discardsASocketWithAConnectionInItsBacklog() throws IOException {
    SocketChannel.open(UnixDomainSocketAddress.of(directory.resolve("first"))).close();

    assertFirstListenerIsDiscarded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rm first", "chmod 0 first", "ln first other", "rm first; mkdir first"})
  void discardsASocketWhoseFileHasChanged(String command) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-ec", command)
                .directory(directory.toFile())
                .start()
                .waitFor())
        .isZero();

    assertFirstListenerIsDiscarded();
  }

  private void assertFirstListenerIsDiscarded() throws IOException {
    pool.releaseListener(first, directory.resolve("first"));
    assertThat(pool.acquireListener(directory.resolve("second"))).isNotSameAs(first);
  }
}
