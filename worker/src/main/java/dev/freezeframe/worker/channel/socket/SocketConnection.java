package dev.freezeframe.worker.channel.socket;

import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.Reply;
import dev.freezeframe.worker.channel.endpoint.TaskConnection;
import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** Reads request frames from one connection and writes reply frames, on the loop's thread. */
final class SocketConnection implements TaskConnection {
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final SocketLoop loop;
  private final Endpoint endpoint;
  private final SocketChannel socket;
  private final SelectionKey key;
  private final RequestBudget budget;
  private final Consumer<SocketConnection> onClosed;
  private final ByteBuffer lengthField = ByteBuffer.allocate(Integer.BYTES);
  private ByteBuffer request = EMPTY;
  private ByteBuffer unwrittenReply = EMPTY;
  private boolean callInProgress;
  private boolean inputEnded;
  private int chargedBytes;
  private int chargedReplyBytes;

  SocketConnection(
      SocketLoop loop,
      Endpoint endpoint,
      SocketChannel socket,
      RequestBudget budget,
      Consumer<SocketConnection> onClosed)
      throws IOException {
    this.loop = loop;
    this.endpoint = endpoint;
    this.socket = socket;
    this.budget = budget;
    this.onClosed = onClosed;
    this.key = loop.registerSocket(socket);
    key.interestOps(SelectionKey.OP_READ).attach((Runnable) this::handleReadiness);
  }

  @Override
  public void sendReply(Reply reply) {
    loop.execute(() -> startReply(reply));
  }

  void refuseAndClose(String reason) {
    if (!unwrittenReply.hasRemaining()) {
      startReply(new Reply.Refusal(reason));
    }
    close();
  }

  void close() {
    if (socket.isOpen()) {
      if (callInProgress || hasUnreadInput()) {
        endpoint.reportAbandonedCall();
      }
      SocketLoop.closeSocket(socket);
      releaseBudget();
      onClosed.accept(this);
      endpoint.handleDisconnect(this);
    }
  }

  private boolean hasUnreadInput() {
    try {
      return !inputEnded && socket.read(ByteBuffer.allocate(1)) > 0;
    } catch (IOException _) {
      return false;
    }
  }

  private void handleReadiness() {
    if (key.isValid() && key.isWritable()) {
      continueReply();
    }
    if (key.isValid() && key.isReadable()) {
      try {
        readInput();
      } catch (ProtocolException e) {
        refuseAndClose(String.valueOf(e.getMessage()));
      } catch (IOException e) {
        close();
      }
    }
  }

  private void readInput() throws IOException {
    boolean beginsRequest = !callInProgress && lengthField.hasRemaining();
    if (beginsRequest && !budget.admitRequest(key)) {
      return;
    }
    ByteBuffer input = loop.getTransferBuffer();
    if (socket.read(input) < 0) {
      endInput();
      return;
    }
    input.flip();
    boolean complete = !callInProgress && assembleRequest(input);
    if (input.hasRemaining()) {
      throw new ProtocolException("a request arrived before the reply to the previous one");
    }
    if (complete) {
      ByteBuffer frame = request.flip();
      lengthField.clear();
      request = EMPTY;
      startCall(frame);
    }
  }

  /**
   * Cancels a waiting call. The reply of an executed one is written first: it may hold messages.
   */
  private void endInput() {
    inputEnded = true;
    key.interestOps(key.interestOps() & ~SelectionKey.OP_READ);
    endpoint.handleDisconnect(this);
    // A reply that the endpoint has sent is ahead of this action in the loop's queue.
    loop.execute(
        () -> {
          if (!unwrittenReply.hasRemaining()) {
            close();
          }
        });
  }

  /** Consumes the bytes of the current request, and returns whether it is complete. */
  private boolean assembleRequest(ByteBuffer input) throws ProtocolException {
    if (lengthField.hasRemaining()) {
      if (!fillBuffer(lengthField, input)) {
        return false;
      }
      long frameBytes = Integer.toUnsignedLong(lengthField.getInt(0));
      if (frameBytes > TaskLimits.MAX_REQUEST_BYTES) {
        throw new ProtocolException(
            "request of %d bytes exceeds the limit of %d bytes"
                .formatted(frameBytes, TaskLimits.MAX_REQUEST_BYTES));
      }
      request = ByteBuffer.allocate((int) frameBytes);
      chargedBytes = request.capacity();
      budget.chargeBytes(chargedBytes);
    }
    return fillBuffer(request, input);
  }

  private void startCall(ByteBuffer frame) {
    callInProgress = true;
    try {
      endpoint.handleRequest(this, RequestDecoder.decodeRequest(frame));
    } catch (ProtocolException e) {
      startReply(new Reply.Refusal(String.valueOf(e.getMessage())));
    }
  }

  private void startReply(Reply reply) {
    unwrittenReply = ReplyEncoder.encodeReply(reply);
    continueReply();
  }

  private void continueReply() {
    ByteBuffer output = loop.getTransferBuffer();
    fillBuffer(output, unwrittenReply.duplicate());
    try {
      unwrittenReply.position(unwrittenReply.position() + socket.write(output.flip()));
    } catch (IOException e) {
      close();
      return;
    }
    if (unwrittenReply.hasRemaining()) {
      if (chargedReplyBytes == 0) {
        chargedReplyBytes = unwrittenReply.capacity();
        endpoint.chargeReplyBytes(chargedReplyBytes);
      }
      key.interestOps((inputEnded ? 0 : SelectionKey.OP_READ) | SelectionKey.OP_WRITE);
    } else if (inputEnded) {
      close();
    } else {
      key.interestOps(SelectionKey.OP_READ);
      unwrittenReply = EMPTY;
      callInProgress = false;
      releaseBudget();
    }
  }

  private void releaseBudget() {
    budget.releaseBytes(chargedBytes);
    chargedBytes = 0;
    if (chargedReplyBytes > 0) {
      endpoint.releaseReplyBytes(chargedReplyBytes);
      chargedReplyBytes = 0;
    }
  }

  /** Moves as many bytes as fit, and returns whether {@code target} is full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuffer source) {
    int limit = source.limit();
    source.limit(source.position() + Math.min(target.remaining(), source.remaining()));
    target.put(source);
    source.limit(limit);
    return !target.hasRemaining();
  }
}
