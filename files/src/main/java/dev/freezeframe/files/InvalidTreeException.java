package dev.freezeframe.files;

import java.io.IOException;

/**
 * Files that cannot be represented as a tree, or a tree that cannot be written. Retrying does not
 * help.
 */
public class InvalidTreeException extends IOException {
  private static final long serialVersionUID = 1;

  public InvalidTreeException(String message) {
    super(message);
  }
}
