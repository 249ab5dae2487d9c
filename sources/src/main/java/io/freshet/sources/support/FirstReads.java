package io.freshet.sources.support;

import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which sources have read their groups to the end once. Until then, a group that can hide has a
 * gap, and a new source of the owner brings no item.
 */
public record FirstReads(Context context) {
  /**
   * @param scopes by source. Earlier releases noted none
   */
  private record Readers(List<String> sources, @Nullable Map<String, ReadScope> scopes) {
    static final Readers NONE = new Readers(List.of(), null);

    @Nullable ReadScope scopeOf(String source) {
      return scopes == null ? null : scopes.get(source);
    }

    Readers with(String source, @Nullable ReadScope scope) {
      Map<String, ReadScope> next = new TreeMap<>(scopes == null ? Map.of() : scopes);
      next.compute(source, (_, known) -> scope != null ? scope : known);
      return new Readers(
          Stream.concat(sources.stream(), Stream.of(source)).distinct().toList(), next);
    }
  }

  /** What may be said of a read whose gap is open. It holds for that gap, and for no later one. */
  public enum Word {
    /** The topics lack no row that staging does not have. */
    IS_WHOLE("whole"),

    /** New items need not wait for it. */
    GO_ON("go-on");

    private final String key;

    Word(String key) {
      this.key = key;
    }
  }

  /** The sources that have read the group to its end, from whichever topics or tables. */
  public List<String> readersOf(int group) throws InterruptedException {
    return readers(group).sources();
  }

  /** What the source's last whole read was of; null if that is not known. */
  public @Nullable ReadScope lastScope(String source, GroupSpec group) throws InterruptedException {
    return readers(group.id()).scopeOf(source);
  }

  /** Whether the source has once read all of the group that can hide under this configuration. */
  public boolean wasProven(String source, GroupSpec group) throws InterruptedException {
    return wasProven(source, group, ReadScope.ofTakedowns(context.configuration(), source, group));
  }

  public boolean wasProven(String source, GroupSpec group, ReadScope needed)
      throws InterruptedException {
    Readers readers = readers(group.id());
    ReadScope read = readers.scopeOf(source);
    if (read != null) {
      return read.covers(needed);
    }
    // Release 0.5.0 noted an unproven read too, and left its gap open.
    return readers.sources().contains(source)
        && gapsOf(source, group).isEmpty()
        && !(context.isSince06() && isOfTopics(group));
  }

  /**
   * Whether only an earlier release says that the topics were read. Those asked for no proof, so
   * their word holds only until the upgrade is finished.
   */
  public boolean isOnlyBelieved(String source, GroupSpec group) throws InterruptedException {
    return isOfTopics(group) && lastScope(source, group) == null && hasEnded(source, group);
  }

  /** What the connector has found such a read to lack, with the remedy. */
  public Stored<String> lackOfBelieved(String source) {
    return new Stored<>(context.metadata(), "sources/first-read/lack/" + source, String.class);
  }

  private boolean isOfTopics(GroupSpec group) {
    return "kafka".equals(context.configuration().connectorOf(group));
  }

  /** What new items wait for, as a status says it; null if nothing. */
  public @Nullable String awaited() throws InterruptedException {
    Configuration configuration = context.configuration();
    for (GroupSpec group : configuration.groups()) {
      for (String source : configuration.sourcesOf(group)) {
        if (FirstReadGaps.canHide(configuration, group)
            && !Gap.isAcceptedBeforehand(configuration, source)
            && !hasEnded(source, group)
            && !wasSaid(Word.GO_ON, source, group)) {
          return "new items wait until source %s has read %s, which can hide them"
              .formatted(source, group.name());
        }
      }
    }
    return null;
  }

  /** Returns once new items may be staged, and says meanwhile what they wait for. */
  public void await(Consumer<String> status) throws InterruptedException {
    Backoff backoff = new Backoff(context.clock(), Duration.ofMillis(10), Duration.ofMillis(200));
    for (String awaited = awaited(); awaited != null; awaited = awaited()) {
      status.accept(awaited);
      backoff.sleep();
    }
  }

  public List<Gap> gapsOf(String source, GroupSpec group) throws InterruptedException {
    return context.gapsInForce(source).stream()
        .filter(gap -> gap.group() == group.id() && gap.kind().isFirstRead())
        .toList();
  }

  /** Says it of the first reads among these gaps. */
  public void say(Word word, List<Gap> seen) throws InterruptedException {
    for (Gap gap : seen) {
      if (gap.kind().isFirstRead()) {
        said(word, gap).update(_ -> gap.openedAtMillis());
      }
    }
  }

  public boolean wasSaid(Word word, String source, GroupSpec group) throws InterruptedException {
    List<Gap> open = gapsOf(source, group);
    return !open.isEmpty()
        && Objects.equals(said(word, open.getLast()).get(), open.getLast().openedAtMillis());
  }

  public boolean hasEnded(String source, GroupSpec group) throws InterruptedException {
    return wasProven(source, group) && gapsOf(source, group).isEmpty();
  }

  /** Call it once staging has every row that the source has for the group. */
  public void end(String source, GroupSpec group) throws InterruptedException {
    List<Gap> open = gapsOf(source, group);
    if (FirstReadGaps.canHide(context.configuration(), group) && !hasEnded(source, group)) {
      context.awaitSearchable(group.id());
    }
    // In this order, a crash between the two does not lose an operator's word.
    note(source, group);
    context.gaps().end(Proof.WHOLE_READ, group.id(), open);
  }

  /** Notes that all of what the source reads now has been read. */
  public void note(String source, GroupSpec group) throws InterruptedException {
    store(source, group, ReadScope.of(context.configuration(), source, group));
    lackOfBelieved(source).delete();
  }

  /** Notes a read of release 0.4.0 or earlier, which kept no such note. */
  public void noteBelieved(String source, GroupSpec group) throws InterruptedException {
    store(source, group, null);
  }

  public void store(String source, GroupSpec group, @Nullable ReadScope scope)
      throws InterruptedException {
    stored(group.id()).update(now -> (now == null ? Readers.NONE : now).with(source, scope));
  }

  private Readers readers(int group) throws InterruptedException {
    return Objects.requireNonNullElse(stored(group).get(), Readers.NONE);
  }

  private Stored<Readers> stored(int group) {
    return new Stored<>(context.metadata(), "sources/read/" + group, Readers.class);
  }

  private Stored<Long> said(Word word, Gap gap) {
    String key = "sources/first-read/%s/%s/%d".formatted(word.key, gap.source(), gap.group());
    return new Stored<>(context.metadata(), key, Long.class);
  }
}
