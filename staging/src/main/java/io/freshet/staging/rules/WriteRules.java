package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The compare-and-swap of every write, as a pure function of the row and the change.
 *
 * <p>Puts, announcements and bulk rows with versions commute: in any order, and however often each
 * arrives, they leave the same values. The higher version wins, and the stream wins a tie with a
 * bulk row. A tombstone outlasts everything.
 */
public final class WriteRules {
  /**
   * What a change does.
   *
   * @param row the new row, or null if the change leaves it as it is
   * @param touched the cells of the new row that the change set
   * @param current on a conflict, the stored value
   */
  public record Decision(
      Outcome outcome,
      @Nullable Version version,
      @Nullable Row row,
      List<Cell> touched,
      @Nullable Fields current,
      @Nullable String reason) {
    public static Decision unchanged(Outcome outcome, @Nullable Version version) {
      return new Decision(outcome, version, null, List.of(), null, null);
    }

    public static Decision invalid(String reason) {
      return new Decision(Outcome.INVALID, null, null, List.of(), null, reason);
    }
  }

  private final Configuration configuration;
  private final Row row;
  private final IntFunction<Fields> largeValues;
  private final boolean bulk;
  private final long sequence;

  /**
   * @param largeValues gives, by group, a value that the row left out
   * @param bulk whether the change comes from a bulk job
   * @param sequence the one that the change takes if it applies
   */
  public WriteRules(
      Configuration configuration,
      Row row,
      IntFunction<Fields> largeValues,
      boolean bulk,
      long sequence) {
    this.configuration = configuration;
    this.row = row;
    this.largeValues = largeValues;
    this.bulk = bulk;
    this.sequence = sequence;
  }

  /** Decides a change that is not a known resend of a (writer, seq). */
  public Decision decide(Change change) {
    Version deletedAt = row.deletedAt();
    if (deletedAt != null) {
      boolean resent = change instanceof Change.Delete delete && delete.version().equals(deletedAt);
      return Decision.unchanged(resent ? Outcome.DUPLICATE : Outcome.DELETED, deletedAt);
    }
    GroupSpec group = configuration.group(change.group());
    if (group == null) {
      return Decision.invalid("the group is no longer configured");
    }
    String mismatch = wrongKind(group, change);
    if (mismatch != null) {
      return Decision.invalid("group '" + group.name() + "' " + mismatch);
    }
    Cell cell = row.cell(group.id());
    return switch (change) {
      case Change.Put put when group.derive() != null -> answerDerived(cell, put);
      case Change.Put put -> put(cell, put.version(), put.fields());
      case Change.Amend amend -> amend(cell, amend);
      case Change.Announce announce -> announce(cell, announce.version());
      case Change.Delete delete -> delete(cell, delete.version());
      case Change.Expect expect -> expect(cell, expect);
      case Change.Add add -> add(cell, add.amounts());
      case Change.Patch patch ->
          renumber(cell, FieldEdits.patch(valueOf(cell), patch.fields()), sequence);
      case Change.AsOf asOf -> asOf(cell, asOf);
      case Change.Restore restore ->
          cell.version() == null || cell.bulk()
              ? put(cell, restore.version(), restore.fields())
              : Decision.unchanged(Outcome.SUPERSEDED, cell.version());
      case Change.Rederive _ ->
          group.link() != null ? backfillLink(group, cell) : rederive(group, cell);
    };
  }

  private @Nullable String wrongKind(GroupSpec group, Change change) {
    boolean derived = group.derive() != null;
    return switch (change) {
      case Change.Delete _ ->
          group.id() == configuration.owner()
              ? null
              : "does not own items, so it cannot delete one";
      case Change.Rederive _ ->
          derived || group.link() != null ? null : "is neither derived nor linked";
      case Change.Put _ when derived -> null;
      case Change _ when derived -> "is derived, so it takes only a put at its pending version";

      case Change.Put _, Change.Amend _, Change.Announce _ ->
          group.numberedByStaging()
              ? "is numbered by staging: write it with expect, add or patch, or import it with an as-of fence"
              : null;
      case Change.Expect _, Change.Add _, Change.Patch _, Change.AsOf _, Change.Restore _ ->
          group.numberedByStaging() ? null : "is numbered by its source: write it with a version";
    };
  }

