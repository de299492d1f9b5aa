package dev.freezeframe.worker.linux;

/** Reads a value from an open file. */
public interface FileParser<T> {
  T parseFile(Descriptor file) throws ErrnoException;
}
