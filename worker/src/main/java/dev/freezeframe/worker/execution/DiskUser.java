package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One attempt's files, and whether it could write while the disk was full. Thread-safe. */
final class DiskUser {
  final AttemptId attempt;
  final BooleanSupplier isAwaitingMessage;

  private final Supplier<List<Path>> paths;
  private boolean isLaunched;
  private OptionalLong stoppedNanos = OptionalLong.empty();
  private long thawCount;
  private boolean sawFullDisk;
  private long peakBytes;
  private long peakOthersBytes;
  private long peakTotalBytes;
  private AttemptId largestUser;

  /** {@code paths} lists the files and directories that the attempt writes. */
  DiskUser(AttemptId attempt, Supplier<List<Path>> paths, BooleanSupplier isAwaitingMessage) {
    this.attempt = attempt;
    this.largestUser = attempt;
    this.paths = paths;
    this.isAwaitingMessage = isAwaitingMessage;
  }

  synchronized void recordLaunch() {
    isLaunched = true;
  }

  /** Returns the action that records the stop, which has no effect after a thaw. */
  synchronized Runnable beginStop() {
    long expectedThawCount = thawCount;
    return () -> recordStop(expectedThawCount);
  }

  private synchronized void recordStop(long expectedThawCount) {
    if (thawCount == expectedThawCount && stoppedNanos.isEmpty()) {
      stoppedNanos = OptionalLong.of(System.nanoTime());
    }
  }

  synchronized void recordThaw() {
    thawCount++;
    stoppedNanos = OptionalLong.empty();
  }

  /** Records that the disk was full at some time after {@code startNanos}. */
  synchronized void recordFullDisk(long startNanos) {
    sawFullDisk |=
        isLaunched && (stoppedNanos.isEmpty() || stoppedNanos.getAsLong() - startNanos > 0);
  }

  synchronized boolean hasSeenFullDisk() {
    return sawFullDisk;
  }

  /** Records what this attempt and all others held during a shortage. */
  synchronized void recordUsage(long ownBytes, long othersBytes, AttemptId largestUser) {
    if (ownBytes + othersBytes > peakTotalBytes) {
      peakTotalBytes = ownBytes + othersBytes;
      this.largestUser = largestUser;
    }
    peakBytes = Math.max(peakBytes, ownBytes);
    peakOthersBytes = Math.max(peakOthersBytes, othersBytes);
  }

  /** Returns the attempt, perhaps this one, that held the most when the disk was fullest. */
  synchronized AttemptId getLargestUser() {
    return largestUser;
  }

  synchronized long getPeakBytes() {
    return peakBytes;
  }

  synchronized long getPeakOthersBytes() {
    return peakOthersBytes;
  }

  /** Visits every file, and counts each as its size or as {@code minFileBytes} if that is more. */
  long measureBytes(long minFileBytes) {
    var counter = new ByteCounter(minFileBytes);
    for (Path path : paths.get()) {
      try {
        Files.walkFileTree(path, counter);
      } catch (IOException _) {
        // The task is changing the tree, so any count is an estimate.
      }
    }
    return counter.totalBytes;
  }

  private static final class ByteCounter extends SimpleFileVisitor<Path> {
    private final long minFileBytes;
    long totalBytes;

    ByteCounter(long minFileBytes) {
      this.minFileBytes = minFileBytes;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
      return visitFile(directory, attributes);
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      totalBytes += Math.max(attributes.size(), minFileBytes);
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      return FileVisitResult.CONTINUE;
    }
  }
}
