package io.freshet.sources;

import com.google.common.collect.Maps;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.SavedSnapshots;
import io.freshet.sources.kafka.decode.TimeVersions;
import io.freshet.sources.kafka.position.Checkpoint;
import io.freshet.sources.kafka.position.CheckpointStore;
import io.freshet.sources.kafka.snapshot.Epochs;
import io.freshet.sources.kafka.sweep.Doubts;
import io.freshet.sources.kafka.sweep.Floors;
import io.freshet.sources.postgres.spelling.IdSpelling;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.ReadScope;
import io.freshet.sources.support.Stored;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The sources' part in a backup and a restore: checkpoints, snapshots, gaps, spellings of ids and
 * dead letters, as JSON. Its methods block. A restore calls them before the sources are configured.
 */
public final class SourceBackups {
  private static final int LETTERS_PER_PAGE = 500;

  private final Context context;
  private final Configuration configuration;

  SourceBackups(Context context) {
    this.context = context;
    configuration = context.configuration();
  }

  /** The first source above a name that has letters, also if it has been removed; or null. */
  public @Nullable String nextWithLetters(String after) throws InterruptedException {
    return DeadLetters.sources(context).higher(after);
  }

  /** Everything before it is in staging, or a dead letter. So read it before those. */
  public Optional<JsonNode> checkpoint(String source) throws InterruptedException {
    GroupSpec group = groupOfTopics(source);
    Checkpoint.Saved saved =
        new CheckpointStore(context.metadata(), source).load(context.clusterId());
    return saved.offsets().isEmpty() || group == null
        ? Optional.empty()
        : Optional.of(Json.MAPPER.valueToTree(saved.forBackup(group)));
  }

  public void restoreCheckpoint(String source, JsonNode value) throws InterruptedException {
    Checkpoint.Saved saved = Json.MAPPER.treeToValue(value, Checkpoint.Saved.class);
    new CheckpointStore(context.metadata(), source).save(saved);
  }

  /**
   * Where Debezium's snapshots begin and end. Read it after the checkpoint, which may have passed
   * their rows, and before the gaps, the letters and the rows, which their sweeps change.
   */
  public Optional<JsonNode> snapshots(String source) throws InterruptedException {
    GroupSpec group = groupOfTopics(source);
    return group == null ? Optional.empty() : SavedSnapshots.read(context, source, group);
  }

  public void restoreSnapshots(String source, JsonNode value) throws InterruptedException {
    GroupSpec group = configuration.group(value.path("group").asString(""));
    if (group != null) {
      SavedSnapshots.restore(context, source, group, value);
    }
  }

  private @Nullable GroupSpec groupOfTopics(String source) {
    JsonNode block = configuration.sources().get(source);
    return block == null ? null : configuration.group(block.path("group").asString(""));
  }

  /** The group whose topics the source has read to their end once. Tables are copied again. */
  public Optional<JsonNode> firstRead(String source) throws InterruptedException {
    GroupSpec group = groupOfTopics(source);
    FirstReads reads = new FirstReads(context);
    return group != null && reads.hasEnded(source, group)
        ? Optional.of(
            Json.MAPPER
                .createObjectNode()
                .put("group", group.name())
                .put("proven", !reads.isOnlyBelieved(source, group))
                .set(
                    "feeds",
                    Json.MAPPER.<JsonNode>valueToTree(
                        ReadScope.of(configuration, source, group).feeds())))
        : Optional.empty();
  }

  public void restoreFirstRead(String source, JsonNode value) throws InterruptedException {
    GroupSpec group = configuration.group(value.path("group").asString(""));
    if (group != null && isProven(value)) {
      // The configuration of a load names no sources.
      List<String> feeds = value.path("feeds").valueStream().map(JsonNode::asString).toList();
      new FirstReads(context)
          .store(
              source,
              group,
              new ReadScope(feeds, ReadScope.of(configuration, source, group).fields()));
    } else if (group != null && FirstReadGaps.canHide(configuration, group)) {
      context.gaps().add(FirstReadGaps.of(source, group, ""));
    }
  }

  private static boolean isProven(JsonNode read) {
    return read.path("proven").asBoolean(false);
  }

  /** Read them after the checkpoints, which may have passed them. Groups go by name. */
  public List<JsonNode> gaps() throws InterruptedException {
    List<JsonNode> values = new ArrayList<>();
    for (Gap gap : context.gaps().all()) {
      GroupSpec group = configuration.group(gap.group());
      if (group != null && gap.isInForce(configuration)) {
        values.add(
            Json.MAPPER
                .<ObjectNode>valueToTree(gap.inForceAtOnce().withAccepted(gap.consent() != 0))
                .put("group", group.name())
                .put("consent", gap.consent()));
      }
    }
    return values;
  }

  public void restoreGap(JsonNode value) throws InterruptedException {
    GroupSpec group = configuration.group(value.path("group").asString(""));
    if (group != null) {
      context.gaps().add(gapOf(value, group));
    }
  }

