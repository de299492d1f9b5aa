package dev.freezeframe.api;

/** The media types of the HTTP API's bodies. */
public final class MediaTypes {
  public static final String JSON = "application/json";
  public static final String PROTOBUF = "application/x-protobuf";
  public static final String GZIP = "application/gzip";

  private MediaTypes() {}
}
