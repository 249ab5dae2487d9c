package io.freshet.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuShareTest {
  @TempDir Path proc;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // The seconds of one second: all, busy, stolen, ran, waited. Then the share.
    "idle,                                  2, 0.1, 0,   0.05, 0.01, 0.99",
    "idle on a host that is slow to wake it, 2, 0.1, 0.2, 0.05, 0.01, 0.89",
    "full of its own work,                  2, 2,   0,   1.9,  9,    1",
    "a hub whose network is tunnelled,      2, 1.6, 0,   1.1,  2,    1",
    "beside a program of low priority,      2, 2,   0,   0.5,  0.05, 0.91",
    "half is stolen,                        2, 0.9, 1,   0.8,  1,    0.5",
    "a fifth of one core,                   1, 1,   0,   0.2,  4,    0.3",
  })
  void onlyWhatOthersTakeCounts(
      String name, double all, double busy, double stolen, double ran, double waited, double left) {
    CpuShare share = new CpuShare();
    for (int period = 0; period < 100; period++) {
      share.add(new CpuCounters.Period(all, busy, stolen, ran, waited), CpuShare.PERIOD);
    }
    assertThat(share.share()).isCloseTo(left, within(0.01));
  }

  @Test
  void oneLateSampleOfAStarvedNodeCountsForAllItsTime() {
    CpuShare starved = new CpuShare();
    starved.add(new CpuCounters.Period(20, 20, 0, 2, 100), Duration.ofSeconds(20));
    assertThat(starved.share()).isLessThan(0.5);
  }

  @Test
  void countsOnlyItsOwnCoresAndOutlastsThreads() throws IOException {
    Files.createDirectories(proc.resolve("self"));
    Files.writeString(proc.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t0,2-2\n");
    CpuCounters counters = new CpuCounters(proc);
    cores(0);
    thread(1, "5000000000 1000000000 7");
    thread(2, "9000000000 9000000000 7");
    assertThat(counters.next().all()).isZero();

    cores(100);
    thread(1, "5500000000 3000000000 9");
    Files.delete(proc.resolve("self/task/2/schedstat"));
    thread(3, "250000000 0 1");

    assertThat(counters.next()).isEqualTo(new CpuCounters.Period(8, 4, 2, 0.75, 2));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsThisMachinesCounters() throws IOException {
    assertThat(new CpuCounters(Path.of("/proc")).next().ran()).isPositive();
    assertThat(new CpuCounters(Path.of("/proc")).coresId())
        .isEqualTo(new CpuCounters(Path.of("/proc")).coresId())
        .isNotZero();
  }

  private void cores(int ticks) throws IOException {
    String counts = " %1$d 0 %1$d %1$d 0 0 0 %1$d 0 0\n".formatted(ticks);
    Files.writeString(
        proc.resolve("stat"),
        "cpu " + counts + "cpu0" + counts + "cpu1" + counts + "cpu2" + counts + "intr 5\n");
  }

  private void thread(int id, String times) throws IOException {
    Path task = Files.createDirectories(proc.resolve("self/task/" + id));
    Files.writeString(task.resolve("schedstat"), times + "\n");
  }
}