  private Decision put(Cell cell, Version version, Fields fields) {
    Version stored = cell.version();
    int order = stored == null ? 1 : version.compareTo(stored);
    boolean losesTieToStream = bulk && !cell.bulk();
    boolean winsTieWithBulk = !bulk && cell.bulk();
    if (order < 0 || (order == 0 && losesTieToStream)) {
      return Decision.unchanged(Outcome.SUPERSEDED, stored);
    }
    if (order == 0 && !winsTieWithBulk) {
      if (asConfigured(cell.group(), fields).equals(valueOf(cell))) {
        return Decision.unchanged(Outcome.DUPLICATE, stored);
      }
      return bulk
          ? Decision.unchanged(Outcome.SUPERSEDED, stored)
          : conflict(cell, "version " + version + " is stored with other content");
    }
    Version owed = cell.owed();
    Version stillOwed = owed != null && owed.isAfter(version) ? owed : null;
    return store(cell, new Cell(cell.group(), sequence, version, stillOwed, bulk, 0, fields));
  }

  private Decision amend(Cell cell, Change.Amend amend) {
    boolean lacksBase = cell.version() == null || cell.owed() != null;
    return lacksBase && amend.version().isAfter(cell.version())
        ? conflict(cell, "the group has no current value to keep unchanged fields from")
        : put(cell, amend.version(), FieldEdits.amend(valueOf(cell), amend.fields()));
  }

  private Decision announce(Cell cell, Version version) {
    Version known = cell.latest();
    return version.isAfter(known)
        ? owe(owing(cell, version, cell.bulk()))
        : Decision.unchanged(Outcome.SUPERSEDED, known);
  }

  private Decision delete(Cell owner, Version version) {
    return version.isAfter(owner.version())
        ? applied(version, Row.tombstone(sequence, version), List.of())
        : Decision.unchanged(Outcome.SUPERSEDED, owner.version());
  }

  private Decision expect(Cell cell, Change.Expect expect) {
    if (Objects.equals(expect.expected(), cell.version())) {
      return renumber(cell, expect.fields(), sequence);
    }
    return conflict(
        cell,
        cell.version() == null
            ? "the group was never written, so expect null"
            : "the group is at version " + cell.version());
  }

  private Decision add(Cell cell, Fields amounts) {
    try {
      return renumber(
          cell, FieldEdits.add(valueOf(cell), asConfigured(cell.group(), amounts)), sequence);
    } catch (InvalidInputException e) {
      return Decision.invalid(requireNonNull(e.getMessage()));
    }
  }

