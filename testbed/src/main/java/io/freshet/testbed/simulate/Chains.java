package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clips that link to a maker, and through it to a network, and whose {@code gist} is derived from
 * two groups. It moves, bans and deletes them, and holds what is served against the join of what
 * was acknowledged. Like {@link Listings}, it tells by a {@code mark} which configuration made a
 * record.
 */
final class Chains {
  private static final String OWN =
      """
        clip: {fields: {maker: keyword, blurb: text, mark: %s}}
        caption: {fields: {words: text}}
      """;
  private static final String MAKER =
      "  maker: {link: clip.maker, fields: {name: text, network: keyword}}\n";
  static final String WITH =
      OWN.formatted("long")
          + MAKER
          + """
            network: {link: maker.network, fields: {name: text, banned: boolean}, hide_when: {banned: true}}
            gist:
              derive: {from: [caption.words, clip.blurb], url: "http://127.0.0.1:1/unused"}
              fields: {of: text}
          """;

  private static final int CLIPS = 30;
  private static final int MAKERS = 6;
  private static final int NETWORKS = 3;
  private static final Duration TICK = Duration.ofMillis(20);

  /**
   * The last acknowledged write of a clip, a maker or a network.
   *
   * @param group the id that its group had
   * @param value null for a deleted clip
   */
  private record Stated(int group, @Nullable Fields value, Fence token) {}

  private final Simulation simulation;
  private final Listings listings;
  private final RandomGenerator random;
  private final Map<String, Stated> stated = new HashMap<>();
  private final Set<String> busy = new HashSet<>();

  /** By clip and group id, the highest version that was served. */
  private final Map<List<Object>, Version> shown = new HashMap<>();

  private long version;
  private int joins;
  private boolean running;

  Chains(Simulation simulation, Listings listings) {
    this.simulation = simulation;
    this.listings = listings;
    this.random = simulation.world.random();
  }

  static String without(boolean keepsMakers) {
    return OWN.formatted("double") + (keepsMakers ? MAKER : "");
  }

  void start() {
    running = true;
    tick();
  }

  private void tick() {
    if (!running) {
      return;
    }
    String clip = clip(random.nextInt(CLIPS));
    String maker = "maker" + random.nextInt(MAKERS);
    String network = "network" + random.nextInt(NETWORKS);
    switch (random.nextInt(24)) {
      case 0 -> state("network", network, Schema.channelValue(network, version + 1));
      case 1, 2 ->
          state(
              "maker",
              maker,
              Fields.of(
                  maker + " " + version + padding(), random.nextInt(6) == 0 ? null : network));
      case 3, 4, 5 -> derive(random.nextInt(simulation.cluster.shards()), random.nextBoolean());
      case 6, 7, 8, 9 -> change(clip, random.nextInt(8) == 0 ? null : maker);
      default -> watch(clip);
    }
    simulation.world.schedule(TICK, this::tick);
  }

  private static String clip(int number) {
    return "listed-clip" + number;
  }

  /** So that values move in and out of their rows. */
  private String padding() {
    return ".".repeat(random.nextInt(2) * 40);
  }

  private void state(String group, String name, Fields value) {
    Version next = Version.of(++version);
    write(
        name,
        false,
        value,
        configuration -> {
          GroupSpec spec = configuration.group(group);
          return spec == null
              ? List.of()
              : List.of(new Change.Put(ItemId.of(name), spec.id(), next, value));
        });
  }

  private void change(String clip, @Nullable String maker) {
    ItemId id = ItemId.of(clip);
    Version next = Version.of(++version);
    Fields was = valueOf(clip);
    if (was != null && random.nextInt(8) == 0) {
      write(clip, false, null, _ -> List.of(new Change.Delete(id, Schema.CATALOG, next)));
    } else if (was != null && random.nextInt(3) == 0) {
      Fields words = Fields.of("words " + version + padding());
      write(
          clip,
          false,
          was,
          configuration ->
              List.of(new Change.Put(id, idOf(configuration, "caption"), next, words)));
    } else {
      String blurb = "blurb " + version / 50 + padding();
      write(
          clip,
          was != null && random.nextInt(3) == 0,
          Fields.of(maker, blurb),
          configuration -> {
            Object mark = configuration.group("network") != null ? (Object) 1L : (Object) 1.0;
            Change put =
                new Change.Put(
                    id, idOf(configuration, "clip"), next, Fields.of(maker, blurb, mark));
            return was != null
                ? List.of(put)
                : List.of(
                    new Change.Create(
                        id, Schema.CATALOG, next, Schema.value(id, Schema.CATALOG, next, false)),
                    put);
          });
    }
  }

