package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.protocol.User;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A client that finds the leader closes its connections to the other replicas at any moment. */
class AbortedConnectionTest {
  private final AtomicInteger effectCount = new AtomicInteger();

  @AutoClose
  private final ApiCluster cluster =
      new ApiCluster(
          router ->
              router.post(
                  "/effect",
                  User.Role.VIEWER,
                  exchange -> exchange.sendJson(effectCount.incrementAndGet())));

  @Test
  void unrepeatableRequestIsSentAgainIfItsConnectionIsClosedJustAfterTheHandshake()
      throws Exception {
    ClusterConnection connection = cluster.connect(ADMIN_TOKEN).getConnection();
    int requestCount = 0;
    boolean aborted = false;
    while (!aborted) {
      var request =
          new FutureTask<>(
              () -> connection.send(ApiCall.post("/effect").withoutRetry(), Integer.class));
      aborted = tryCloseAfterHandshake(connection, Thread.ofPlatform().start(request));

      assertThat(request.get()).isEqualTo(++requestCount);
    }
  }

  /**
   * No public event separates the handshake from the request, but the lock of the client's leader
   * tracker does. Returns false if {@code sender} has passed that point before the lock was taken.
   */
  private static boolean tryCloseAfterHandshake(ClusterConnection connection, Thread sender)
      throws Exception {
    Object tracker = readField(connection, "tracker");
    var watchedConnections = (Map<?, ?>) readField(tracker, "startNanosByConnection");
    while (sender.isAlive()) {
      synchronized (tracker) {
        if (!watchedConnections.isEmpty()) {
          await().atMost(TIMEOUT).until(() -> isBlockedIn(sender, "unwatchConnection"));
          ((AutoCloseable) watchedConnections.keySet().iterator().next()).close();
          return true;
        }
      }
      Thread.onSpinWait();
    }
    return false;
  }

  private static boolean isBlockedIn(Thread thread, String methodName) {
    return thread.getState() == Thread.State.BLOCKED
        && thread.getStackTrace()[0].getMethodName().equals(methodName);
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
