package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.Overtaking;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a connector's events to staging, with several batches in flight. A batch waits for an
 * earlier one only if their order matters to some id. The events of such ids travel in a batch of
 * their own, so that they hold up no others. One thread uses it.
 *
 * <p>After a batch has failed, so does every later flush. The connector then starts again from its
 * checkpoint, with a new sink.
 */
public final class Sink implements AutoCloseable {
  /** The room that a full batch takes. A small one takes 1, so a slow staging stops no trickle. */
  private static final int FULL_BATCH = 12;

  private static final int ROOM = 6 * FULL_BATCH;

  /** Batches that wait go one after another, so a long line of small ones would only add delay. */
  private static final int MOST_WAITING_FLIGHTS = 2;

  /** The same item's earlier changes in the batch need room in the atomic write too. */
  private static final int MAX_BYTES_TOGETHER = Origin.MAX_ATOMIC_BYTES - (2 << 20);

  /** A batch, from its first event until it is durable. */
  private static final class Flight {
    final Batch batch = new Batch();
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    final boolean waits;
    @Nullable Running work;

    Flight(boolean waits) {
      this.waits = waits;
    }

    int room() {
      return (int) Math.ceil(FULL_BATCH * batch.fullness());
    }
  }

  private final Configuration configuration;

  /** Whether its events may be of both items and parents that can hide them. */
  private final boolean ordersPardons;

  private final Context context;
  private final Throttling throttling;
  private final Delivery delivery;
  private final Semaphore room = new Semaphore(ROOM);
  private final List<Flight> flights = new ArrayList<>();
  private CompletableFuture<?> allSent = completedFuture(true);
  private Flight open;

  /** It leaves after {@link #open}, so once an id is here, its later events come here too. */
  private Flight waiting;

  public Sink(Context context, Origin origin, Activity activity) {
    configuration = context.configuration();
    ordersPardons = origin.isAtomic() && configuration.groups().stream().anyMatch(this::canBan);
    this.context = context;
    throttling = new Throttling(context.clock());
    delivery = new Delivery(throttling.watch(context), origin, activity);
    open = new Flight(false);
    waiting = new Flight(true);
  }

  /** Adds a change to a group that its source numbers. A full batch is sent. */
  public void add(Change change, Event event) throws InterruptedException {
    if (ordersPardons) {
      addTogether(List.of(new Batch.Entry(change, event)));
      return;
    }
    batchFor(change.id(), earlier -> earlier.holdsUp(change, event)).add(change, event);
    sendIfFull();
  }

  /** Keeps an event as a dead letter, and withholds the value that it should have replaced. */
  public void reject(Event event, Rejection rejection) throws InterruptedException {
    ItemId id = rejection.id();
    (id == null ? open.batch : batchFor(id, earlier -> earlier.names(id))).reject(event, rejection);
    sendIfFull();
  }

  /** Adds the reading's change, or keeps its event as a dead letter. */
  public void take(Reading reading) throws InterruptedException {
    if (reading.change() != null) {
      add(reading.change(), reading.event());
    } else if (reading.rejection() != null) {
      reject(reading.event(), reading.rejection());
    }
  }

  /**
   * Takes what one transaction did to an item. If the sink's origin is atomic, no query sees a part
   * of it. A row that cannot be used makes its group owed in the same step.
   */
  public void takeTogether(List<Reading> readings) throws InterruptedException {
    if (readings.size() == 1) {
      take(readings.getFirst());
      return;
    }
    List<Batch.Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (Reading reading : readings) {
      Rejection refusal = reading.rejection();
      Change change = refusal == null ? reading.change() : refusal.announcement(reading.event());
      if (change != null) {
        entries.add(new Batch.Entry(change, reading.event()));
        bytes += change.valueBytes();
      }
    }
    boolean isTooLarge = bytes > MAX_BYTES_TOGETHER;
    addTogether(isTooLarge ? entries.stream().map(Sink::announced).toList() : entries);
    if (isTooLarge) {
      // The groups are pending until their values have come, one by one.
      Task.await(send(true));
    }
    for (Reading reading : readings) {
      if (isTooLarge || reading.change() == null) {
        take(reading);
      }
    }
  }

  private static Batch.Entry announced(Batch.Entry entry) {
    return entry.change() instanceof Change.Versioned value && value.valueBytes() > 0
        ? new Batch.Entry(value.asAnnouncement(), entry.event())
        : entry;
  }

  private void addTogether(List<Batch.Entry> entries) throws InterruptedException {
    if (entries.isEmpty()) {
      return;
    }
    Change last = entries.getLast().change();
    if (ordersPardons && mayPardon(last) && isHidingAnItem()) {
      // Its shard could apply it first, and so show that item for a moment.
      waiting.batch.addPardon(entries);
    } else {
      Batch batch =
          batchFor(
              last.id(),
              earlier ->
                  entries.stream().anyMatch(one -> earlier.holdsUp(one.change(), one.event())));
      batch.addTogether(entries);
      if (ordersPardons && entries.stream().anyMatch(one -> hidesItsItem(one.change()))) {
        batch.noteHiding(last.id());
      }
    }
    sendIfFull();
  }

