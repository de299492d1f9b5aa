package dev.freezeframe.dap;

import static java.util.Objects.requireNonNullElse;

import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.eclipse.lsp4j.debug.services.IDebugProtocolClient;
import org.eclipse.lsp4j.jsonrpc.Launcher;
import org.eclipse.lsp4j.jsonrpc.MessageConsumer;
import org.eclipse.lsp4j.jsonrpc.debug.DebugLauncher;
import org.eclipse.lsp4j.jsonrpc.messages.RequestMessage;
import org.eclipse.lsp4j.jsonrpc.messages.ResponseError;
import org.eclipse.lsp4j.jsonrpc.messages.ResponseErrorCode;

/** Serves one debug session on a pair of streams. */
public final class DapServer {
  private DapServer() {}

  /** Returns after a {@code disconnect} request or at the end of {@code input}. */
  public static void serveEditor(InputStream input, OutputStream output, ClusterConnector connector)
      throws InterruptedException {
    // Requests and run events share one thread, so a response precedes the events that it causes.
    try (ExecutorService sessionThread = Executors.newSingleThreadExecutor()) {
      CountDownLatch ended = new CountDownLatch(1);
      EditorConnection editor = new EditorConnection();
      DebugAdapter adapter = new DebugAdapter(connector, editor, sessionThread, ended::countDown);
      Launcher<IDebugProtocolClient> launcher =
          new DebugLauncher.Builder<IDebugProtocolClient>()
              .setLocalService(adapter)
              .setRemoteInterface(IDebugProtocolClient.class)
              .setInput(input)
              .setOutput(output)
              .setExecutorService(Executors.newVirtualThreadPerTaskExecutor())
              .setExceptionHandler(DapServer::toResponseError)
              .wrapMessages(consumer -> dispatchRequestsOn(sessionThread, consumer))
              .create();
      editor.setClient(launcher.getRemoteProxy());
      Future<Void> listening = launcher.startListening();
      Thread.startVirtualThread(() -> signalEndOfInput(listening, editor, ended));
      ended.await();
      sessionThread.execute(adapter::close);
    }
  }

  private static void signalEndOfInput(
      Future<Void> listening, EditorConnection editor, CountDownLatch ended) {
    try {
      listening.get();
    } catch (ExecutionException | InterruptedException e) {
      editor.printLines(List.of("Cannot read requests: " + e.getMessage()));
    } finally {
      ended.countDown();
    }
  }

  private static MessageConsumer dispatchRequestsOn(Executor executor, MessageConsumer consumer) {
    return message -> {
      if (message instanceof RequestMessage) {
        executor.execute(() -> consumer.consume(message));
      } else {
        consumer.consume(message);
      }
    };
  }

  private static ResponseError toResponseError(Throwable failure) {
    return new ResponseError(ResponseErrorCode.RequestFailed, describeFailure(failure), null);
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof UnsupportedOperationException) {
      return "the debug adapter does not support this request";
    }
    return cause instanceof NoSuchFileException
        ? cause.getMessage() + ": no such file or directory"
        : requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
