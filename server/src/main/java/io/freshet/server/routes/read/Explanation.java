package io.freshet.server.routes.read;

import static io.freshet.model.json.RecordWriter.writeVersion;
import static java.util.Objects.requireNonNullElse;

import io.freshet.assembly.RecordBuilder;
import io.freshet.model.Cell;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Life;
import io.freshet.model.Lineage;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChildrenJson;
import io.freshet.model.json.Conversions;
import io.freshet.model.json.RecordWriter;
import io.freshet.search.query.DueItems;
import io.freshet.search.query.ItemLookup;
import io.freshet.sources.resolve.UnaskedItems;
import io.freshet.staging.rules.Holds;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The reply of {@code /v1/explain}.
 *
 * @param times by group id, when its cell last changed, where staging still knows
 */
record Explanation(
    Configuration configuration,
    ItemId id,
    Row staged,
    ItemLookup served,
    Map<Integer, Instant> times,
    DueItems due) {

  void write(JsonGenerator out) {
    ItemRecord record = served.record();
    RecordBuilder builder = new RecordBuilder(configuration);
    out.writeStringProperty("id", id.toString());
    out.writeNumberProperty("shard", served.shard());
    out.writeNumberProperty("sequence", staged.sequence());
    out.writeNumberProperty("cut", served.sequence());
    ItemRecord built = staged.sequence() == 0 ? null : due.judge(builder.build(id, staged));
    out.writeStringProperty("staged", state(built));
    out.writeStringProperty("served", state(record));
    writeVersion(out, "deleted_at", staged.deletedAt());
    if (built != null && built.visibility() == ItemRecord.Visibility.HIDDEN) {
      out.writeStringProperty(
          "hidden_because",
          requireNonNullElse(
              builder.whyHidden(staged),
              "the time is not between its serve.from and serve.until, or one of them is owed"));
    }
    out.writeObjectPropertyStart("groups");
    for (GroupSpec group : configuration.groups()) {
      out.writeObjectPropertyStart(group.name());
      writeGroup(out, group, record == null ? Row.EMPTY : record.row());
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private void writeGroup(JsonGenerator out, GroupSpec group, Row servedRow) {
    Cell cell = staged.cell(group.id());
    writeVersion(out, "announced", cell.latest());
    writeVersion(out, "staged", cell.version());
    RecordWriter.writeMarks(out, cell);
    writeVersion(out, "served", servedRow.cell(group.id()).version());
    if (cell.version() == null) {
      writeVersion(out, "floor", cell.marks().given());
    }
    if (cell.latest() != null) {
      out.writeStringProperty("arrived", cell.bulk() ? "bulk" : "live");
      out.writeNumberProperty("sequence", cell.changedAt());
    }
    Instant time = times.get(group.id());
    if (time != null) {
      out.writeStringProperty("changed_at", time.toString());
    }
    if (group.many() && cell.fields() != null) {
      ChildrenJson.writeEach(out.writeName("children"), group, ChildList.read(cell.fields()));
    }
    if (cell.owed() != null) {
      out.writeStringProperty("waits_for", creditor(group, cell));
    }
    writeInherited(out, group, cell);
  }

  /** Writes what binds the item, though no write of its own has put it there. */
  private void writeInherited(JsonGenerator out, GroupSpec group, Cell cell) {
    Fields fields = inheritedFields(group, cell);
    boolean isUnread = cell.marks().earlier().isUnread() || cell.hasLeftDebt();
    Version takedown = inheritedTakedown(group, cell);
    if (fields.equals(Fields.EMPTY) && !isUnread && takedown == null) {
      return;
    }
    out.writeObjectPropertyStart("inherited");
    if (!fields.equals(Fields.EMPTY)) {
      RecordWriter.writeSingleValues(
          out.writeName("fields"), group, Conversions.asConfigured(configuration, group, fields));
    }
    if (isUnread) {
      out.writeBooleanProperty("unread", true);
    }
    writeVersion(out, "takedown", takedown);
    out.writeEndObject();
  }

  /** An earlier life's takedown is the cell's value until the present life has written one. */
  private @Nullable Version inheritedTakedown(GroupSpec group, Cell cell) {
    Life own = staged.cell(configuration.owner()).namedLife();
    Fields value = cell.fields();
    boolean isInCell =
        own != null
            && cell.namedLife() != null
            && own.isAfter(cell.namedLife())
            && value != null
            && group.hasHideWhen()
            && group.hides(value);
    Version highest = isInCell ? cell.sourceVersion() : null;
    for (Lineage.LastWrite write : cell.marks().lineage().ended()) {
      highest = write.hides() ? Version.max(highest, write.version()) : highest;
    }
    return highest;
  }

  /** Release 0.6.0 kept them as the cell's value, where children have a list for each field. */
  private static Fields inheritedFields(GroupSpec group, Cell cell) {
    Fields value = cell.fields();
    if (!cell.isRemnant() || value == null) {
      return cell.marks().earlier().binding();
    }
    return group.many()
        ? ChildList.read(value).stream()
            .map(Child::fields)
            .filter(fields -> !fields.equals(Fields.EMPTY))
            .findFirst()
            .orElse(Fields.EMPTY)
        : value;
  }

  private static String creditor(GroupSpec group, Cell cell) {
    if (group.derive() != null) {
      return "derivation";
    }
    if (group.link() != null) {
      return "link";
    }
    if (Holds.stampOf(cell) != 0 && Holds.stampOf(cell) != UnaskedItems.STAMP) {
      return "dead_letter";
    }
    return group.lookup() != null ? "lookup" : "source";
  }

  private static String state(@Nullable ItemRecord record) {
    return record == null ? "absent" : record.visibility().name().toLowerCase(Locale.ROOT);
  }
}