  private Decision asOf(Cell cell, Change.AsOf asOf) {
    if (asOf.fence() >= sequence) {
      return Decision.invalid(
          "the as-of fence is ahead of this cluster, so it was taken on another");
    }
    if (asOf.fence() < cell.precedence()) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.version());
    }
    boolean resent =
        cell.bulk()
            && asOf.fence() == cell.precedence()
            && asConfigured(cell.group(), asOf.fields()).equals(valueOf(cell));
    return resent
        ? Decision.unchanged(Outcome.DUPLICATE, cell.version())
        : renumber(cell, asOf.fields(), asOf.fence());
  }

  /** Stores the next value of a group that staging numbers. */
  private Decision renumber(Cell cell, Fields fields, long precedence) {
    Version stored = cell.version();
    Version next = Version.of(stored == null ? 1 : stored.part(0) + 1);
    return store(cell, new Cell(cell.group(), sequence, next, null, bulk, precedence, fields));
  }

  /** Only the result for the newest inputs counts. Two results for them may differ harmlessly. */
  private Decision answerDerived(Cell cell, Change.Put put) {
    Version known = cell.latest();
    if (put.version().isAfter(known)) {
      return Decision.invalid(
          "a derived group takes only its pending version, which is "
              + (cell.owed() == null ? "none" : cell.owed()));
    }
    if (!put.version().equals(known)) {
      return Decision.unchanged(Outcome.SUPERSEDED, known);
    }
    return cell.owed() == null
        ? Decision.unchanged(Outcome.DUPLICATE, known)
        : store(cell, new Cell(cell.group(), sequence, known, null, bulk, 0, put.fields()));
  }

  private Decision rederive(GroupSpec group, Cell cell) {
    GroupSpec.Derivation derivation = requireNonNull(group.derive());
    Version input = row.cell(derivation.inputGroup()).version();
    Version known = cell.latest();
    if (input == null || (known != null && known.lastPart() >= derivation.model())) {
      return Decision.unchanged(Outcome.SUPERSEDED, known);
    }
    return owe(owingDerived(cell, input, derivation));
  }

  /**
   * Puts a new value in the row. In the same step, every group derived from or linked by what
   * changed is owed.
   */
  private Decision store(Cell before, Cell after) {
    String misfit = misfit(after);
    if (misfit != null) {
      return Decision.invalid(misfit);
    }
    Version version = requireNonNull(after.version());
    Row stored = row.with(after);
    Row changed = stored;
    for (GroupSpec group : configuration.groups()) {
      GroupSpec.Derivation derivation = group.derive();
      if (derivation != null
          && derivation.inputGroup() == after.group()
          && differ(derivation.from(), valueOf(before), valueOf(after))) {
        changed = changed.with(owingDerived(row.cell(group.id()), version, derivation));
      }
      FieldRef link = group.link();
      if (link != null && link.group() == after.group()) {
        ItemId parent = Parents.of(changed, group, largeValues);
        if (!Objects.equals(parent, Parents.of(row, group, largeValues))
            || (parent != null && row.cell(group.id()).latest() == null)) {
          changed =
              changed.with(LinkRules.relinked(changed, group, parent != null, bulk, sequence));
        }
      }
    }
    return applied(
        version,
        changed,
        changed.equals(stored) ? List.of(after) : changed.cellsChangedAfter(sequence - 1));
  }

  private Decision backfillLink(GroupSpec group, Cell cell) {
    if (cell.latest() != null || Parents.of(row, group, largeValues) == null) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.latest());
    }
    return owe(LinkRules.relinked(row, group, true, bulk, sequence));
  }

  private static boolean differ(List<FieldRef> inputs, Fields before, Fields after) {
    return inputs.stream()
        .anyMatch(
            input -> !Objects.deepEquals(before.get(input.field()), after.get(input.field())));
  }

  /** A derived version is (input version, model). */
  private Cell owingDerived(Cell cell, Version input, GroupSpec.Derivation derivation) {
    Version model = Version.of(derivation.model());
    Version known = cell.latest();
    Version owed = input.append(model);
    if (known != null && !owed.isAfter(known)) {
      // The input changed without a higher version (a tie with a bulk row), or changed its number
      // of parts.
      owed = known.append(Version.of(1)).append(model);
    }
    // A live debt stays live, so that bulk work cannot push it to the back.
    return owing(cell, owed, bulk && (cell.owed() == null || cell.bulk()));
  }

  private Cell owing(Cell cell, Version owed, boolean asBulk) {
    return new Cell(
        cell.group(), sequence, cell.version(), owed, asBulk, cell.precedence(), cell.fields());
  }

  private Fields valueOf(Cell cell) {
    return asConfigured(cell.group(), cell.valueOrEmpty(largeValues));
  }

  /** A stored value, or a slow sender's, may have been checked under an earlier configuration. */
  private Fields asConfigured(int groupId, Fields value) {
    return configuration.indexing().reshaped().contains(groupId)
        ? Conversions.convert(requireNonNull(configuration.group(groupId)), value)
        : value;
  }

  /** Why some index that is kept current could not take the cell's value; null if all can. */
  private @Nullable String misfit(Cell cell) {
    for (Configuration index : configuration.indexes()) {
      GroupSpec group =
          index.indexing().reshaped().contains(cell.group()) ? index.group(cell.group()) : null;
      String misfit =
          group == null ? null : Conversions.misfit(group, requireNonNull(cell.fields()));
      if (misfit != null) {
        return configuration.transition().second() == null
            ? misfit
            : misfit
                + "; while the configuration changes, a value must fit both the old and the new";
      }
    }
    return null;
  }

  private Decision owe(Cell owing) {
    return applied(requireNonNull(owing.owed()), row.with(owing), List.of(owing));
  }

  private static Decision applied(Version version, Row changed, List<Cell> touched) {
    return new Decision(Outcome.APPLIED, version, changed, touched, null, null);
  }

  private Decision conflict(Cell cell, String reason) {
    return new Decision(
        Outcome.CONFLICT,
        cell.version(),
        null,
        List.of(),
        cell.version() == null ? null : valueOf(cell),
        reason);
  }
}
