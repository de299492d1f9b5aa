package dev.freezeframe.worker.overlay;

import dev.freezeframe.protocol.Digest;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A read-only layer on disk.
 *
 * @param directories what the worker reads, topmost first
 * @param mountedDirectories those, and the ones of {@link RestrictedDirectories}
 * @param restrictedModes by absolute path, the modes of the directories that have another one on
 *     disk
 * @param hardLinks for each file with several names in the layer, all of them, relative to it
 * @param newestTimeNanos the latest modification time that some machine's clock can have assigned
 * @param largeFileDigests by absolute path. Smaller files are hashed if a task reads them.
 * @param linkNames the last name in the path of each symbolic link
 * @param placeholders those of this layer and of its base
 */
public record Layer(
    List<Path> directories,
    List<Path> mountedDirectories,
    Map<Path, Integer> restrictedModes,
    SequencedMap<Path, List<Path>> hardLinks,
    long newestTimeNanos,
    Map<Path, Digest> largeFileDigests,
    Set<String> linkNames,
    List<Placeholders> placeholders) {
  /** Describes a layer all of whose files have their content. */
  public Layer(
      List<Path> directories,
      List<Path> mountedDirectories,
      Map<Path, Integer> restrictedModes,
      SequencedMap<Path, List<Path>> hardLinks,
      long newestTimeNanos,
      Map<Path, Digest> largeFileDigests,
      Set<String> linkNames) {
    this(
        directories,
        mountedDirectories,
        restrictedModes,
        hardLinks,
        newestTimeNanos,
        largeFileDigests,
        linkNames,
        List.of());
  }

  public static List<Path> listDirectories(List<Layer> layers) {
    return layers.stream().flatMap(layer -> layer.directories().stream()).toList();
  }

  public static List<Path> listMountedDirectories(List<Layer> layers) {
    return layers.stream().flatMap(layer -> layer.mountedDirectories().stream()).toList();
  }

  static Map<Path, Integer> collectRestrictedModes(List<Layer> layers) {
    Map<Path, Integer> modes = new HashMap<>();
    layers.forEach(layer -> modes.putAll(layer.restrictedModes()));
    return modes;
  }

  /** Returns this layer of changes together with {@code base}. Neither has hard links. */
  Layer stackOn(Layer base) {
    Map<Path, Digest> digests = new HashMap<>(base.largeFileDigests);
    digests.putAll(largeFileDigests);
    Set<String> names = new HashSet<>(base.linkNames);
    names.addAll(linkNames);
    return new Layer(
        listDirectories(List.of(this, base)),
        listMountedDirectories(List.of(this, base)),
        collectRestrictedModes(List.of(this, base)),
        hardLinks,
        Math.max(newestTimeNanos, base.newestTimeNanos),
        digests,
        names,
        Stream.concat(placeholders.stream(), base.placeholders.stream()).toList());
  }
}
