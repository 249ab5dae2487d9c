package io.freshet.testbed.faults.clients;

import static java.util.Objects.requireNonNull;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Change.Kind;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Item.Pool;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The main load: writers and readers that use plain HTTP, and every kind of line. */
public final class Traffic implements Client {
  private static final int CHASE_READS = 100;
  private static final int CHASE_SIGHTINGS = 3;
  private static final Duration LOAD_TICK = Duration.ofMillis(25);

  private final Versions versions = new Versions();
  private final List<Item> deleted = new CopyOnWriteArrayList<>();
  private final Map<Pool, List<Item>> pools = new EnumMap<>(Pool.class);
  private final AtomicLong serials = new AtomicLong();
  private final AtomicInteger created = new AtomicInteger();
  private final Recorder recorder;
  private final Http http;
  private final String run;
  private final int rate;
  private final Duration expected;
  private volatile int surge = 1;

  /**
   * @param rate live changes a second, beside those to the watched items. Bulk rows come to as
   *     many.
   * @param items how many items carry that load
   * @param expected about how long the run will be, so that the deletes last through it
   */
  public Traffic(Recorder recorder, Http http, String run, int rate, int items, Duration expected) {
    this.recorder = recorder;
    this.http = http;
    this.run = run;
    this.rate = rate;
    this.expected = expected;
    Arrays.stream(Pool.values()).forEach(pool -> pools.put(pool, pool.items(run)));
    pools.put(Pool.BACKGROUND, Pool.BACKGROUND.items(run, items));
  }

  /** Writes the first version of each creator and each watched item. */
  @Override
  public void create() {
    recorder.deliver("", items(Pool.CREATOR).stream().map(this::edit).toList());
    Item.WATCHED.forEach(
        pool -> recorder.deliver("", items(pool).stream().map(this::edit).toList()));
    recorder.deliver(
        "", items(Pool.MODERATED).stream().map(item -> announce(item, Group.MODERATION)).toList());
  }

  @Override
  public void start(Pacer pacer) {
    for (int node = 0; node < http.nodes(); node++) {
      int through = node;
      pacer.read(
          Duration.ofMillis(20),
          random -> {
            Question question = question(random);
            return () -> recorder.ask(through, question);
          });
    }
    pacer.write(Duration.ofMillis(30), this::editWatched);
    pacer.write(Duration.ofMillis(30), this::editNumbered);
    pacer.write(Duration.ofMillis(200), this::editCreator);
    pacer.write(Duration.ofMillis(200), random -> chase(random, pacer));
    pacer.write(Duration.ofMillis(100), this::importAsOf);
    pacer.write(expected.dividedBy(Pool.DOOMED.size), this::delete);
    pacer.write(LOAD_TICK, this::load);
    pacer.write(LOAD_TICK.multipliedBy(4), this::importVersions);
  }

  /** Multiplies the live load. */
  public void surge(int times) {
    surge = times;
  }

  private Question question(Random random) {
    Item item = any(Item.WATCHED.get(random.nextInt(Item.WATCHED.size())), random);
    int dice = random.nextInt(10);
    if (dice < 5) {
      return new Question(Question.Kind.POOL, items(item.pool()), 0);
    }
    if (dice < 7) {
      return new Question(dice == 5 ? Question.Kind.GET : Question.Kind.STAGED, List.of(item), 0);
    }
    List<Question.Kind> narrowing =
        List.copyOf(EnumSet.range(Question.Kind.AT_LEAST, Question.Kind.COUNT));
    long rank = versions.of(any(Pool.PLAIN, random), Group.CATALOG).get();
    return new Question(narrowing.get(random.nextInt(narrowing.size())), items(Pool.PLAIN), rank);
  }

  private Runnable editWatched(Random random) {
    List<Change> changes = new ArrayList<>();
    changes.add(edit(any(Pool.PLAIN, random)));
    changes.add(edit(any(Pool.PLAIN, random)));
    changes.add(edit(any(Pool.DOOMED, random)));
    changes.add(edit(any(Pool.MOVING, random)));
    changes.add(announce(any(Pool.PLAIN, random), Group.LABEL));
    changes.add(announce(any(Pool.MODERATED, random), Group.MODERATION));
    if (!deleted.isEmpty()) {
      Item gone = deleted.get(random.nextInt(deleted.size()));
      changes.add(Change.put(gone, Change.DELETE_VERSION + serials.incrementAndGet()));
    }
    Collections.shuffle(changes, random);
    return () -> readOwnWrite(recorder.deliver("", changes));
  }

  /**
   * Reads an edit through one node after another, with no pause, until just after it appears.
   * Copies differ only for a few milliseconds, which readers at a steady pace would seldom meet.
   */
  private Runnable chase(Random random, Pacer pacer) {
    Change change = edit(any(Pool.PLAIN, random));
    Question search = new Question(Question.Kind.BY_IDS, List.of(change.item()), 0);
    int first = random.nextInt(http.nodes());
    return () -> {
      recorder.deliver("", List.of(change));
      for (int i = 0, sightings = 0;
          pacer.isReading() && i < CHASE_READS && sightings < CHASE_SIGHTINGS;
          i++) {
        Event.Read read = recorder.ask((first + i) % http.nodes(), search);
        if (read.isAnswered()
            && read.shown(read.json()).stream()
                .anyMatch(hit -> hit.version(Group.CATALOG) >= change.version())) {
          sightings++;
        }
      }
    };
  }

