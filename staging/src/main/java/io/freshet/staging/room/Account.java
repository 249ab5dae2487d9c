package io.freshet.staging.room;

import io.freshet.control.Placement;
import io.freshet.model.WriteResult;
import io.freshet.staging.wire.Claim;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's room, by the latest reports of the nodes that hold it. A write passes if its {@link
 * Claim} is open and its slots fit. What was acknowledged must be indexed, so slots are filled
 * beforehand.
 */
final class Account {

  private final int shard;
  private final List<Grant> searching;
  private final @Nullable Grant advance;

  /** This claim is refused, and so is each weaker one. */
  private Claim closed = Claim.CLAIM_UNSPECIFIED;

  private String cause = "";

  /**
   * @param advance null if a search node can tell its room
   */
  Account(
      Placement placement, List<Grant> searching, List<Grant> staging, @Nullable Grant advance) {
    this.shard = placement.shard();
    this.searching = searching;
    this.advance = advance;
    // A node dies of full memory, so one is enough. It outlasts a full disk, so those stop live
    // writers only when the other replicas could not carry the shard.
    searching.forEach(
        grant -> close(grant.report.getMemoryRefuses(), grant, Room.MEMORY_FOR_ITEMS));
    closeByDisks(staging, (placement.staging().size() + 1) / 2);
    closeByDisks(searching, placement.search().size());
  }

  private void closeByDisks(List<Grant> grants, int tooMany) {
    for (Grant grant : grants) {
      Claim refused = grant.report.getDiskRefuses();
      boolean isBearable =
          refused.compareTo(Claim.CLAIM_BULK_ROWS) > 0 && refusing(refused, grants) < tooMany;
      close(isBearable ? Claim.CLAIM_BULK_ROWS : refused, grant, "disk");
    }
  }

  private static long refusing(Claim claim, List<Grant> grants) {
    return grants.stream().filter(g -> g.report.getDiskRefuses().compareTo(claim) >= 0).count();
  }

  private void close(Claim claim, Grant grant, String resource) {
    if (claim.compareTo(closed) > 0) {
      closed = claim;
      cause = "node %s is short of %s".formatted(grant.node, resource);
    }
  }

  boolean isMeasured() {
    return advance == null;
  }

  /** Whether no node has set any limit. */
  boolean isUnlimited() {
    return searching.isEmpty() && isMeasured() && isOpen(Claim.CLAIM_BULK_ROWS);
  }

  boolean isOpen(Claim claim) {
    return claim.compareTo(closed) > 0;
  }

  /** Whether each search node has room for edits, or may still go past its room. */
  boolean hasOverdraft() {
    return searching.stream()
        .allMatch(grant ->
            grant.report.getMemoryRefuses() != Claim.CLAIM_EDITS || grant.report.getHasOverdraft());
  }

  @Nullable String whyClosed(Claim claim) {
    return isOpen(claim) ? null : noRoom(claim, cause);
  }

  /** Fills the slots and returns null, or says why the write must wait. */
  @Nullable String take(Claim claim, long slots) {
    if (!isOpen(claim)) {
      return whyClosed(claim);
    }
    if (slots > 0) {
      if (advance != null && slots > advance.left(shard)) {
        return "there is no room for new values until one of the shard's search replicas is back";
      }
      for (Grant grant : searching) {
        if (slots > grant.left(shard)) {
          return noRoom(Claim.CLAIM_VALUES, "node %s is short of memory".formatted(grant.node));
        }
      }
    }
    fill(slots);
    return null;
  }

  /**
   * Fills an upper bound, if slots are plenty. Bounds may take only half of a grant, and nothing of
   * an advance, which is never renewed. So they cause no refusal.
   */
  boolean takeRoughly(long slots) {
    boolean arePlenty =
        isMeasured()
            && searching.stream().allMatch(g -> g.left(shard) - slots >= g.report.getSlots() / 2);
    fill(arePlenty ? slots : 0);
    return arePlenty;
  }

  /** Also past what is left. */
  void fill(long slots) {
    if (slots > 0) {
      searching.forEach(grant -> grant.fill(shard, slots));
      if (advance != null) {
        advance.fill(shard, slots);
      }
    }
  }

  /** The largest item that all its search nodes can index; 0 if none has said. */
  long itemBytes() {
    return searching.isEmpty() ? 0 : smallest().report.getItemBytes();
  }

  String whyTooLarge() {
    return "%s the %d KiB that node %s can index with its heap"
        .formatted(WriteResult.ITEM_TOO_LARGE, itemBytes() >> 10, smallest().node);
  }

  private Grant smallest() {
    return Collections.min(searching, Comparator.comparingLong(g -> g.report.getItemBytes()));
  }

  private static String noRoom(Claim claim, String cause) {
    String what =
        switch (claim) {
          case CLAIM_BULK_ROWS -> "new bulk rows";
          case CLAIM_ITEMS -> "new items";
          case CLAIM_EDITS -> "edits or new ids";
          default -> "new values";
        };
    return "there is no room for %s, because %s".formatted(what, cause);
  }
}
