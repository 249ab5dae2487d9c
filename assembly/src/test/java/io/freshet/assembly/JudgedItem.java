package io.freshet.assembly;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Transition;
import io.freshet.search.query.DueItems;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.SecondHops;
import io.freshet.staging.rules.WriteRules;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * One item and its parents under the real rules, from a write to what a viewer gets. A derived
 * group's value is the list of its inputs.
 */
final class JudgedItem {
  static final ItemId ID = ItemId.of("it");
  static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  Configuration configuration;
  private final Map<ItemId, Row> rows = new LinkedHashMap<>();
  private long sequence;
  private long version;

  JudgedItem(String yaml) {
    configuration = Configuration.parse(yaml);
  }

  Version nextVersion() {
    return Version.of(++version);
  }

  int id(String group) {
    return configuration.group(group).id();
  }

  /** The cell that the group's source writes, which in a linked group is the parent's. */
  Cell stated(String group) {
    boolean isLinked = configuration.group(group).link() != null;
    return row(isLinked ? Parents.id(id(group), ID.utf8()) : ID).cell(id(group));
  }

  Outcome put(String group, Object... values) {
    return write(new Change.Put(ID, id(group), nextVersion(), Fields.of(values)));
  }

  void withdraw(String group) {
    write(new Change.Withdraw(ID, id(group), stated(group).version(), null));
  }

  /** Parents have the item's name. */
  Outcome write(Change given) {
    Change change =
        configuration.group(given.group()).link() == null ? given : Parents.address(given);
    WriteRules.Decision decision =
        new WriteRules(configuration, row(change.id()), JudgedItem::leftOut, false, ++sequence)
            .decide(change);
    if (decision.row() != null) {
      rows.put(change.id(), decision.row());
    }
    return decision.outcome();
  }

  void erase() {
    rows.replaceAll((id, row) ->
        new Erasures(configuration, row, JudgedItem::leftOut, ++sequence, Edition.CURRENT, true)
            .erased(id));
  }

  void install(Plan plan) {
    Configuration next = plan.next();
    configuration = next.building() == null ? next : Transition.retire(Transition.switchOver(next));
  }

  /** Does all the work of links and derivations that is left. */
  void settle() {
    for (Row before = null; !row(ID).equals(before); ) {
      before = row(ID);
      configuration.dependents().forEach(this::follow);
    }
  }

  void follow(GroupSpec group) {
    if (group.link() != null) {
      copyParent(group);
      return;
    }
    write(new Change.Rederive(ID, group.id()));
    Row row = row(ID);
    Version owed = row.cell(group.id()).owed();
    if (owed != null) {
      Fields value =
          Fields.of(
              group.inputs().stream()
                  .map(input -> {
                    Cell cell = row.cell(input.group());
                    return configuration
                        .inputFor(group, cell, cell.valueOrEmpty(JudgedItem::leftOut))
                        .get(input.field());
                  })
                  .filter(Objects::nonNull)
                  .toList());
      write(new Change.Put(ID, group.id(), owed, value));
    }
  }

  private void copyParent(GroupSpec group) {
    Row row = row(ID);
    ItemId parent = Parents.of(row, group, JudgedItem::leftOut);
    if (parent == null) {
      return;
    }
    Cell cell = row.cell(group.id());
    LinkRules rules = new LinkRules(Edition.CURRENT);
    Cell copy =
        LinkRules.isUnread(cell)
            ? rules.answered(row, JudgedItem::leftOut, group, cell.owed(), row(parent), ++sequence)
            : rules.spread(row, JudgedItem::leftOut, group, row(parent), ++sequence);
    if (copy != null) {
      rows.put(
          ID,
          SecondHops.following(
              SecondHops.in(configuration), row, row.with(copy), JudgedItem::leftOut, false));
    }
    if (copy != null && cell.owed() != null && !cell.bulk() && copy.owed() == null) {
      Row after =
          new WriteRules(configuration, row(ID), JudgedItem::leftOut, false, ++sequence)
              .afterReadingParent(configuration.inputsOf(group).getLast().group())
              .row();
      rows.put(ID, Objects.requireNonNullElse(after, row(ID)));
    }
  }

  boolean isVisible() {
    return record().visibility() == ItemRecord.Visibility.VISIBLE;
  }

  Fields served(String group) {
    return record().row().cell(id(group)).fields();
  }

  Version shownVersion(String group) {
    return record().row().cell(id(group)).highestShown();
  }

  private ItemRecord record() {
    return new DueItems(configuration.schedule(), NOW.toEpochMilli())
        .judge(new RecordBuilder(configuration).build(ID, row(ID)));
  }

  private Row row(ItemId id) {
    return rows.getOrDefault(id, Row.EMPTY);
  }

  private static Fields leftOut(int group) {
    throw new AssertionError("the rows are whole, also in group " + group);
  }
}
