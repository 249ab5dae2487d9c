package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives each kind of change to its rules, once {@link Lives} has said which item it is for. */
public record OneLife(Step step) {
  /** Decides a change that another stands for, with all that follows from it. */
  public Decision decide(Change change) {
    try {
      return Dependents.all(step, change, decideInPlace(change));
    } catch (InvalidInputException e) {
      return WriteRules.refusal(e);
    }
  }

  Decision decideInPlace(Change change) {
    GroupSpec group = step.configuration().group(change.group());
    if (group != null
        && group.many()
        && step.edition().isSince06()
        && !(change instanceof Change.RestoreCell)) {
      return new ChildRules(step, group).decide(change);
    }
    if (change instanceof Change.Placed placed) {
      return Places.decide(step.at(placed.place()), placed.change(), placed.log());
    }
    if (change instanceof Change.DeleteLatest delete && step.isSince04()) {
      return Places.decide(step.at(delete.place()), delete, null);
    }
    return decideByVersions(change);
  }

  Decision decideByVersions(Change change) {
    Version deletedAt = step.row().deletedAt();
    if (deletedAt != null
        && !(change instanceof Change.RestoreCell || change instanceof Change.Seen)) {
      return decideForTombstone(change, deletedAt);
    }
    Decision decision = notingStream(change, decideForGroup(change));
    return (step.isSince04() && change.group() == step.configuration().owner())
        ? new Inheritance(step).after(change, decision)
        : decision;
  }

  private Decision notingStream(Change change, Decision decision) {
    return switch (change) {
      case Change.Fetched _, Change.Found _, Change.Withhold _, Change.Delete _ -> decision;
      case Change.Versioned streamed when !step.bulk() ->
          new Fetches(step, step.row().cell(change.group())).noting(streamed.version(), decision);
      default -> decision;
    };
  }

  private Decision decideForTombstone(Change change, Version deletedAt) {
    Tombstones tombstones = new Tombstones(step);
    boolean toOwner = change.group() == step.configuration().owner();
    if (change instanceof Change.Delete delete) {
      return tombstones.deleteAgain(delete.version(), deletedAt);
    }
    if (toOwner && change instanceof Change.Create create) {
      Decision refusal =
          create.version().isAfter(deletedAt)
              ? new Corrections(step, step.row().cell(create.group())).refusal(create)
              : null;
      return refusal != null ? refusal : tombstones.create(create, create.over(), deletedAt);
    }
    if (toOwner && change instanceof Change.AnnounceCreation create) {
      return tombstones.create(create, create.over(), deletedAt);
    }
    if (toOwner && change instanceof Change.DeleteLatest delete) {
      return tombstones.deleteLatest(delete);
    }
    if (toOwner && change instanceof Change.Replay replay) {
      return decideForTombstone(replay.change(), deletedAt);
    }
    EarlyRows early = new EarlyRows(step);
    boolean mayHide = tombstones.takesWrites(step.configuration().group(change.group()));
    if (step.keepsMarks() && (mayHide || early.takes(change))) {
      Decision kept = new OneLife(step.on(tombstones.withFloors())).decideForGroup(change);
      if (kept.row() != null) {
        return step.changed(Outcome.DELETED, deletedAt, kept.row());
      }
      // Its sender must hear that a takedown will not bind the next item.
      if (step.isSince04() && kept.outcome() == Outcome.CONFLICT && isTakedown(change)) {
        return kept;
      }
      // Likewise that the next item would start with a value that its source has replaced.
      Cell cell = step.row().cell(change.group());
      if (kept.outcome().isFailure()
          && step.place() != null
          && (early.waits(cell) || (kept.outcome() == Outcome.CONFLICT && cell.hasRow()))) {
        return kept;
      }
    }
    return Decision.unchanged(Outcome.DELETED, deletedAt);
  }

  private boolean isTakedown(Change change) {
    GroupSpec group = requireNonNull(step.configuration().group(change.group()));
    return switch (change) {
      case Change.Expect expect -> group.hides(expect.fields());
      case Change.Valued value -> group.hides(value.fields());
      default -> false;
    };
  }