  /** Sends some of them a second time, as a client does that lost the answer. */
  private Runnable editNumbered(Random random) {
    Item item = any(Pool.PLAIN, random);
    List<Change> changes =
        List.of(
            Change.expect(item, versions.of(item, Group.REGISTER).get(), serials.incrementAndGet()),
            Change.add(any(Pool.PLAIN, random), serials.incrementAndGet()),
            Change.add(any(Pool.PLAIN, random), serials.incrementAndGet()));
    int times = random.nextInt(4) == 0 ? 2 : 1;
    return () -> {
      for (int i = 0; i < times; i++) {
        recorder.deliver("", changes).forEach(this::learnRegister);
      }
    };
  }

  private void learnRegister(Recorder.Receipt receipt) {
    if (receipt.change().group() == Group.REGISTER) {
      versions
          .of(receipt.change().item(), Group.REGISTER)
          .accumulateAndGet(receipt.answer().version(), Math::max);
    }
  }

  private Runnable editCreator(Random random) {
    Change change = edit(items(Pool.CREATOR).get(random.nextInt(Item.ACTIVE_CREATORS)));
    return () -> readOwnWrite(recorder.deliver("", List.of(change)));
  }

  private Runnable delete(Random random) {
    Item item = any(Pool.DOOMED, random);
    Change change = Change.versioned(Kind.DELETE, item, Group.CATALOG, Change.DELETE_VERSION);
    return () -> {
      List<Recorder.Receipt> receipts = recorder.deliver("", List.of(change));
      deleted.add(item);
      readOwnWrite(receipts);
    };
  }

  private void readOwnWrite(List<Recorder.Receipt> receipts) {
    if (receipts.isEmpty() || receipts.getLast().token().isEmpty()) {
      return;
    }
    Recorder.Receipt receipt = receipts.getLast();
    Change change = receipt.change();
    Question.Awaited write =
        new Question.Awaited(change.lane(), change.staged(receipt.answer()), receipt.token());
    Stream<Question> questions =
        change.group() == Group.CREATOR
            ? Stream.of(Pool.FOLLOWING, Pool.MOVING)
                .map(pool -> new Question(Question.Kind.POOL, items(pool), 0))
            : Stream.of(new Question(Question.Kind.GET, List.of(change.item()), 0));
    questions.forEach(question -> recorder.ask(recorder.nextNode(), question.waitingFor(write)));
  }

  private Runnable load(Random random) {
    List<Change> changes = new ArrayList<>();
    changes.add(Change.put(new Item(run, Pool.ONCE, created.getAndIncrement()), 1));
    while (changes.size() < LOAD_TICK.toMillis() * surge * rate / 1000) {
      changes.add(edit(any(Pool.BACKGROUND, random)));
    }
    return () -> recorder.deliver("?source=load", changes);
  }

  /** Rows that were read at an older version, at the stream's, or at one that it never sends. */
  private Runnable importVersions(Random random) {
    List<Change> rows = new ArrayList<>();
    for (int i = 0; i < Math.max(10, rate / 10); i++) {
      Item item = any(i < 4 ? Pool.PLAIN : i < 5 ? Pool.DOOMED : Pool.BACKGROUND, random);
      AtomicLong latest = versions.of(item, Group.CATALOG);
      long version =
          random.nextBoolean() ? latest.incrementAndGet() : latest.get() - random.nextInt(3);
      rows.add(Change.versioned(Kind.BULK, item, Group.CATALOG, Math.max(1, version)));
    }
    return () -> recorder.deliver("?bulk=versions", rows);
  }

  /** Takes a fence, exports for a while, and imports. */
  private Runnable importAsOf(Random random) {
    Item item = any(Pool.PLAIN, random);
    Duration export = Duration.ofMillis(random.nextInt(1000));
    return () -> {
      long askedAt = recorder.now();
      Http.Reply fence = http.get(recorder.nextNode(), "/v1/fence");
      long answeredAt = recorder.now();
      long serial = serials.incrementAndGet();
      if (fence.isOk()) {
        String asOf = fence.json().path("fence").asString();
        Change row = Change.asOf(item, serial, asOf, askedAt, answeredAt);
        Tasks.sleep(export);
        recorder.deliver("?bulk=export&as_of=" + asOf, List.of(row)).forEach(this::learnRegister);
      }
    };
  }

  private Change edit(Item item) {
    return Change.put(item, versions.of(item, Group.CATALOG).incrementAndGet());
  }

  private Change announce(Item item, Group group) {
    return Change.versioned(Kind.ANNOUNCE, item, group, versions.of(item, group).incrementAndGet());
  }

  private List<Item> items(Pool pool) {
    return requireNonNull(pools.get(pool));
  }

  private Item any(Pool pool, Random random) {
    return items(pool).get(random.nextInt(items(pool).size()));
  }
}
