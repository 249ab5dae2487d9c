package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.faults.history.Listing;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.outside.ListingTable;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a table through the steps of a {@link Listing}, and reads some of its items all the while.
 * Another group of those items is written meanwhile, as load that is not judged.
 */
final class TableKeeper implements Client {
  private static final int WATCHED_OF_A_HALF = 20;
  private static final Duration LOAD_TICK = Duration.ofMillis(25);
  private static final int LONGEST_RACE_MILLIS = 4000;

  private final AtomicLong steps = new AtomicLong();
  private final AtomicLong versions = new AtomicLong();
  private final ScriptedIds requests;
  private final Recorder recorder;
  private final ListingTable table;
  private final int rate;
  private final int half;
  private final List<String> ids;
  private final List<String> watched;

  TableKeeper(ScriptedIds requests, ListingTable table, int rate, int items) {
    this.requests = requests;
    this.table = table;
    this.rate = rate;
    recorder = requests.recorder();
    half = Math.max(WATCHED_OF_A_HALF, items / 2);
    ids = ids(IntStream.range(0, half));
    watched = ids(IntStream.range(0, WATCHED_OF_A_HALF).map(i -> half / WATCHED_OF_A_HALF * i));
  }

  private static List<String> ids(IntStream numbers) {
    return numbers
        .boxed()
        .flatMap(number -> Stream.of(Listing.STEADY + number, Listing.VANISHING + number))
        .toList();
  }

  @Override
  public void create() {
    table.fill(half);
    for (List<String> page : Lists.partition(ids, Question.MAX_HITS)) {
      requests
          .operator()
          .await(
              "the notes to be written",
              () -> send(page.stream().map(id -> Listing.note(id).json())).status() == 200);
    }
  }

  @Override
  public void start(Pacer pacer) {
    pacer.writeSingly(
        ScriptedIds.PAUSE,
        random -> {
          Duration race = Duration.ofMillis(random.nextInt(LONGEST_RACE_MILLIS));
          return () -> takeStep(race, pacer);
        });
    pacer.write(LOAD_TICK, this::load);
    pacer.read(
        Duration.ofMillis(20), _ -> () -> requests.glimpse(ScriptedIds.byIds(watched), watched));
  }

  /** Its reads are not recorded before the first step, when the rows are still on their way. */
  @Override
  public void awaitArrival() {
    for (List<String> page : Lists.partition(ids, Question.MAX_HITS)) {
      requests
          .operator()
          .await("step " + steps + " of the table to be served", () -> isServed(page));
    }
  }

  @Override
  public void finish() {
    Lists.partition(ids, Question.MAX_HITS)
        .forEach(page -> requests.readLast(ScriptedIds.byIds(page), page));
  }

  private void takeStep(Duration race, Pacer pacer) {
    long number = steps.incrementAndGet();
    long start = recorder.now();
    table.take(number);
    List<String> outcome = List.of(Event.Answer.COMMITTED.outcome());
    recorder.add(new Event.Step(start, recorder.now(), Listing.WRITER, number, outcome));
    if (!Listing.isAwaited(number)) {
      Tasks.sleep(race);
    }
    while (Listing.isAwaited(number) && pacer.isReading() && !isServed(watched)) {
      Tasks.sleep(ScriptedIds.PAUSE);
    }
  }

  private boolean isServed(List<String> some) {
    Map<String, String> shown =
        steps.get() == 0
            ? requests.unrecorded().glimpse(ScriptedIds.byIds(some), some)
            : requests.glimpse(ScriptedIds.byIds(some), some);
    return some.stream()
        .allMatch(id -> Listing.SCRIPT.served(id, steps.get()).equals(shown.get(id)));
  }

  private Runnable load(Random random) {
    long version = versions.incrementAndGet();
    List<String> some =
        random
            .ints(Math.max(1, LOAD_TICK.toMillis() * rate / 1000), 0, ids.size())
            .mapToObj(ids::get)
            .toList();
    return () -> send(some.stream().map(id -> Line.put(id, Group.TOPIC.key(), version, version)));
  }

  private Http.Reply send(Stream<?> lines) {
    byte[] body = lines.map(line -> line + "\n").collect(Collectors.joining()).getBytes(UTF_8);
    return requests.http().call(recorder.nextNode(), "POST", "/v1/changes", body);
  }
}
