package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.sources.values.Literals;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.4.0 stored the {@link PaddedIds} that are now refused. While staging holds one, its
 * source has a gap that replies name. While an id is taken down in one spelling and served in the
 * other, a second gap closes searches. Only what staging holds ends either.
 */
public record StoredPaddedIds(Context context, String source, int group) {

  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(2);

  /** So that scans take a tenth of the time at most. */
  private static final int PAUSES_PER_SCAN = 9;

  /** What a scan has found so far. */
  private static final class Found {
    boolean stored;
    boolean missed;
  }

  /**
   * @param matters whether a takedown may be spelled without the padding
   */
  public void watch(boolean matters) throws InterruptedException {
    // Names the group in which a scan has found none. From then on, new ones are refused.
    Stored<Integer> clean =
        new Stored<>(context.metadata(), "sources/unpadded/" + source, Integer.class);
    if (!matters) {
      if (clean.get() != null) {
        clean.delete();
      }
      for (Gap gap : openGaps()) {
        context.gaps().end(Proof.OPERATORS_WORD, gap.group(), List.of(gap));
      }
      return;
    }
    for (boolean isClean = Objects.equals(clean.get(), group); ; Thread.sleep(SHORTEST_PAUSE)) {
      List<Gap> open = openGaps();
      if (!isClean || !open.isEmpty()) {
        long began = System.nanoTime();
        Found found = new Found();
        context.scan(items -> examine(items, found));
        for (Gap gap : open) {
          if (gap.kind() == Doubt.PADDED_IDS ? !found.stored : !found.missed) {
            context.gaps().end(Proof.CLEAN_SCAN, group, List.of(gap));
          }
        }
        if (!found.stored && !found.missed) {
          var _ = clean.update(_ -> group);
        }
        isClean = !found.stored && !found.missed;
        Thread.sleep(Duration.ofNanos(System.nanoTime() - began).multipliedBy(PAUSES_PER_SCAN));
      }
    }
  }

  void report() throws InterruptedException {
    context
        .gaps()
        .open(
            Doubt.PADDED_IDS,
            source,
            group,
            "",
            "some stored ids end in spaces, so a takedown without them would miss; "
                + PaddedIds.REMEDY
                + ". After a change of the column, have Debezium take a snapshot");
  }

  private void examine(List<Staging.Item> items, Found found) throws InterruptedException {
    Map<ItemId, Row> padded = new HashMap<>();
    for (Staging.Item item : items) {
      ItemId id = Objects.requireNonNullElse(item.parentName(), item.id());
      if (!id.toString().endsWith(" ")) {
        continue;
      }
      Cell cell = item.row().cell(group);
      if (!found.stored && !item.row().isDeleted() && (cell.hasRow() || cell.owed() != null)) {
        found.stored = true;
        report();
      }
      if (item.parentName() == null && cell.changedAt() != 0 && twinOf(id) != null) {
        padded.put(id, item.row());
      }
    }
    if (found.missed || padded.isEmpty()) {
      return;
    }
    List<ItemId> ids =
        padded.keySet().stream().map(id -> requireNonNull(twinOf(id))).distinct().toList();
    Map<ItemId, Row> twins = Task.await(context.staging().rows(ids, Row::withoutLargeValues));
    for (Map.Entry<ItemId, Row> item : padded.entrySet()) {
      Row twin = requireNonNull(twins.get(twinOf(item.getKey())));
      if (misses(twin, item.getValue()) || misses(item.getValue(), twin)) {
        found.missed = true;
        String reason =
            "'%s' is taken down in only one of its two spellings, with and without the spaces; take it down in the other too"
                .formatted(item.getKey());
        context.gaps().open(Doubt.PADDED_TAKEDOWN, source, group, "", reason);
        return;
      }
    }
  }

  private static @Nullable ItemId twinOf(ItemId padded) {
    String bare = Literals.unpadded(padded.toString());
    return bare.isEmpty() ? null : ItemId.of(bare);
  }

  private boolean misses(Row takenDown, Row other) {
    Configuration configuration = context.configuration();
    return isTakenDown(takenDown)
        && !other.isDeleted()
        && other.cell(configuration.owner()).hasRow()
        && !isTakenDown(other);
  }

  private boolean isTakenDown(Row row) {
    Configuration configuration = context.configuration();
    return configuration.groups().stream()
        .anyMatch(each -> Sweep.mayHide(context, each) && Sweep.keepsHidden(context, each, row));
  }

  private List<Gap> openGaps() throws InterruptedException {
    return context.gaps().ofSource(source).stream()
        .filter(gap -> gap.kind() == Doubt.PADDED_IDS || gap.kind() == Doubt.PADDED_TAKEDOWN)
        .toList();
  }
}
