package io.freshet.testbed.faults.clients;

import static java.util.Objects.requireNonNull;

import io.freshet.client.ChangeWriter;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.WriteResult;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Counts through the Java client, and leaves all resending to it: some items through a writer, and
 * the others by read-modify-write.
 */
final class JavaClientUser implements Client {
  /** Clear of the serials of {@link Traffic}. */
  private static final long FIRST_SERIAL = 1L << 40;

  private final AtomicLong serials = new AtomicLong(FIRST_SERIAL);
  private final Recorder recorder;
  private final FreshetClient client;
  private final ChangeWriter writer;
  private final Map<Boolean, List<Item>> byOrdered;

  JavaClientUser(Recorder recorder, Access access, String run) {
    this.recorder = recorder;
    client = access.client();
    writer = client.newWriter("java");
    byOrdered =
        Item.Pool.STITCHED.items(run).stream()
            .collect(Collectors.partitioningBy(Item::isCountedInOrder));
  }

  @Override
  public void start(Pacer pacer) {
    pacer.write(Duration.ofMillis(20), this::add);
    pacer.write(Duration.ofMillis(200), this::update);
  }

  /** The call is made while drawing, so that the serials are in the order of the calls. */
  private Runnable add(Random random) {
    Change change = next(true, random);
    long start = recorder.now();
    CompletableFuture<WriteResult> result =
        writer.write(
            io.freshet.client.Change.add(
                change.item().toString(), Group.COUNTER.key(), Map.of("rank", 1)));
    return () -> record(start, change, result::join);
  }

  private Runnable update(Random random) {
    Change change = next(false, random);
    return () ->
        record(
            recorder.now(),
            change,
            () ->
                client.update(
                    change.item().toString(),
                    Group.COUNTER.key(),
                    fields -> fields.put("rank", fields.path("rank").asLong(0) + 1)));
  }

  private Change next(boolean ordered, Random random) {
    List<Item> items = requireNonNull(byOrdered.get(ordered));
    return Change.add(items.get(random.nextInt(items.size())), serials.incrementAndGet());
  }

  private void record(long start, Change change, Supplier<WriteResult> call) {
    Event.Answer answer = Event.Answer.NONE;
    try {
      WriteResult result = call.get();
      long version = result.version() == null ? 0 : result.version().parts().getFirst();
      answer = new Event.Answer(result.outcome().name().toLowerCase(Locale.ROOT), version, 0);
    } catch (FreshetException | CompletionException e) {
      recorder.failed("the Java client threw " + e);
    }
    // An update that ends in a conflict has added nothing, so no counter may show it.
    boolean refused = answer.outcome().equals("conflict");
    if (refused || answer.needsResend()) {
      recorder.failed("the Java client gave up on " + change + " after " + answer);
    }
    if (!refused) {
      recorder.wrote(start, List.of(change), answer);
    }
  }

  @Override
  public void close() {
    try (client) {
      writer.close();
    } catch (FreshetException recorded) {
      // It sums up the failures of single changes.
    }
  }
}