  /** Whether staging has throttled some batch for seconds. Any thread may call. */
  public boolean isThrottled() {
    return throttling.isLasting();
  }

  /** Whether staging holds a ban of this parent, or does not say so at once. */
  public boolean mayBeBanned(Target parent) throws InterruptedException {
    return !LatePardons.among(Set.of(parent), context).parents().isEmpty();
  }

  private boolean canBan(GroupSpec group) {
    return group.link() != null && configuration.decidesWhatIsServed(group);
  }

  private boolean mayPardon(Change change) {
    GroupSpec group = requireNonNull(configuration.group(change.group()));
    return canBan(group)
        && change instanceof Change.Valued row
        && !configuration.hidesAt(group, row.fields(), context.clock().wallMillis());
  }

  private boolean hidesItsItem(Change change) {
    return requireNonNull(configuration.group(change.group())).link() == null
        && Overtaking.isUrgent(configuration, change, context.clock().wallMillis());
  }

  private boolean isHidingAnItem() {
    return open.batch.hidesAnItem()
        || waiting.batch.hidesAnItem()
        || flights.stream()
            .anyMatch(one -> one.done.state() != Future.State.SUCCESS && one.batch.hidesAnItem());
  }

  /** Returns once everything added is durable, in staging or as a dead letter. */
  public void flush() throws InterruptedException {
    try {
      Task.await(send(true));
    } finally {
      close();
    }
  }

  /**
   * Sends what was added, and waits only for room. Events that would have to stand in line may stay
   * until a later call, so keep calling.
   *
   * @return completes once everything added so far is durable
   */
  public CompletableFuture<?> send() throws InterruptedException {
    return send(false);
  }

  private CompletableFuture<?> send(boolean all) throws InterruptedException {
    if (!open.batch.waves.isEmpty()) {
      launch(open);
      allSent = CompletableFuture.allOf(allSent, open.done);
      open = new Flight(false);
    }
    if (!waiting.batch.waves.isEmpty()) {
      allSent = CompletableFuture.allOf(allSent, waiting.done);
      long inLine = flights.stream().filter(one -> one.waits && !one.done.isDone()).count();
      if (all || inLine < MOST_WAITING_FLIGHTS || waiting.batch.fullness() == 1) {
        launch(waiting);
        waiting = new Flight(true);
      }
    }
    return allSent;
  }

  private Batch batchFor(ItemId id, Predicate<Batch> holdsUp) {
    if (waiting.batch.names(id)) {
      return waiting.batch;
    }
    for (Flight flight : flights) {
      if (!flight.done.isDone() && holdsUp.test(flight.batch)) {
        return waiting.batch;
      }
    }
    return open.batch;
  }

  private void launch(Flight flight) throws InterruptedException {
    room.acquire(flight.room());
    // One that failed stays, so that nothing overtakes it.
    flights.removeIf(other -> other.done.state() == Future.State.SUCCESS);
    List<Flight> earlier = new ArrayList<>(flights);
    flights.add(flight);
    flight.work = context.clock().fork(() -> deliver(flight, earlier));
  }

  private LatePardons pardonsIn(Batch batch, List<Flight> earlier) throws InterruptedException {
    boolean mayPassAnEdit =
        ordersPardons
            && (changesAnItem(batch)
                || earlier.stream()
                    .anyMatch(one -> !one.done.isDone() && changesAnItem(one.batch)));
    if (!mayPassAnEdit) {
      return LatePardons.NONE;
    }
    Set<Target> unbanned = new HashSet<>();
    batch.changes().filter(this::mayPardon).forEach(change -> unbanned.add(Target.of(change)));
    batch
        .changes()
        .filter(change -> !mayPardon(change))
        .forEach(change -> unbanned.remove(Target.of(change)));
    return LatePardons.among(unbanned, context);
  }

  private boolean changesAnItem(Batch batch) {
    return batch.changes().anyMatch(change -> !context.isLinked(change.group()));
  }

  private void deliver(Flight flight, List<Flight> earlier) {
    try {
      for (Flight other : earlier) {
        if (flight.batch.mustFollow(other.batch)) {
          Task.await(other.done);
        }
      }
      LatePardons pardons = pardonsIn(flight.batch, earlier);
      for (Batch.Wave wave : flight.batch.waves) {
        delivery.deliver(pardons.without(wave));
      }
      if (!pardons.parents().isEmpty()) {
        for (Flight other : earlier) {
          Task.await(other.done);
        }
        for (Batch.Wave wave : flight.batch.waves) {
          delivery.deliver(pardons.within(wave));
        }
      }
      flight.done.complete(true);
    } catch (Throwable failure) {
      flight.done.completeExceptionally(failure);
    } finally {
      // An ended thread keeps its task, through which each flight would keep all before it.
      earlier.clear();
      room.release(flight.room());
    }
  }

  private void sendIfFull() throws InterruptedException {
    if (open.batch.fullness() == 1 || waiting.batch.fullness() == 1) {
      var _ = send();
    }
  }

  /** Gives up the batches in flight. */
  @Override
  public void close() {
    flights.forEach(flight -> requireNonNull(flight.work).close());
  }
}
