package io.freshet.testbed.sources;

import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.model.Outcome;
import io.freshet.model.json.Json;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Write;
import java.text.Normalizer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The Quillmarket workload, written to the real sources, with a record of what they should hold.
 * Quality scores go to the cluster as bulk rows, and the two derived groups follow from titles.
 */
public final class SourceTraffic {
  private static final Duration BATCH_GAP = Duration.ofMillis(10);
  private static final int MAX_BATCH = 2000;
  private static final int LOADS_AT_ONCE = 4;
  private static final int ITEMS_A_PAGE = 200;
  private static final Set<Group> DERIVED = EnumSet.of(Group.TOKENS, Group.EMBEDDING);

  private final RealSources sources;
  private final FreshetTarget cluster;
  private final Catalogue catalogue;
  private final int items;
  private final ChangeStream stream;

  /** By item and group, the highest version written. A deleted item has no entry. */
  private final Map<Integer, long[]> versions = new HashMap<>();

  private final List<Write> scores = new ArrayList<>();
  private Consumer<List<Write>> scoreLoader = this::send;
  private long position;

  public SourceTraffic(RealSources sources, Http http, int items) {
    this.sources = sources;
    this.items = items;
    catalogue = sources.catalogue();
    cluster = new FreshetTarget(http, catalogue, true);
    stream = new ChangeStream(catalogue.seed(), items, Mix.QUILLMARKET);
  }

  /** From now on, scores reach the cluster through files. */
  public void loadScoresWith(ScoreFiles files) {
    scoreLoader = files::load;
  }

  /** Writes every group of every item. */
  public void load() {
    for (List<Integer> page :
        Lists.partition(IntStream.range(0, items).boxed().toList(), ITEMS_A_PAGE)) {
      write(
          page.stream()
              .flatMap(item ->
                  Group.ALL.stream()
                      .map(group -> Write.put(item, group, ChangeStream.FIRST_VERSION)))
              .toList());
    }
    loadScores();
  }

  /** Writes the workload's changes on schedule until told to stop, and says how many. */
  public long run(double changesPerSecond, BooleanSupplier stop) {
    long first = position;
    long began = System.nanoTime();
    try (Tasks bulk = new Tasks(LOADS_AT_ONCE)) {
      for (long scoresAt = began; !stop.getAsBoolean(); ) {
        long now = System.nanoTime();
        long due = first + (long) ((now - began) * changesPerSecond / 1e9);
        long end = Math.min(due, position + MAX_BATCH);
        write(LongStream.range(position, end).mapToObj(stream::at).toList());
        position = end;
        if (now - scoresAt > Duration.ofSeconds(1).toNanos()) {
          scoresAt = now;
          List<Write> rows = takeScores();
          bulk.start(() -> scoreLoader.accept(rows));
        }
        Tasks.sleepUntil(end < due ? now : now + BATCH_GAP.toNanos());
      }
    }
    loadScores();
    return position - first;
  }

  /** Waits until the index equals the sources, and fails with a difference if it does not. */
  public void awaitEqual(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    List<Integer> all =
        IntStream.rangeClosed(0, items + ChangeStream.oldestItem(position)).boxed().toList();
    for (List<Integer> page : Lists.partition(all, ITEMS_A_PAGE)) {
      for (String difference = difference(page);
          difference != null;
          difference = difference(page)) {
        if (System.nanoTime() - deadline > 0) {
          throw new CommandException("the index differs from the sources: " + difference);
        }
        Tasks.sleep(Duration.ofMillis(200));
      }
    }
  }

  private void write(List<Write> writes) {
    List<Write> kept = new ArrayList<>();
    int oldest = ChangeStream.oldestItem(position);
    for (Write write : writes) {
      if (write.kind() == Write.Kind.DELETE) {
        versions.remove(write.item());
        oldest = Math.max(oldest, write.item() + 1);
        kept.add(write);
      } else if (write.item() >= oldest && !DERIVED.contains(write.group())) {
        long[] held = versions.computeIfAbsent(write.item(), _ -> new long[Group.ALL.size()]);
        held[write.group().id()] = Math.max(held[write.group().id()], write.version());
        (write.group() == Group.QUALITY ? scores : kept).add(write);
      }
    }
    sources.write(kept);
  }

  private List<Write> takeScores() {
    List<Write> rows = List.copyOf(scores);
    scores.clear();
    return rows;
  }

  private void loadScores() {
    scoreLoader.accept(takeScores());
  }

  private void send(List<Write> rows) {
    for (List<Write> batch : Lists.partition(rows, MAX_BATCH)) {
      while (cluster.write(cluster.http().pick(), batch, Lane.BULK).outcomes().stream()
          .anyMatch(Outcome::asksForResend)) {
        Tasks.sleep(Duration.ofMillis(100));
      }
    }
  }

  private @Nullable String difference(List<Integer> page) {
    Http.Reply reply = cluster.search(cluster.http().pick(), page, EnumSet.allOf(Group.class));
    if (!reply.isOk()) {
      return reply.toString();
    }
    Map<String, JsonNode> served = new HashMap<>();
    reply
        .json()
        .path("hits")
        .forEach(hit -> served.put(hit.path("id").asString(), hit.path("groups")));
    for (int item : page) {
      JsonNode groups = served.get(Items.id(item));
      long[] held = versions.get(item);
      if (held == null || !isVisible(item, held)) {
        if (groups != null) {
          return Items.id(item) + " is served, but is deleted or taken down";
        }
      } else if (groups == null) {
        return Items.id(item) + " is not served";
      } else {
        for (Group group : Group.ALL) {
          if (!isRight(item, group, held, groups.path(group.label()))) {
            return "%s shows %s as %s"
                .formatted(Items.id(item), group.label(), groups.path(group.label()));
          }
        }
      }
    }
    return null;
  }

  private boolean isVisible(int item, long[] held) {
    long verdict = held[Group.MODERATION.id()];
    return held[Group.CATALOG.id()] > 0 && (verdict == 0 || !catalogue.hides(item, verdict));
  }

  private boolean isRight(int item, Group group, long[] held, JsonNode shown) {
    JsonNode fields = shown.path("fields");
    if (!DERIVED.contains(group)) {
      long version = held[group.id()];
      return version == 0 ? shown.isMissingNode() : catalogue.matches(fields, item, group, version);
    }
    String title =
        (String) catalogue.values(item, Group.CATALOG, held[Group.CATALOG.id()]).getFirst();
    if (group == Group.EMBEDDING) {
      return Arrays.equals(
          StandIns.embed(title), Json.MAPPER.treeToValue(fields.path("vector"), float[].class));
    }
    // Together, the distinct words must have exactly the title's letters.
    String tokens =
        fields.path("tokens").valueStream().map(JsonNode::asString).collect(Collectors.joining());
    return letters(tokens).equals(letters(title));
  }

  private static Set<Integer> letters(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC)
        .toLowerCase(Locale.ROOT)
        .codePoints()
        .filter(Character::isLetterOrDigit)
        .boxed()
        .collect(Collectors.toSet());
  }
}