  private void write(
      String name,
      boolean bulk,
      @Nullable Fields value,
      Function<Configuration, List<Change>> changes) {
    if (busy.add(name)) {
      listings.send(
          bulk,
          changes,
          (change, result) -> {
            if (change != null && !result.outcome().isFailure()) {
              Stated before = stated.get(name);
              stated.put(
                  name,
                  new Stated(
                      change.group(),
                      value,
                      before == null ? result.token() : before.token().merge(result.token())));
            } else if (!Listings.has(ItemId.of(name))) {
              // An earlier try may have been applied before its group was removed.
              stated.put(name, new Stated(-1, null, Fence.NONE));
            }
            busy.remove(name);
          });
    }
  }

  private static int idOf(Configuration configuration, String group) {
    return requireNonNull(configuration.group(group)).id();
  }

  private @Nullable Fields valueOf(@Nullable Object name) {
    Stated last = stated.get(String.valueOf(name));
    return last == null ? null : last.value();
  }

  private void derive(int shard, boolean bulk) {
    listings.deriveSome("gist", inputs -> gistOf(inputs.get(0), inputs.get(1)), shard, bulk);
  }

  private static Fields gistOf(@Nullable Object words, @Nullable Object blurb) {
    return Fields.of(words + " and " + blurb);
  }

  /** The clip, its maker and its network, as far as they go; none if one of them is in doubt. */
  private List<Stated> chainOf(String clip, Configuration configuration) {
    List<Stated> chain = new ArrayList<>();
    Object name = clip;
    for (String group : List.of("clip", "maker", "network")) {
      Stated last = stated.get(String.valueOf(name));
      if (busy.contains(String.valueOf(name))
          || (last != null && !chain.isEmpty() && last.group() != idOf(configuration, group))) {
        return List.of();
      }
      if (last == null) {
        break;
      }
      chain.add(last);
      name = last.value() == null ? null : last.value().get(chain.size() - 1);
    }
    return chain;
  }

  private void watch(String clip) {
    Configuration before = listings.newest();
    GroupSpec network = before.group("network");
    if (network == null) {
      return;
    }
    List<Stated> chain =
        Listings.isInForce(before, network.id()) && random.nextBoolean()
            ? chainOf(clip, before)
            : List.of();
    Fence token = chain.stream().map(Stated::token).reduce(Fence.NONE, Fence::merge);
    Map<List<Object>, Version> earlier = Map.copyOf(shown);
    simulation.cluster.ask(
        simulation.cluster.anyMachine(),
        node ->
            node.queries()
                .get(ItemId.of(clip), token)
                .thenApply(found ->
                    Map.entry(
                        found,
                        requireNonNull(requireNonNull(node.control().view().map()).configuration())
                            .version())),
        answer -> {
          ItemRecord record = answer.getKey().record();
          if (before.version() != listings.newest().version()
              || answer.getValue() != before.version()) {
            return;
          }
          if (record != null && fieldsOf(record.row(), before, "clip").get(2) instanceof Long) {
            checkWhole(record, before, earlier);
          }
          if (!chain.isEmpty() && chain.equals(chainOf(clip, before))) {
            joins++;
            simulation.referee.require(
                isJoin(record, chain, before),
                Check.SERVED_EXACTLY_AT_THE_CUT,
                "a get of %s that waited for %s gave %s",
                clip,
                chain,
                record);
          }
        },
        () -> {});
  }

  private static Fields fieldsOf(Row row, Configuration configuration, String group) {
    return requireNonNullElse(row.cell(idOf(configuration, group)).fields(), Fields.EMPTY);
  }

