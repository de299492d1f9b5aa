import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Exits with 0 if the work ends, and with 3 after a timeout of 6 s. */
public class Timeouts {
  public static void main(String[] arguments) throws Exception {
    Process work = new ProcessBuilder("waits", "work").start();
    // A thread in read must not count against the task.
    Thread.ofPlatform().daemon().start(() -> work.inputReader().lines().count());
    CompletableFuture<?> end = work.onExit();
    try {
      if (arguments[0].equals("virtual_thread")) {
        Executors.newVirtualThreadPerTaskExecutor()
            .submit(() -> end.get(6, TimeUnit.SECONDS))
            .get();
      } else {
        end.get(6, TimeUnit.SECONDS);
      }
    } catch (TimeoutException | java.util.concurrent.ExecutionException e) {
      System.exit(3);
    }
  }
}
