package dev.freezeframe.coordinator.node;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.http.ApiException;
import dev.freezeframe.coordinator.http.SourceUploads;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SourceReplacement;

/** The uploads of a node without a storage service. */
final class NoSourceUploads implements SourceUploads {
  @Override
  public SavedBundle getSavedBundle(String uploadId) {
    throw new ApiException(ErrorCode.NOT_FOUND, "there is no upload " + uploadId);
  }

  @Override
  public SourceReplacement prepareReplacement(RunView run, String uploadId) {
    return SourceReplacement.newBuilder().setSaved(getSavedBundle(uploadId)).build();
  }
}
