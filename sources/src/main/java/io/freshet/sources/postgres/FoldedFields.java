package io.freshet.sources.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.Metadata;
import io.freshet.model.CaseFolding;
import io.freshet.model.config.Configuration;
import io.freshet.sources.support.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * The keyword fields that connectors stage in lower case, so that a filter on one may use any case.
 * Only a connector can know them, so each records its own in the control group before it stages
 * anything, and every gateway keeps a copy. Any thread may call.
 */
public final class FoldedFields {
  private static final String PREFIX = "sources/folded/";
  private static final int MAX_SOURCES = 1000;
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long USABLE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Queries go on while the control group is away, with the last copy. */
  private static final long PATIENCE_MILLIS = 250;

  /** One source's, by their names in a filter. */
  record Recorded(Map<String, CaseFolding> fields) {}

  private final Metadata metadata;
  private final List<String> sources;
  private volatile Map<String, CaseFolding> known;
  private CompletableFuture<?> reading = completedFuture(null);
  private long askedAt = System.nanoTime() - USABLE_NANOS;

  /**
   * @param earlier that of the configuration before, whose copy serves until this one has its own
   */
  public FoldedFields(
      Metadata metadata, Configuration configuration, @Nullable FoldedFields earlier) {
    known = earlier == null ? Map.of() : earlier.known;
    this.metadata = metadata;
    sources = new ArrayList<>();
    configuration
        .sources()
        .forEach((name, block) -> {
          if (block.path("type").asString("").equals("postgres")) {
            sources.add(name);
          }
        });
  }

  static Stored<Recorded> of(Metadata metadata, String source) {
    return new Stored<>(metadata, PREFIX + source, Recorded.class);
  }

  /** A broken table's values stay as they were staged. */
  static Recorded in(List<Table> tables, @Nullable Recorded before) {
    Map<String, CaseFolding> fields = new HashMap<>();
    for (Table table : tables) {
      for (int i = 1; i < table.endOfFields(); i++) {
        String name = table.group().name() + "." + table.group().fields().get(i - 1).name();
        CaseFolding folding =
            table.isBroken() && before != null
                ? before.fields().getOrDefault(name, CaseFolding.NONE)
                : table.columns().get(i).folding();
        if (folding != CaseFolding.NONE) {
          fields.put(name, folding);
        }
      }
    }
    return new Recorded(fields);
  }

  /** Gives the search back, with its filters' values spelled as they are staged. */
  public CompletableFuture<JsonNode> spellFilter(JsonNode search) {
    if (sources.isEmpty() || !(search.has("filter") || search.has("boost_when"))) {
      return completedFuture(search);
    }
    return refreshed()
        .thenApply(_ -> {
          Map<String, CaseFolding> fields = known;
          if (!fields.isEmpty()) {
            spell(search.path("filter"), CaseFolding.NONE, fields);
            spell(search.path("boost_when"), CaseFolding.NONE, fields);
          }
          return search;
        });
  }

  /** Under steady traffic the copy is renewed on the side, and no query waits. */
  private synchronized CompletableFuture<?> refreshed() {
    long age = System.nanoTime() - askedAt;
    if (age >= FRESH_NANOS) {
      askedAt = System.nanoTime();
      CompletableFuture<?> read =
          metadata
              .list(PREFIX, PREFIX, MAX_SOURCES)
              .thenAccept(this::adopt)
              .exceptionally(_ -> null);
      if (age >= USABLE_NANOS) {
        // The queries that waited are parsed next, which must not hold up the node's loop.
        reading =
            read.copy()
                .completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .thenRunAsync(() -> {}, Thread::startVirtualThread);
      }
    }
    return reading;
  }

  private void adopt(List<Metadata.Entry> entries) {
    Map<String, CaseFolding> fields = new HashMap<>();
    for (Metadata.Entry entry : entries) {
      if (sources.contains(entry.key().substring(PREFIX.length()))) {
        fields.putAll(Stored.decode(entry, Recorded.class).fields());
      }
    }
    known = fields;
  }

  /** Folds every string that stands anywhere under the name of such a field. */
  private static JsonNode spell(
      JsonNode node, CaseFolding folding, Map<String, CaseFolding> fields) {
    switch (node) {
      case StringNode text -> {
        return StringNode.valueOf(folding.fold(text.asString()));
      }
      case ArrayNode array -> {
        for (int i = 0; i < array.size(); i++) {
          array.set(i, spell(array.get(i), folding, fields));
        }
      }
      case ObjectNode object -> {
        for (String key : List.copyOf(object.propertyNames())) {
          object.set(key, spell(object.get(key), fields.getOrDefault(key, folding), fields));
        }
      }
      default -> {}
    }
    return node;
  }
}
