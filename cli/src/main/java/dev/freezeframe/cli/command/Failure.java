package dev.freezeframe.cli.command;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.client.ClientException;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.transport.config.InvalidConfigException;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;

/** How an exception is shown to the user: an exit code, a message and a JSON document. */
public record Failure(ExitCode exitCode, String message, Object document) {
  public static Failure fromException(Exception exception) {
    String message = requireNonNullElse(exception.getMessage(), exception.toString());
    return switch (exception) {
      case CommandException e -> create(e.getExitCode(), e.getErrorCode(), message);
      case ClientException e -> new Failure(toExitCode(e.getKind()), message, e.getError());
      case CommandLine.ParameterException _ ->
          create(ExitCode.INVALID_INPUT, "invalid_usage", message);
      case InvalidWorkflowException _ ->
          create(ExitCode.INVALID_INPUT, "invalid_workflow", message);
      case InvalidConfigException _ -> create(ExitCode.INVALID_INPUT, "invalid_input", message);
      case InvalidTreeException _ -> forInvalidPath(message);
      case UncheckedIOException e -> fromException(requireNonNull(e.getCause()));
      case CompletionException e when e.getCause() instanceof Exception cause ->
          fromException(cause);
      case NoSuchFileException _ -> forInvalidPath(message + ": no such file or directory");
      case AccessDeniedException _ -> forInvalidPath(message + ": permission denied");
      case FileAlreadyExistsException _ -> forInvalidPath(message + ": file exists");
      case IOException _ -> create(ExitCode.FAILED, "io_error", message);
      case InterruptedException _ ->
          create(ExitCode.UNREACHABLE, "interrupted", "the command was interrupted");
      default -> create(ExitCode.UNREACHABLE, "internal", formatStackTrace(exception));
    };
  }

  private static ExitCode toExitCode(ClientException.Kind kind) {
    return switch (kind) {
      case REFUSED -> ExitCode.INVALID_INPUT;
      case STALE_EPOCH -> ExitCode.STALE_EPOCH;
      case UNAUTHORIZED -> ExitCode.NOT_AUTHORIZED;
      case UNREACHABLE, OUTCOME_UNKNOWN -> ExitCode.UNREACHABLE;
    };
  }

  private static Failure forInvalidPath(String message) {
    return create(ExitCode.INVALID_INPUT, "invalid_input", message);
  }

  private static Failure create(ExitCode exitCode, String errorCode, String message) {
    return new Failure(
        exitCode, message, new TreeMap<>(Map.of("error", errorCode, "message", message)));
  }

  private static String formatStackTrace(Exception exception) {
    StringWriter text = new StringWriter();
    exception.printStackTrace(new PrintWriter(text));
    return text.toString().stripTrailing();
  }
}
