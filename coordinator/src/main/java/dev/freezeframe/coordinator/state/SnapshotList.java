package dev.freezeframe.coordinator.state;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;

/**
 * A list whose immutable snapshots share storage with it. Taking one copies a reference per chunk,
 * and the next write to a chunk copies that chunk.
 */
public final class SnapshotList<T> extends AbstractList<T> implements RandomAccess {
  private static final int CHUNK_SIZE = 256;

  private final List<List<T>> chunks;
  private final BitSet sharedChunks = new BitSet();
  private int size;

  public SnapshotList(List<T> elements) {
    this(new ArrayList<>(), 0);
    addAll(elements);
  }

  private SnapshotList(List<List<T>> chunks, int size) {
    this.chunks = chunks;
    this.size = size;
  }

  public List<T> takeSnapshot() {
    sharedChunks.set(0, chunks.size());
    return Collections.unmodifiableList(new SnapshotList<>(List.copyOf(chunks), size));
  }

  @Override
  public T get(int index) {
    return chunks.get(index / CHUNK_SIZE).get(index % CHUNK_SIZE);
  }

  @Override
  public T set(int index, T element) {
    return getWritableChunk(index / CHUNK_SIZE).set(index % CHUNK_SIZE, element);
  }

  @Override
  public boolean add(T element) {
    if (size % CHUNK_SIZE == 0) {
      chunks.add(new ArrayList<>());
    }
    return getWritableChunk(size++ / CHUNK_SIZE).add(element);
  }

  /** Appends {@code count} times {@code element}, in chunks that share their storage. */
  public void addCopies(int count, T element) {
    int expectedSize = size + count;
    List<T> fullChunk = Collections.nCopies(CHUNK_SIZE, element);
    while (size < expectedSize) {
      if (size % CHUNK_SIZE == 0 && expectedSize - size >= CHUNK_SIZE) {
        sharedChunks.set(chunks.size());
        chunks.add(fullChunk);
        size += CHUNK_SIZE;
      } else {
        add(element);
      }
    }
  }

  @Override
  public int size() {
    return size;
  }

  private List<T> getWritableChunk(int chunkIndex) {
    if (sharedChunks.get(chunkIndex)) {
      sharedChunks.clear(chunkIndex);
      chunks.set(chunkIndex, new ArrayList<>(chunks.get(chunkIndex)));
    }
    return chunks.get(chunkIndex);
  }
}
