package dev.freezeframe.api.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects outputs, directories that contain outputs, or paths inside outputs. None selects all. */
public record DownloadRequest(@Nullable List<String> paths) {}
