package dev.freezeframe.cli.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAware;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.LifeCycle;
import dev.freezeframe.coordinator.warmup.ProtocolWarmUp;

/** Sends logs to standard error. Logback finds it as a service, so no XML parser is loaded. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  /** Control characters are replaced, so a task ID cannot forge a log line. */
  private static final String TEXT_PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0} %replace(%msg %kvp){'\\p{Cntrl}',' '}%n";

  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setTarget("System.err");
    console.setEncoder(startComponent(createEncoder()));
    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(startComponent(new NonBlockingAppender(startComponent(console))));
    root.setLevel(Level.WARN);
    // SOFAJRaft warns about every failed request to a replica that is down.
    loggers.getLogger("com.alipay.sofa.jraft").setLevel(Level.ERROR);
    loggers
        .getLogger("dev.freezeframe")
        .setLevel(Level.toLevel(System.getenv("FREEZEFRAME_LOG_LEVEL"), Level.INFO));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static Encoder<ILoggingEvent> createEncoder() {
    if ("json".equals(System.getenv("FREEZEFRAME_LOG_FORMAT"))) {
      JsonEncoder encoder = new JsonEncoder();
      encoder.setWithSequenceNumber(false);
      encoder.setWithNanoseconds(false);
      encoder.setWithContext(false);
      encoder.setWithMessage(false);
      encoder.setWithArguments(false);
      encoder.setWithFormattedMessage(true);
      return encoder;
    }
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern(TEXT_PATTERN);
    return encoder;
  }

  private <T extends ContextAware & LifeCycle> T startComponent(T component) {
    component.setContext(getContext());
    component.start();
    return component;
  }

  /**
   * Drops events instead of letting a slow disk stall the control thread. Errors are written at
   * once, since the node may halt after one.
   */
  private static final class NonBlockingAppender extends AsyncAppender {
    private static final int QUEUE_CAPACITY = 8_192;

    private final Appender<ILoggingEvent> target;

    NonBlockingAppender(Appender<ILoggingEvent> target) {
      this.target = target;
      setContext(target.getContext());
      addAppender(target);
      setQueueSize(QUEUE_CAPACITY);
      setNeverBlock(true);
      addFilter(new LogRateLimiter(System::nanoTime));
    }

    @Override
    protected void append(ILoggingEvent event) {
      if (event.getLevel().isGreaterOrEqual(Level.ERROR)) {
        target.doAppend(event);
      } else if (event.getLevel().isGreaterOrEqual(Level.WARN)
          || !event.getThreadName().equals(ProtocolWarmUp.THREAD_NAME)) {
        super.append(event);
      }
    }
  }
}
