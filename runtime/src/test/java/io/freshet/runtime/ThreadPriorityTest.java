package io.freshet.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPriorityTest {
  private static final int NICENESS_FIELD = 16;

  @Test
  void threadsThatTheLoopStartsHaveTheUsualPriority() throws Exception {
    List<Integer> own = ownAndChilds(ThreadPriority.URGENT);
    assumeTrue(!own.isEmpty(), "this process may not raise priorities");
    assertThat(own).containsExactly(-10, 0);
  }

  @Test
  void threadsThatUpkeepStartsAreUpkeep() throws Exception {
    assumeTrue(niceness() <= 12);
    assertThat(ownAndChilds(ThreadPriority.UPKEEP)).containsExactly(12, 12);
  }

  private static List<Integer> ownAndChilds(ThreadPriority priority) throws Exception {
    return onNewThread(() ->
        priority.take()
            ? List.of(niceness(), onNewThread(ThreadPriorityTest::niceness))
            : List.of());
  }

  private static <T> T onNewThread(Callable<T> work) throws Exception {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().start(task);
    return task.get();
  }

  private static int niceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICENESS_FIELD]);
  }
}
