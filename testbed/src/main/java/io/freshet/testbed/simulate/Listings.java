package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.ItemLookup;
import io.freshet.server.CollectionServices;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Items with a linked group, {@code studio}, and a derived one, {@code mood}, that come and go. It
 * relinks, deletes and creates them, bans and announces their studios, and checks what is served.
 * The type of a listing's {@code mark} tells which configuration a record was made under.
 */
final class Listings {
  private static final String LISTING_GROUP =
      "  listing: {fields: {studio: keyword, blurb: text, mark: %s}}\n";
  private static final String WITHOUT =
      Schema.CONFIGURATION.yaml() + LISTING_GROUP.formatted("double");
  private static final String WITH =
      Schema.CONFIGURATION.yaml()
          + LISTING_GROUP.formatted("long")
          + """
            studio:
              link: listing.studio
              fields: {name: text, banned: boolean}
              hide_when: {banned: true}
            mood:
              derive: {from: [listing.blurb], url: "http://127.0.0.1:1/unused"}
              fields: {of: text}
          """;

  private static final int LISTING = Schema.CHANNEL + 1;
  private static final int ITEMS = 40;
  private static final int STUDIOS = 4;
  private static final Duration TICK = Duration.ofMillis(25);
  private static final Duration RESEND_PAUSE = Duration.ofMillis(100);

  /** The last acknowledged write of a studio, in a group that has had this id. */
  private record Stated(int group, long version, Fence token) {}

  final String with;
  final String without;

  private final Simulation simulation;
  private final World world;
  private final Referee referee;
  private final Cluster cluster;
  private final Map<String, Stated> stated = new HashMap<>();

  /** By item, its listing's last acknowledged version; 0 once it is deleted. */
  private final Map<ItemId, Long> listed = new HashMap<>();

  /** The items and studios with a write under way. */
  private final Set<ItemId> busy = new HashSet<>();

  private Configuration newest = Schema.CONFIGURATION;
  private long version;
  private boolean running;

  /**
   * @param alsoWith further groups beside the two, and {@code alsoWithout} in their place
   */
  Listings(Simulation simulation, String alsoWith, String alsoWithout) {
    with = WITH + alsoWith;
    without = WITHOUT + alsoWithout;
    this.simulation = simulation;
    this.world = simulation.world;
    this.referee = simulation.referee;
    this.cluster = simulation.cluster;
    cluster.watchMaps((_, map) -> {
      Configuration seen = map.configuration();
      newest = seen != null && seen.version() > newest.version() ? seen : newest;
    });
  }

  Configuration newest() {
    return newest;
  }

  void start() {
    running = true;
    tick();
  }

  private void tick() {
    if (!running) {
      return;
    }
    ItemId item = item(world.random().nextInt(ITEMS));
    String studio = "studio" + world.random().nextInt(STUDIOS);
    switch (world.random().nextInt(12)) {
      case 0 -> state(studio);
      case 1 -> deriveSome(world.random().nextInt(cluster.shards()), world.random().nextBoolean());
      case 2, 3, 4 -> change(item, world.random().nextInt(5) == 0 ? null : studio);
      default -> watch(item, studio);
    }
    world.schedule(TICK, this::tick);
  }

  /** The checker knows nothing of these. */
  static boolean has(ItemId id) {
    return id.toString().startsWith("listed");
  }

  private static ItemId item(int number) {
    return ItemId.of("listed" + number);
  }

  private void change(ItemId id, @Nullable String studio) {
    if (!busy.add(id)) {
      return;
    }
    Version next = Version.of(++version);
    boolean lives = listed.getOrDefault(id, 0L) > 0;
    boolean deletes = lives && world.random().nextInt(6) == 0;
    boolean bulk = lives && !deletes && world.random().nextInt(3) == 0;
    String blurb = "blurb " + version / 50 + ".".repeat(world.random().nextInt(2) * 40);
    Function<Configuration, List<Change>> changes =
        configuration -> {
          Object mark = configuration.yaml().equals(with) ? (Object) 1L : (Object) 1.0;
          Change put = new Change.Put(id, LISTING, next, Fields.of(studio, blurb, mark));
          Fields catalog = Schema.value(id, Schema.CATALOG, next, false);
          return deletes
              ? List.of(new Change.Delete(id, Schema.CATALOG, next))
              : lives
                  ? List.of(put)
                  : List.of(new Change.Create(id, Schema.CATALOG, next, catalog), put);
        };
    send(
        bulk,
        changes,
        (_, result) -> {
          referee.require(
              !result.outcome().isFailure(), Check.WRITES_APPLY_ONCE, "%s: %s", id, result);
          listed.put(id, deletes ? 0 : next.part(0));
          busy.remove(id);
        });
  }

