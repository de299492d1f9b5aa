package dev.freezeframe.cli.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Tells what kind of file a standard stream of this process is. */
public enum StandardStream {
  INPUT("/dev/fd/0"),
  OUTPUT("/dev/fd/1"),
  ERROR("/dev/fd/2");

  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int CHARACTER_DEVICE = 0x2000;
  private static final int FIFO = 0x1000;

  private final String devicePath;

  /** Every line of progress asks for it, and the answer takes a system call. */
  @SuppressWarnings("ImmutableEnumChecker")
  private volatile @Nullable Boolean showsColors;

  StandardStream(String devicePath) {
    this.devicePath = devicePath;
  }

  /** Unlike {@code System.console()}, this tests one stream alone. */
  public boolean isTerminal() {
    try {
      return readFileType() == CHARACTER_DEVICE
          && !Files.isSameFile(Path.of(devicePath), Path.of("/dev/null"));
    } catch (IOException _) {
      return false;
    }
  }

  public boolean supportsEscapeSequences() {
    return isTerminal() && !"dumb".equals(System.getenv("TERM"));
  }

  public boolean showsColors() {
    Boolean answer = showsColors;
    if (answer == null) {
      answer = supportsEscapeSequences() && System.getenv().getOrDefault("NO_COLOR", "").isEmpty();
      showsColors = answer;
    }
    return answer;
  }

  public boolean isPipe() {
    try {
      return readFileType() == FIFO;
    } catch (IOException _) {
      return false;
    }
  }

  private int readFileType() throws IOException {
    return (Integer) Files.getAttribute(Path.of(devicePath), "unix:mode") & FILE_TYPE_MASK;
  }
}
