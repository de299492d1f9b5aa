package dev.freezeframe.worker.observation;

import java.io.IOException;

/** The files in a task's roots that have no content yet. The methods that fill them block. */
public interface MissingFiles {
  /** Reports content that cannot be fetched or written. */
  final class FillException extends IOException {
    private static final long serialVersionUID = 1;

    public FillException(Throwable cause) {
      super("cannot fetch a file that the task uses: " + cause.getMessage(), cause);
    }
  }

  boolean hasMissingFiles();

  /** Returns false if no missing file has {@code name} as the last part of its path. */
  boolean mayHaveName(String name);

  /** Does nothing unless the file with this status is missing. */
  void fillFile(long inode, long sizeBytes) throws FillException;

  /** {@code path} is absolute, and has no symbolic link. */
  void fillDirectory(String path) throws IOException;

  void fillAllFiles() throws IOException;
}
