package dev.freezeframe.artifact.transfer;

import static dev.freezeframe.transport.NodeRole.COORDINATOR;
import static dev.freezeframe.transport.NodeRole.WORKER;

import com.google.protobuf.Empty;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.BundleIdList;
import dev.freezeframe.protocol.ConsumerRequest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.HostComparisonRequest;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.LayerPrefetch;
import dev.freezeframe.protocol.LayerRequest;
import dev.freezeframe.protocol.LogSearchRequest;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.RangeRequest;
import dev.freezeframe.protocol.ReplicationRequest;
import dev.freezeframe.protocol.SavedLogRange;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.SpecificationBatch;
import dev.freezeframe.protocol.SpecificationBatchRequest;
import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerAddressList;
import dev.freezeframe.protocol.WorkerIdList;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.StreamMethod;

/** The remote methods of storage and execution. Replies on streams are length-delimited. */
public final class StorageMethods {
  /** Shows that a worker is alive, and how much it can store. */
  public static final RpcMethod<Empty, StorageStatus> PING =
      RpcMethod.of("storage.ping", Empty.parser(), StorageStatus.parser(), COORDINATOR, WORKER);

  static final StreamMethod<BlobRequest> GET_BLOBS =
      StreamMethod.of("storage.getBlobs", BlobRequest.parser(), COORDINATOR, WORKER);

  /** Carries {@link dev.freezeframe.protocol.ByteRange}s of one blob. */
  static final StreamMethod<RangeRequest> GET_RANGES =
      StreamMethod.of("storage.getRanges", RangeRequest.parser(), WORKER);

  /** Carries {@link PutFrame}s. */
  static final StreamMethod<PutRequest> PUT_BLOBS =
      StreamMethod.of("storage.putBlobs", PutRequest.parser(), COORDINATOR, WORKER);

  /** Replies with {@link Empty} once the files are cached. */
  static final StreamMethod<PrefetchRequest> PREFETCH =
      StreamMethod.of("storage.prefetch", PrefetchRequest.parser(), COORDINATOR);

  /** Replies with {@link Empty} once the overlay layer is cached. */
  public static final StreamMethod<LayerPrefetch> PREFETCH_LAYER =
      StreamMethod.of("storage.prefetchLayer", LayerPrefetch.parser(), COORDINATOR);

  /** Verifies blobs, and replies with a {@link DigestList} of those that are absent or corrupt. */
  static final StreamMethod<DigestList> FIND_MISSING =
      StreamMethod.of("storage.findMissing", DigestList.parser(), COORDINATOR, WORKER);

  /** Replies with the {@link Incarnation} that has pinned the bundle. */
  static final StreamMethod<ReplicationRequest> REPLICATE =
      StreamMethod.of("storage.replicate", ReplicationRequest.parser(), COORDINATOR);

  /** Replies with a {@link dev.freezeframe.protocol.SharedPinReceipt}. */
  static final StreamMethod<SharedPinRequest> SHARE_PINS =
      StreamMethod.of("storage.sharePins", SharedPinRequest.parser(), COORDINATOR);

  /** Replies with a {@link dev.freezeframe.protocol.HostComparison}. */
  public static final StreamMethod<HostComparisonRequest> COMPARE_HOST_FILES =
      StreamMethod.of("storage.compareHostFiles", HostComparisonRequest.parser(), COORDINATOR);

  /** Replies with a {@link PinInventory}. */
  public static final StreamMethod<Empty> LIST_PINS =
      StreamMethod.of("storage.listPins", Empty.parser(), COORDINATOR);

  /** Replies with a {@link PinInventory} of those bundles, after looking for their files. */
  public static final StreamMethod<BundleIdList> CHECK_PINS =
      StreamMethod.of("storage.checkPins", BundleIdList.parser(), COORDINATOR);

  static final StreamMethod<PinInventory> UNPIN =
      StreamMethod.of("storage.unpin", PinInventory.parser(), COORDINATOR);

  /** Replies with a {@link TaskLogPage}. */
  public static final StreamMethod<TaskLogRequest> READ_LOG =
      StreamMethod.of("storage.readLog", TaskLogRequest.parser(), COORDINATOR);

  /** Replies with a {@code LogSearchReply}. */
  public static final StreamMethod<LogSearchRequest> SEARCH_LOGS =
      StreamMethod.of("storage.searchLogs", LogSearchRequest.parser(), COORDINATOR);

  /** Replies with a {@code BytesValue}, which holds a prefix of the range. */
  public static final StreamMethod<SavedLogRange> READ_CHANNEL_LOG =
      StreamMethod.of("storage.readChannelLog", SavedLogRange.parser(), WORKER);

  /** Replies with the {@link dev.freezeframe.protocol.SavedBundle} of a destroyed attempt's log. */
  public static final StreamMethod<AttemptId> DESCRIBE_LOG =
      StreamMethod.of("storage.describeLog", AttemptId.parser(), COORDINATOR);

  /** Served by the leader, which refuses an attempt that is not current. */
  public static final RpcMethod<AttemptId, AttemptSpecification> GET_SPECIFICATION =
      RpcMethod.of(
          "storage.getSpecification", AttemptId.parser(), AttemptSpecification.parser(), WORKER);

  /** Like {@link #GET_SPECIFICATION}, for attempts that were assigned together. */
  public static final RpcMethod<SpecificationBatchRequest, SpecificationBatch> GET_SPECIFICATIONS =
      RpcMethod.of(
          "storage.getSpecifications",
          SpecificationBatchRequest.parser(),
          SpecificationBatch.parser(),
          WORKER);

  /** Asks the leader for the files of one overlay layer of an assigned attempt. */
  public static final RpcMethod<LayerRequest, LayerContent> GET_LAYER =
      RpcMethod.of("storage.getLayer", LayerRequest.parser(), LayerContent.parser(), WORKER);

  /** Asks the leader for the holders of a current attempt's bundle. */
  public static final RpcMethod<AttemptId, WorkerAddressList> LOCATE_BUNDLE =
      RpcMethod.of("storage.locateBundle", AttemptId.parser(), WorkerAddressList.parser(), WORKER);

  /**
   * Asks the leader for the planned worker, if any, of the task that joins an attempt's outputs.
   */
  public static final RpcMethod<ConsumerRequest, WorkerAddressList> LOCATE_CONSUMER =
      RpcMethod.of(
          "storage.locateConsumer", ConsumerRequest.parser(), WorkerAddressList.parser(), WORKER);

  /** Asks the leader for a few random workers that may store a copy for the given one. */
  public static final RpcMethod<WorkerAddress, WorkerAddressList> SAMPLE_PEERS =
      RpcMethod.of(
          "storage.samplePeers", WorkerAddress.parser(), WorkerAddressList.parser(), WORKER);

  /** Asks the leader to audit the caller's pins, because one is damaged. */
  public static final RpcMethod<Empty, Empty> REPORT_DAMAGE =
      RpcMethod.of("storage.reportDamage", Empty.parser(), Empty.parser(), WORKER);

  /** Asks the leader to audit workers that do not answer the caller. */
  public static final RpcMethod<WorkerIdList, Empty> REPORT_UNREACHABLE =
      RpcMethod.of("storage.reportUnreachable", WorkerIdList.parser(), Empty.parser(), WORKER);

  private StorageMethods() {}
}
