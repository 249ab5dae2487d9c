package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.ServerProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CarriersTest {
  @Test
  void virtualThreadsThatWaitForAClassCannotStopANodeOfTwoCores(@TempDir Path dir)
      throws Exception {
    Path options =
        Files.write(
            dir.resolve("node.options"),
            Resources.toByteArray(Resources.getResource(LocalCluster.class, "node.options")));
    Process process =
        ServerProcess.java("@" + options, "-XX:ActiveProcessorCount=2", Race.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
    try {
      assertThat(process.waitFor(30, TimeUnit.SECONDS)).as("it ends").isTrue();
      assertThat(process.exitValue()).as(Files.readString(dir.resolve("log"))).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * The lock's next holder is a virtual thread, and needs a carrier. Two others hold one each, and
   * wait for a class whose initialiser waits for that lock.
   */
  static final class Race {
    private static final Object LOCK = new Object();
    private static int taken;

    private static final class Needed {
      static final int TURN = take();
    }

    private static int take() {
      synchronized (LOCK) {
        return ++taken;
      }
    }

    public static void main(String[] arguments) throws InterruptedException {
      List<Thread> threads = new ArrayList<>();
      CountDownLatch mounted = new CountDownLatch(2);
      Runnable needsTheClass = () -> System.out.println(Needed.TURN);
      synchronized (LOCK) {
        threads.add(onceBlocked(Thread.startVirtualThread(Race::take)));
        threads.add(onceBlocked(Thread.ofPlatform().start(needsTheClass)));
        for (int i = 0; i < 2; i++) {
          threads.add(
              Thread.startVirtualThread(() -> {
                mounted.countDown();
                needsTheClass.run();
              }));
        }
        mounted.await();
      }
      for (Thread thread : threads) {
        thread.join();
      }
    }

    private static Thread onceBlocked(Thread thread) throws InterruptedException {
      while (thread.getState() != Thread.State.BLOCKED) {
        Thread.sleep(1);
      }
      // The state shows a moment before the thread has queued for the lock.
      Thread.sleep(50);
      return thread;
    }
  }
}