  private Decision decideForGroup(Change change) {
    GroupSpec group = step.configuration().group(change.group());
    GroupSpec backfilled = change instanceof Change.Rederive ? linkedGroup(change.group()) : null;
    if (backfilled != null) {
      return new LinkBackfill(step, backfilled).decide();
    }
    if (group == null) {
      Models models = new Models(step);
      return change instanceof Change.Rederive && models.isDiscarded(change.group())
          ? models.clear(change.group())
          : Decision.invalid("the group is no longer configured");
    }
    String mismatch = wrongKind(group, change);
    if (mismatch != null) {
      return Decision.invalid("group '" + group.name() + "' " + mismatch);
    }
    Cell cell = step.row().cell(group.id());
    Decision refusal = new Corrections(step, cell).refusal(change);
    if (refusal != null) {
      return refusal;
    }
    SourceRules source = new SourceRules(step, cell);
    return switch (change) {
      case Change.Put put when group.derive() != null ->
          Absences.afterVerdict(step, group, answerDerived(cell, put));
      case Change.Put put -> source.put(put.version(), put.fields());
      case Change.Create create -> source.put(create.version(), create.fields());
      case Change.Remove remove -> new Absences(step, cell).remove(remove, false);
      case Change.Fetched reply -> new Fetches(step, cell).store(reply);
      case Change.Placed _, Change.OfLife _ -> decide(change.lifeless());
      case Change.Found found -> source.found(found);
      case Change.Correct correct -> source.correct(correct);
      case Change.Amend amend -> source.amend(amend);
      case Change.Announce announce -> source.announce(announce.version());
      case Change.AnnounceCreation creation -> source.announce(creation.version());
      case Change.DeleteLatest delete -> new Tombstones(step).deleteLatest(delete);
      case Change.Withdraw withdraw -> new Absences(step, cell).withdraw(withdraw);
      case Change.Seen seen -> new Absences(step, cell).markSeen(seen);
      case Change.Withhold withhold -> new Holds(step, cell).withhold(withhold);
      case Change.Replay replay -> new Holds(step, cell).replay(replay);
      case Change.Release release -> new Holds(step, cell).release(release.stamp());
      case Change.Delete delete -> new Tombstones(step).delete(cell, delete.version());
      case Change.Expect expect -> expect(cell, expect);
      case Change.Add add ->
          merge(cell, FieldEdits.add(step.valueOf(cell), step.asSent(cell.group(), add.amounts())));
      case Change.Patch patch -> merge(cell, FieldEdits.patch(step.valueOf(cell), patch.fields()));
      case Change.AsOf asOf -> asOf(cell, asOf);
      case Change.Restore restore ->
          cell.version() == null || cell.bulk()
              ? source.put(restore.version(), restore.fields())
              : Decision.unchanged(Outcome.SUPERSEDED, cell.version());
      case Change.RestoreCell saved -> new Restores(step, group).restore(saved);
      case Change.Rederive _ -> rederive(group, cell);
      case Change.Children _, Change.FormerItems _ -> throw new AssertionError("of the wrong kind");
    };
  }

  private @Nullable String wrongKind(GroupSpec group, Change change) {
    boolean derived = group.derive() != null;
    return switch (change) {
      case Change.Delete _, Change.DeleteLatest _ ->
          group.id() == step.configuration().owner()
              ? null
              : "does not own items, so it cannot delete one";
      case Change.Rederive _ ->
          derived || group.link() != null ? null : "is neither derived nor linked";
      case Change.Remove _ when group.id() == step.configuration().owner() ->
          "owns items, so its rows are deleted and not removed";
      case Change.Children _, Change.FormerItems _ -> "holds no children";
      case Change.Placed _, Change.OfLife _ -> null;
      case Change.Put _ when derived -> null;
      case Change _ when derived -> "is derived, so it takes only a put at its pending version";
      case Change.RestoreCell _, Change.Seen _, Change.Withdraw _ -> null;
      case Change.Versioned _, Change.Replay _, Change.Release _ ->
          group.numberedByStaging()
              ? "is numbered by staging: write it with expect, add or patch, or import it with an as-of fence"
              : null;
      case Change.Expect _, Change.Add _, Change.Patch _, Change.AsOf _, Change.Restore _ ->
          group.numberedByStaging() ? null : "is numbered by its source: write it with a version";
    };
  }

