package io.freshet.testbed.load;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Target.Served;
import io.freshet.testbed.load.Target.Shown;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Checks each served record by itself, and against the reads that ended before its own began. */
final class ReadChecker {
  private static final int REMEMBERED_GROUPS = 500_000;

  private record Cell(int item, Group group) {}

  /** The highest version shown so far, and when the first read that showed it ended. */
  private record Highest(long version, long at) {}

  private final Catalogue catalogue;
  private final Findings findings;
  private final Cache<Cell, Highest> highest =
      Caffeine.newBuilder().maximumSize(REMEMBERED_GROUPS).executor(Runnable::run).build();

  ReadChecker(Catalogue catalogue, Findings findings) {
    this.catalogue = catalogue;
    this.findings = findings;
  }

  /**
   * @param began a reading of {@link System#nanoTime} from before the request was sent
   * @return the hits by item
   */
  Map<Integer, Served> check(List<Served> hits, long began) {
    long ended = System.nanoTime();
    Map<Integer, Served> byItem = new HashMap<>();
    for (Served hit : hits) {
      Integer item = Items.number(hit.id());
      if (item == null || byItem.put(item, hit) != null) {
        findings.fail(
            Check.HITS_MATCH_THEIR_QUERY,
            hit.id() + " was never written, or is in one reply twice");
        continue;
      }
      hit.groups()
          .forEach((group, shown) -> {
            checkValue(item, group, shown);
            checkOrder(new Cell(item, group), new Highest(shown.version(), ended), began);
          });
    }
    return byItem;
  }

  private void checkValue(int item, Group group, Shown shown) {
    JsonNode fields = shown.fields();
    if (fields != null) {
      findings.require(
          Check.VALUES_BELONG_TO_VERSIONS,
          catalogue.matches(fields, item, group, shown.version())
              && !(group == Group.MODERATION && catalogue.hides(item, shown.version())),
          () ->
              "%s was served with %s %s at version %d"
                  .formatted(Items.id(item), group.label(), fields, shown.version()));
    }
  }

  private void checkOrder(Cell cell, Highest now, long began) {
    Highest before =
        highest
            .asMap()
            .merge(cell, now, (old, next) -> next.version() > old.version() ? next : old);
    findings.require(
        Check.READS_NEVER_GO_BACKWARDS,
        now.version() >= before.version() || before.at() >= began,
        () ->
            "%s showed %s at version %d, and in a later search at %d"
                .formatted(
                    Items.id(cell.item()), cell.group().label(), before.version(), now.version()));
  }
}