  private void state(String studio) {
    ItemId id = ItemId.of(studio);
    if (!busy.add(id)) {
      return;
    }
    long next = ++version;
    boolean announces = world.random().nextInt(5) == 0;
    send(
        false,
        configuration -> {
          GroupSpec group = configuration.group("studio");
          if (group == null) {
            return List.of();
          }
          return List.of(
              announces
                  ? new Change.Announce(id, group.id(), Version.of(next))
                  : new Change.Put(
                      id, group.id(), Version.of(next), Schema.channelValue(studio, next)));
        },
        (change, result) -> {
          if (change != null && !result.outcome().isFailure()) {
            stated.put(studio, new Stated(change.group(), next, result.token()));
          }
          busy.remove(id);
        });
  }

  interface Answered {
    /** Takes the last change of a request; null if it had none. */
    void with(@Nullable Change change, WriteResult result);
  }

  private record Sent(List<Change> changes, List<WriteResult> results) {}

  /** Sends what suits a node's own configuration, until all of it is answered. */
  void send(boolean bulk, Function<Configuration, List<Change>> changes, Answered answered) {
    Runnable resend = () -> world.schedule(RESEND_PAUSE, () -> send(bulk, changes, answered));
    cluster.<Sent>ask(
        cluster.anyMachine(),
        node -> {
          ClusterMap map = node.control().view().map();
          Configuration known = map == null ? null : map.configuration();
          if (known == null || known.group("listing") == null) {
            return failedFuture(new UnavailableException("the node has an old configuration"));
          }
          List<Change> request = changes.apply(known);
          return node.staging()
              .write(known, new Origin("listings", bulk), request)
              .thenApply(results -> new Sent(request, results));
        },
        sent -> {
          if (sent.results().stream().anyMatch(result -> result.outcome().asksForResend())) {
            resend.run();
          } else if (sent.changes().isEmpty()) {
            answered.with(null, WriteResult.refused(Outcome.INVALID, "nothing was sent"));
          } else {
            answered.with(sent.changes().getLast(), sent.results().getLast());
          }
        },
        resend);
  }

  private void deriveSome(int shard, boolean bulk) {
    deriveSome("mood", Listings::moodOf, shard, bulk);
  }

  void deriveSome(String name, UnaryOperator<Fields> deriver, int shard, boolean bulk) {
    GroupSpec derived = newest.group(name);
    if (derived != null) {
      cluster.ask(
          cluster.anyMachine(),
          node -> node.staging().debts(shard, derived.id(), bulk, null, ITEMS),
          debts -> send(false, _ -> answers(derived, deriver, debts), (_, _) -> {}),
          () -> {});
    }
  }

  private static List<Change> answers(
      GroupSpec derived, UnaryOperator<Fields> deriver, List<Staging.Debt> debts) {
    return debts.stream()
        .<Change>map(debt ->
            new Change.Put(
                debt.id(),
                derived.id(),
                debt.version(),
                deriver.apply(requireNonNull(debt.inputs()))))
        .toList();
  }

  private static Fields moodOf(Fields listing) {
    return Fields.of(listing.get(1));
  }

  /** Reads an item with the token of a studio's last write. */
  private void watch(ItemId id, String studio) {
    Configuration before = newest;
    Stated last = stated.get(studio);
    boolean waits = last != null && isInForce(before, last.group()) && world.random().nextBoolean();
    Fence token = last != null && waits ? last.token() : Fence.NONE;
    cluster.ask(
        cluster.anyMachine(),
        node -> node.queries().get(id, token),
        found -> {
          ItemRecord record = found.record();
          Fields listing = record == null ? null : record.row().cell(LISTING).fields();
          GroupSpec group = before.group("studio");
          if (record == null || listing == null || !(listing.get(2) instanceof Long)) {
            return;
          }
          // A group that was away for two changes comes back under another id.
          if (group == null || before.index() != newest.index()) {
            return;
          }
          long shown = checkServed(record, before);
          referee.require(
              last == null
                  || !studio.equals(listing.get(0))
                  || last.group() != group.id()
                  || !waits
                  || before.version() != newest.version()
                  || shown >= last.version(),
              Check.SERVED_EXACTLY_AT_THE_CUT,
              "a get that waited for %s gave %s",
              last,
              record);
        },
        () -> {});
  }

  static boolean isInForce(Configuration configuration, int group) {
    return configuration.group(group) != null && configuration.indexes().size() == 1;
  }