  private Decision expect(Cell cell, Change.Expect expect) {
    // A get shows an earlier item's time at a version of its own.
    boolean namesInherited =
        cell.version() == null
            && cell.marks().earlier().binds()
            && Objects.equals(expect.expected(), cell.highestShown());
    if (namesInherited || Objects.equals(expect.expected(), cell.version())) {
      return renumber(cell, expect.fields(), step.sequence());
    }
    return step.conflict(
        cell,
        cell.version() == null
            ? "the group was never written, so expect null"
            : "the group is at version " + cell.version());
  }

  private Decision merge(Cell cell, Fields merged) {
    return renumber(cell, step.withinLimit(cell, merged), step.sequence());
  }

  private Decision asOf(Cell cell, Change.AsOf asOf) {
    if (asOf.fence() >= step.sequence()) {
      return Decision.invalid(
          "the as-of fence is ahead of this cluster, so it was taken on another");
    }
    if (asOf.fence() < cell.precedence()) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.version());
    }
    boolean sharesFence = cell.bulk() && asOf.fence() == cell.precedence();
    if (sharesFence && step.asSent(cell.group(), asOf.fields()).equals(step.valueOf(cell))) {
      return Decision.unchanged(Outcome.DUPLICATE, cell.version());
    }
    // Nothing orders two rows under one fence, so a resend of the first would undo the second.
    boolean isRestored = cell.precedence() == cell.changedAt();
    return (step.isSince04() && sharesFence && !isRestored)
        ? step.conflict(
            cell,
            "a row with other content is stored under this fence; to replace it, take a new fence")
        : renumber(cell, asOf.fields(), asOf.fence());
  }

  /** Stores the next value of a group that staging numbers. */
  private Decision renumber(Cell cell, Fields fields, long precedence) {
    Version last = cell.highestShown();
    if (last != null && last.part(0) == Long.MAX_VALUE) {
      return Decision.invalid("the group is at the highest version that there is");
    }
    Version next = Version.of(last == null ? 1 : last.part(0) + 1);
    return step.store(
        new Cell(cell.group(), step.sequence(), next, null, step.bulk(), precedence, fields));
  }

  /** Only the result for the newest inputs counts. Two results for them may differ harmlessly. */
  private Decision answerDerived(Cell cell, Change.Put put) {
    Version known = cell.highestShown();
    if (put.version().isAfter(known)) {
      return Decision.invalid(
          "a derived group takes only its pending version, which is "
              + (cell.owed() == null ? "none" : cell.owed()));
    }
    if (!put.version().equals(cell.latest())) {
      return Decision.unchanged(Outcome.SUPERSEDED, known);
    }
    return cell.owed() == null
        ? Decision.unchanged(Outcome.DUPLICATE, known)
        : step.store(
            new Cell(cell.group(), step.sequence(), known, null, step.bulk(), 0, put.fields()));
  }

  private Decision rederive(GroupSpec group, Cell cell) {
    GroupSpec.Derivation derivation = requireNonNull(group.derive());
    Version input = derivation.versionOfInputs(step.row());
    Version known = cell.latest();
    if (input == null || (known != null && known.lastPart() >= derivation.model())) {
      return Decision.unchanged(Outcome.SUPERSEDED, known);
    }
    return step.owe(step.owingDerived(cell, input, derivation));
  }

  /** Null unless the group is linked. From release 0.4.0 on, it may be the second index's. */
  private @Nullable GroupSpec linkedGroup(int id) {
    return Parents.linkedGroups(step.configuration()).stream()
        .filter(group -> group.id() == id)
        .filter(_ -> step.isSince04() || step.configuration().group(id) != null)
        .findAny()
        .orElse(null);
  }
}
