package dev.freezeframe.client.storage;

/** The number of files and symbolic links that a download wrote, and their total size. */
public record DownloadResult(int fileCount, long sizeBytes) {}