  /**
   * What a backup would close, though release 0.5.0 did not, each with its remedy.
   *
   * @param reads its ended first reads, by source
   */
  public static List<String> obstaclesAmong(
      List<JsonNode> gaps, Map<String, JsonNode> reads, Configuration saved) {
    List<Gap> known = new ArrayList<>();
    for (JsonNode value : gaps) {
      GroupSpec group = saved.group(value.path("group").asString(""));
      if (group != null) {
        known.add(gapOf(value, group));
      }
    }
    Set<String> accountedFor =
        new HashSet<>(Maps.filterValues(reads, SourceBackups::isProven).keySet());
    known.stream()
        .filter(gap -> gap.kind().isFirstRead())
        .forEach(gap -> accountedFor.add(gap.source()));
    List<String> obstacles = new ArrayList<>(NewDefaults.obstaclesAmong(known, saved));
    obstacles.addAll(NewDefaults.unprovenReads(accountedFor, saved));
    return obstacles;
  }

  private static Gap gapOf(JsonNode value, GroupSpec group) {
    ObjectNode saved = ((ObjectNode) value).deepCopy().put("group", group.id());
    Gap gap = Json.MAPPER.treeToValue(saved.without("consent"), Gap.class);
    return gap.withConsent(value.path("consent").asInt(gap.accepted() ? 1 : 0));
  }

  /** What a source may have missed, though it is at the end of its log; null if nothing. */
  public @Nullable String doubt(String source) throws InterruptedException {
    return Doubts.first(context, source, lettersOf(source));
  }

  public Optional<JsonNode> epoch(String source) throws InterruptedException {
    return time(Epochs.of(context, source));
  }

  public void restoreEpoch(String source, JsonNode value) throws InterruptedException {
    restoreTime(Epochs.of(context, source), value);
  }

  /** When the group's last complete import was exported. Earlier letters may be of gone rows. */
  public Optional<JsonNode> completeImport(GroupSpec group) throws InterruptedException {
    return time(context.lastCompleteImport(group.id()));
  }

  public void restoreCompleteImport(String name, JsonNode value) throws InterruptedException {
    GroupSpec group = configuration.group(name);
    if (group != null) {
      restoreTime(context.lastCompleteImport(group.id()), value);
    }
  }

  public Optional<JsonNode> floors(GroupSpec group) throws InterruptedException {
    return Optional.ofNullable(Floors.stored(context, group.id()).get())
        .map(Json.MAPPER::valueToTree);
  }

  public void restoreFloors(String name, JsonNode value) throws InterruptedException {
    GroupSpec group = configuration.group(name);
    if (group != null) {
      Floors saved = Json.MAPPER.treeToValue(value, Floors.class);
      Floors.stored(context, group.id()).update(_ -> saved);
    }
  }

  /** Whether the group's topics count their times in microseconds. */
  public Optional<JsonNode> microseconds(GroupSpec group) throws InterruptedException {
    return Optional.ofNullable(TimeVersions.choice(context, group).get())
        .map(chosen -> Json.MAPPER.createObjectNode().put("chosen", chosen));
  }

  public void restoreMicroseconds(String name, JsonNode value) throws InterruptedException {
    GroupSpec group = configuration.group(name);
    if (group != null) {
      TimeVersions.choice(context, group).update(_ -> value.path("chosen").asBoolean(false));
    }
  }

  private record Time(long millis) {}

  private static Optional<JsonNode> time(Stored<Long> millis) throws InterruptedException {
    return Optional.ofNullable(millis.get()).map(Time::new).map(Json.MAPPER::valueToTree);
  }

  private static void restoreTime(Stored<Long> millis, JsonNode value) throws InterruptedException {
    Time saved = Json.MAPPER.treeToValue(value, Time.class);
    millis.update(_ -> saved.millis());
  }

  public Optional<JsonNode> spelling(String source) throws InterruptedException {
    return Optional.ofNullable(new IdSpelling(context, source).current())
        .map(Json.MAPPER::valueToTree);
  }

  public void restoreSpelling(String source, JsonNode value) throws InterruptedException {
    IdSpelling.Choice saved = Json.MAPPER.treeToValue(value, IdSpelling.Choice.class);
    IdSpelling.of(context, source).update(_ -> saved);
  }

  /**
   * The next letters above a position; none after the last. Groups go by name, as ids may change.
   */
  public List<JsonNode> letters(String source, String after) throws InterruptedException {
    List<JsonNode> page = new ArrayList<>();
    for (Letter letter : lettersOf(source).list(after, LETTERS_PER_PAGE)) {
      GroupSpec group = configuration.group(letter.group());
      page.add(
          Json.MAPPER
              .<ObjectNode>valueToTree(letter)
              .put("group", group == null ? null : group.name()));
    }
    return page;
  }

  /** A letter whose group has left the configuration can never be replayed, and is dropped. */
  public void restoreLetters(String source, List<JsonNode> values) throws InterruptedException {
    List<Letter> page = new ArrayList<>();
    for (JsonNode value : values) {
      GroupSpec group = configuration.group(value.path("group").asString(""));
      if (group != null) {
        page.add(
            Json.MAPPER.treeToValue(((ObjectNode) value).put("group", group.id()), Letter.class));
      }
    }
    lettersOf(source).restore(page);
  }

  private DeadLetters lettersOf(String source) {
    return new DeadLetters(context, new Activity(source, "backup", new SimpleMeterRegistry()));
  }
}
