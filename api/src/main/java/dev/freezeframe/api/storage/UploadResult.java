package dev.freezeframe.api.storage;

/** A completed upload. Its opaque ID is valid for a submission or a restart for several minutes. */
public record UploadResult(String uploadId) {}
