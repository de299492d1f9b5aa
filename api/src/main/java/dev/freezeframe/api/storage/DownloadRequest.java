package dev.freezeframe.api.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects outputs, directories that contain outputs, or paths inside outputs. None selects all. */
public record DownloadRequest(@Nullable List<String> paths) {
  /** Keeps a Ninja build's {@code /src/x} apart from {@code src/x} in its build directory. */
  public static final String ABSOLUTE_PATH_DIRECTORY = ".absolute";
}
