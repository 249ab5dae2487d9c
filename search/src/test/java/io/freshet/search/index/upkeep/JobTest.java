package io.freshet.search.index.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobTest {
  private final List<Runnable> busyLane = new ArrayList<>();

  @Test
  void aBusyLaneDoesNotKeepTheResultOfAJobThatWasDoneOutOfTurn() throws IOException {
    WeakReference<Object> result =
        new WeakReference<>(Job.start(busyLane::add, Object::new).await());

    System.gc();

    assertThat(result.get()).isNull();
    assertThat(busyLane).hasSize(1);
  }

  @Test
  void theLaneRunsAJobThatNobodyWaitsFor() throws IOException {
    Job<String> job = Job.start(busyLane::add, () -> "written");

    busyLane.forEach(Runnable::run);

    assertThat(job.isDone()).isTrue();
    assertThat(job.await()).isEqualTo("written");
  }
}
