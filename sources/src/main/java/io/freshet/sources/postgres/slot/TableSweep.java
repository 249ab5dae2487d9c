package io.freshet.sources.postgres.slot;

import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.reload.Sweep;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * How far one table has been swept. It is part of the {@link Epoch}. Release 0.5.0 drops it, which
 * only costs another sweep.
 *
 * @param ended the last pass that has been through all of staging
 * @param running the pass that is under way
 * @param rekeyed true if the table's children have got other keys, and it has lost no row but by a
 *     DELETE since its last pass, which left no takedown standing. Whatever the copy does not find
 *     was then deleted, or has its new key
 */
public record TableSweep(@Nullable Pass ended, @Nullable Pass running, @Nullable Boolean rekeyed) {
  static final TableSweep NONE = new TableSweep(null, null);
  static final TableSweep REKEYED = new TableSweep(null, null, true);

  public TableSweep(@Nullable Pass ended, @Nullable Pass running) {
    this(ended, running, null);
  }

  /** A version as it is stored. */
  public record Floor(long epoch, long commit, long ordinal) {
    static Floor of(Version version) {
      return new Floor(version.part(0), version.part(1), version.part(Epoch.ORDINAL_PART));
    }

    public Version version() {
      return Version.of(epoch, commit, ordinal);
    }
  }

  /**
   * One pass through staging. It keeps its floor, so it ends however often the table's floor rises.
   *
   * @param pardons whether the takedowns below the floor go too
   * @param from the next id in the shard, in hex; null for its first
   * @param standing how many takedowns it has found without their rows
   * @param example names one of them
   */
  public record Pass(
      Floor floor,
      boolean pardons,
      int shard,
      @Nullable String from,
      long standing,
      String example) {

    static Pass below(Version floor, boolean pardons) {
      return new Pass(Floor.of(floor), pardons, 0, null, 0, "");
    }

    public Sweep.Cursor cursor() {
      return new Sweep.Cursor(
          shard, from == null ? null : ItemId.fromUtf8(HexFormat.of().parseHex(from)));
    }

    public Pass at(Sweep.Cursor next) {
      String id = next.from() == null ? null : HexFormat.of().formatHex(next.from().utf8());
      return new Pass(floor, pardons, next.shard(), id, standing, example);
    }

    public Pass finding(int takedowns, String one) {
      return new Pass(floor, pardons, shard, from, standing + takedowns, one);
    }
  }

  boolean hasReached(Version floor) {
    return ended != null && ended.floor().equals(Floor.of(floor));
  }

  /** Whether rows below the floor may still be served, or a pardon is still to be carried out. */
  boolean isBehind(Version floor) {
    return !hasReached(floor) || (running != null && running.pardons());
  }

  public long standing() {
    return ended == null ? 0 : ended.standing();
  }

  public TableSweep running(Pass pass) {
    return new TableSweep(ended, pass, rekeyed);
  }

  public boolean followsNewKeys() {
    return rekeyed != null;
  }

  /** What is left of it when its table is copied again. A pardon was for other rows. */
  TableSweep beforeNewCopy() {
    return running == null || running.pardons() ? NONE : new TableSweep(null, running);
  }
}
