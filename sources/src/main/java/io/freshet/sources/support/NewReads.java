package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.model.Doubt;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a change of the configuration has its sources read anew. The gaps are opened before it is
 * stored, and count from the moment at which it serves. The methods block.
 *
 * @param context under the plan's target
 */
public record NewReads(Context context, ClusterMap map, Plan plan) {

  public static boolean hasItems(Staging staging, int shards) throws InterruptedException {
    for (int shard = 0; shard < shards; shard++) {
      if (Task.await(staging.status(shard)).items() > 0) {
        return true;
      }
    }
    return false;
  }

  /** What the operator has to decide first; null if nothing. It changes nothing. */
  public @Nullable String question() throws InterruptedException {
    List<Gap> undecided = undecidedAmong(dueGaps());
    return undecided.isEmpty() ? null : questionOn(undecided.getFirst());
  }

  /**
   * @param hasYes whether viewers go on being served during the reads that would be in question
   */
  public void openGaps(boolean hasYes) throws InterruptedException {
    if (changesNothing()) {
      return;
    }
    List<Gap> due = dueGaps();
    List<Gap> undecided = undecidedAmong(due);
    if (!hasYes && !undecided.isEmpty()) {
      throw refusal(undecided.getFirst());
    }
    SourceGaps gaps = context.gaps();
    if (FirstReadGaps.areOfFounding(map.gaps())) {
      gaps.beginWith(map.gaps());
    }
    Configuration present = map.configuration();
    for (Gap gap : map.gaps()) {
      // A change that was never stored has left it, and another group may get its id.
      if (present == null || !gap.isInForce(present)) {
        gaps.end(Proof.NEVER_IN_FORCE, gap.group(), List.of(gap));
      }
    }
    for (Gap gap : due) {
      gaps.add(gap.withAccepted(undecided.contains(gap)));
    }
  }

  private boolean changesNothing() {
    Configuration present = map.configuration();
    return present != null && present.version() >= plan.next().version();
  }

  private List<Gap> dueGaps() throws InterruptedException {
    Configuration next = plan.target();
    // Release 0.5.0 knows no gap that counts only later, other than that of a new group.
    boolean mayBeAhead = map.isSince06();
    String from = mayBeAhead ? Gap.ahead(plan.next().version(), next.index()) : "";
    List<Gap> due = new ArrayList<>();
    for (GroupSpec group : changesNothing() ? List.<GroupSpec>of() : next.groups()) {
      for (String source : next.sourcesOf(group)) {
        if (FirstReadGaps.canHide(next, group) && isFirstRead(source, group)) {
          if ((mayBeAhead
                  || (before(group) == null && FirstReadGaps.kindOf(group).closedBefore06()))
              && (!FirstReadGaps.bringsTheItems(next, source) || hasItems())) {
            due.add(FirstReadGaps.of(source, group, from));
          }
        } else if (mayBeAhead && isMappedAnew(source, group)) {
          String reason = "it has yet to catch up with what it now reads into " + group.name();
          due.add(Gap.of(Doubt.CATCHING_UP, source, group.id(), from, reason));
        }
      }
    }
    return due;
  }

  private boolean isFirstRead(String source, GroupSpec group) throws InterruptedException {
    Configuration present = map.configuration();
    GroupSpec before = before(group);
    ReadScope needed = ReadScope.ofTakedowns(plan.target(), source, group);
    return present == null
        || before == null
        || !ReadScope.of(present, source, before).covers(needed)
        || (!ReadScope.ofTakedowns(present, source, before).covers(needed)
            && !new FirstReads(context).wasProven(source, group, needed));
  }

  /** Its last proof of being current would otherwise count for what it has never read. */
  private boolean isMappedAnew(String source, GroupSpec group) {
    Configuration present = map.configuration();
    JsonNode old = present == null ? null : present.sources().get(source);
    if (present == null || old == null) {
      return false;
    }
    GroupSpec before = before(group);
    JsonNode now = requireNonNull(plan.target().sources().get(source));
    return before == null
        || !ReadScope.of(present, source, before).covers(ReadScope.of(plan.target(), source, group))
        || Stream.of("url", "brokers", "tables")
            .anyMatch(key -> !old.path(key).equals(now.path(key)));
  }

  private @Nullable GroupSpec before(GroupSpec group) {
    Configuration present = map.configuration();
    return present == null ? null : present.group(group.id());
  }

  private boolean hasItems() throws InterruptedException {
    return map.configuration() != null && hasItems(context.staging(), map.shards().size());
  }

  /** Those that would stop a cluster that serves items, though their source does not say so. */
  private List<Gap> undecidedAmong(List<Gap> due) throws InterruptedException {
    List<Gap> unstated =
        due.stream()
            .filter(gap -> gap.kind().isFirstRead())
            .filter(gap -> !requireNonNull(plan.target().sources().get(gap.source())).has("on_gap"))
            .toList();
    if (unstated.isEmpty() || map.closingGap() != null || !hasItems()) {
      return List.of();
    }
    for (Gap gap : unstated) {
      if (gap.kind() == Doubt.FIRST_READ_OF_BLOCKS) {
        throw refusal(gap);
      }
    }
    return unstated;
  }

  private InvalidInputException refusal(Gap gap) {
    return new InvalidInputException("nothing was applied, because " + questionOn(gap));
  }

  private String questionOn(Gap gap) {
    return ("%s can hide items, and has yet to be read. Apply a file that gives source %s"
                + " `on_gap: close` to answer viewers with 503 until then, or `on_gap: serve` to go"
                + " on serving them")
            .formatted(requireNonNull(plan.target().group(gap.group())).name(), gap.source())
        + (gap.kind() == Doubt.FIRST_READ_OF_BLOCKS
            ? ""
            : ". To go on serving them during this read alone, confirm it with --yes, or with ?reveal=true");
  }
}
