package dev.freezeframe.worker.channel;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The Python task library, which the worker's jar contains. */
public final class PythonSdk {
  private static final String PACKAGE_NAME = "freezeframe";
  private static final List<String> FILE_NAMES =
      List.of("__init__.py", "_connection.py", "_task.py");

  private PythonSdk() {}

  /** Writes the package into {@code directory}, which the caller puts on {@code PYTHONPATH}. */
  public static void installPackage(Path directory) throws IOException {
    Path packageDirectory = Files.createDirectories(directory.resolve(PACKAGE_NAME));
    for (String fileName : FILE_NAMES) {
      String resourceName = "/python/" + PACKAGE_NAME + "/" + fileName;
      try (InputStream resource = PythonSdk.class.getResourceAsStream(resourceName)) {
        if (resource == null) {
          throw new IOException("the worker's jar lacks the resource " + resourceName);
        }
        Files.write(packageDirectory.resolve(fileName), resource.readAllBytes());
      }
    }
  }
}