  /** A served item has its own studio, with no ban. Gives that studio's version. */
  private long checkServed(ItemRecord record, Configuration configuration) {
    Fields listing = requireNonNull(record.row().cell(LISTING).fields());
    Cell studio = record.row().cell(requireNonNull(configuration.group("studio")).id());
    Cell mood = record.row().cell(requireNonNull(configuration.group("mood")).id());
    long shown = Schema.channelVersion(studio.fields());
    Fields value =
        studio.fields() == null && listing.get(0) == null ? Fields.EMPTY : studio.fields();
    referee.require(
        studio.owed() == null
            && !Schema.bans(shown)
            && Schema.channelValue(listing.get(0), shown).equals(value)
            && (mood.version() == null || moodOf(listing).equals(mood.fields())),
        Check.RECORDS_ARE_TRUE,
        "%s is served with a wrong studio or mood: %s",
        record.id(),
        record);
    return shown;
  }

  /** Call it in a healed cluster, with both groups in force. */
  void stopAndCheck() {
    running = false;
    simulation.await(() -> Optional.of("listings have no answer").filter(_ -> !busy.isEmpty()));
    GroupSpec mood = requireNonNull(newest.group("mood"));
    List<Change> pass =
        IntStream.range(0, ITEMS)
            .<Change>mapToObj(n -> new Change.Rederive(item(n), mood.id()))
            .toList();
    this.<WriteResult>insist(done -> send(true, _ -> pass, (_, result) -> done.accept(result)));
    simulation.await(() -> {
      for (int shard = 0; shard < cluster.shards(); shard++) {
        deriveSome(shard, false);
        deriveSome(shard, true);
      }
      return IntStream.range(0, ITEMS)
          .mapToObj(number -> problemOf(item(number), mood))
          .filter(Objects::nonNull)
          .findFirst()
          .or(this::miscountedDebts);
    });
  }

  private @Nullable String problemOf(ItemId id, GroupSpec mood) {
    Row row = ask(node -> node.staging().read(id));
    ItemLookup served = ask(node -> node.queries().get(id, Fence.NONE));
    long acknowledged = listed.getOrDefault(id, 0L);
    if (acknowledged == 0) {
      return served.record() == null ? null : id + " is served after its delete";
    }
    Fields listing = row.cell(LISTING).fields();
    if (listing == null || !Version.of(acknowledged).equals(row.cell(LISTING).sourceVersion())) {
      return id + " lacks its listing " + acknowledged + ": " + row;
    }
    int group = requireNonNull(newest.group("studio")).id();
    Cell parent = parentOf(listing, group);
    Cell copy = row.cell(group);
    long parents = Schema.channelVersion(parent.fields());
    boolean isHidden = parent.owed() != null || Schema.bans(parents);
    boolean isRight =
        Schema.channelVersion(copy.fields()) == parents
            && (copy.owed() == null) == (parent.owed() == null)
            && row.cell(mood.id()).owed() == null
            && moodOf(listing).equals(row.cell(mood.id()).fields())
            && (served.record() == null
                ? isHidden
                : !isHidden && checkServed(served.record(), newest) == parents);
    return isRight ? null : "%s is %s, served as %s, under %s".formatted(id, row, served, parent);
  }

  private Cell parentOf(Fields listing, int group) {
    if (!(listing.get(0) instanceof String studio)) {
      return Cell.absent(group);
    }
    Cell parent = ask(node -> node.staging().readParent(group, ItemId.of(studio))).cell(group);
    Stated last = stated.get(studio);
    referee.require(
        last == null
            || last.group() != group
            || !Version.of(last.version()).isAfter(parent.latest()),
        Check.ACKNOWLEDGED_WRITES_SURVIVE,
        "%s is staged as %s, despite %s",
        studio,
        parent,
        last);
    return parent;
  }

  private Optional<String> miscountedDebts() {
    for (String name : List.of("studio", "mood")) {
      int group = requireNonNull(newest.group(name)).id();
      long counted =
          IntStream.range(0, cluster.shards())
              .mapToLong(
                  shard -> ask(node -> node.staging().status(shard)).owed().getOrDefault(group, 0L))
              .sum();
      long owed =
          IntStream.range(0, ITEMS)
              .mapToObj(number -> ask(node -> node.staging().read(item(number))))
              .filter(row -> !row.isDeleted() && row.cell(group).owed() != null)
              .count();
      if (counted != owed) {
        return Optional.of(
            "%d debts of %s are counted, and %d owed".formatted(counted, name, owed));
      }
    }
    return Optional.empty();
  }

  <T> T ask(Function<CollectionServices, CompletableFuture<T>> request) {
    return simulation.insist(
        (done, failed) -> cluster.ask(cluster.anyMachine(), request, done, failed));
  }

  <T> T insist(Consumer<Consumer<T>> request) {
    return simulation.insist((done, _) -> request.accept(done));
  }
}
