package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Question;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Fills an empty cluster with bulk rows, and searches for them. */
public final class FirstLoader implements Client {
  private static final int ROWS_A_BATCH = 50;
  private static final Duration PACE = Duration.ofMillis(100);

  private final AtomicInteger batches = new AtomicInteger();
  private final AtomicInteger stored = new AtomicInteger();
  private final Recorder recorder;
  private final String run;

  public FirstLoader(Recorder recorder, String run) {
    this.recorder = recorder;
    this.run = run;
  }

  @Override
  public void start(Pacer pacer) {
    pacer.write(PACE, _ -> load(batches.getAndIncrement()));
    pacer.read(PACE, this::search);
  }

  private Runnable load(int batch) {
    List<Change> rows =
        itemsOf(batch).stream()
            .map(item -> Change.versioned(Change.Kind.BULK, item, Group.CATALOG, 1))
            .toList();
    return () -> stored.addAndGet(recorder.deliver("?bulk=first", rows).size());
  }

  /** Waits until the cluster has answered more rows, which shows that the load is under way. */
  public void awaitProgress(Operator operator) {
    int before = stored.get();
    operator.await("the first load to go on", () -> stored.get() > before);
  }

  /** Mostly for recent batches, which the other copies' files lack. */
  private Runnable search(Random random) {
    int sent = batches.get();
    int batch = sent - (int) (sent * Math.pow(random.nextDouble(), 3));
    Question question = new Question(Question.Kind.BY_IDS, itemsOf(batch), 0);
    return () -> recorder.ask(recorder.nextNode(), question);
  }

  private List<Item> itemsOf(int batch) {
    return IntStream.range(batch * ROWS_A_BATCH, (batch + 1) * ROWS_A_BATCH)
        .mapToObj(number -> new Item(run, Item.Pool.LOADED, number))
        .toList();
  }
}