  /**
   * A served clip has its own maker, that maker's network with no ban, and the gist of its text.
   */
  private void checkWhole(
      ItemRecord record, Configuration configuration, Map<List<Object>, Version> earlier) {
    Row row = record.row();
    Fields clip = fieldsOf(row, configuration, "clip");
    Fields maker = fieldsOf(row, configuration, "maker");
    Fields network = fieldsOf(row, configuration, "network");
    Fields gist = fieldsOf(row, configuration, "gist");
    long networkVersion = Schema.channelVersion(network);
    simulation.referee.require(
        row.cell(idOf(configuration, "maker")).owed() == null
            && row.cell(idOf(configuration, "network")).owed() == null
            && (maker.get(0) == null || String.valueOf(maker.get(0)).startsWith(clip.get(0) + " "))
            && Schema.channelValue(maker.get(1), networkVersion).equals(network)
            && !Schema.bans(networkVersion)
            && (gist.get(0) == null
                || gist.equals(
                    gistOf(fieldsOf(row, configuration, "caption").get(0), clip.get(1)))),
        Check.RECORDS_ARE_TRUE,
        "%s is served with a wrong maker, network or gist: %s",
        record.id(),
        record);
    for (String name : List.of("maker", "network", "gist")) {
      List<Object> key = List.of(record.id(), idOf(configuration, name));
      Version now = row.cell(idOf(configuration, name)).version();
      if (now != null) {
        simulation.referee.require(
            !earlier.getOrDefault(key, now).isAfter(now),
            Check.READS_NEVER_GO_BACKWARDS,
            "%s went back from %s: %s",
            name,
            earlier.get(key),
            record);
        shown.merge(key, now, BinaryOperator.maxBy(Comparator.naturalOrder()));
      }
    }
  }

  private static boolean isJoin(
      @Nullable ItemRecord record, List<Stated> chain, Configuration configuration) {
    Fields maker = chain.size() > 1 ? chain.get(1).value() : Fields.EMPTY;
    Fields network = chain.size() > 2 ? chain.get(2).value() : Fields.EMPTY;
    if (chain.getFirst().value() == null || Schema.bans(Schema.channelVersion(network))) {
      return record == null;
    }
    return record != null
        && fieldsOf(record.row(), configuration, "maker").equals(maker)
        && fieldsOf(record.row(), configuration, "network").equals(network);
  }

  /** Call it in a healed cluster, with every group in force. */
  void goOnAndCheck() {
    simulation.await(
        () -> Optional.of("too few clips were held against their join").filter(_ -> joins < 50));
    running = false;
    simulation.await(() -> Optional.of("clips have no answer").filter(_ -> !busy.isEmpty()));
    Configuration configuration = listings.newest();
    List<Change> pass =
        IntStream.range(0, CLIPS)
            .<Change>mapToObj(
                n -> new Change.Rederive(ItemId.of(clip(n)), idOf(configuration, "gist")))
            .toList();
    listings.<WriteResult>insist(
        done -> listings.send(true, _ -> pass, (_, result) -> done.accept(result)));
    simulation.await(() -> {
      for (int shard = 0; shard < simulation.cluster.shards(); shard++) {
        derive(shard, false);
        derive(shard, true);
      }
      return IntStream.range(0, CLIPS)
          .mapToObj(number -> problemOf(clip(number), configuration))
          .filter(Objects::nonNull)
          .findFirst();
    });
  }

  private @Nullable String problemOf(String clip, Configuration configuration) {
    ItemRecord record =
        listings.ask(node -> node.queries().get(ItemId.of(clip), Fence.NONE)).record();
    List<Stated> chain = chainOf(clip, configuration);
    if (record != null) {
      checkWhole(record, configuration, Map.copyOf(shown));
    }
    return (chain.isEmpty() || isJoin(record, chain, configuration))
            && (record == null || fieldsOf(record.row(), configuration, "gist").get(0) != null)
        ? null
        : "%s is served as %s, under %s".formatted(clip, record, chain);
  }
}
