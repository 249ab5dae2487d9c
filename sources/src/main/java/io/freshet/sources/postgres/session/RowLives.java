package io.freshet.sources.postgres.session;

import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.catalog.TableMapping;
import io.freshet.sources.support.Context;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says with each change which of its id's items it is for. A row of another table than the owner's
 * is for whichever item has the id, so a tombstone keeps it for the next.
 *
 * @param ofOtherTables what such a row quotes; null if the owner is another source's
 */
record RowLives(List<Table> tables, @Nullable Life ofOtherTables) {
  /** The context whose writes do so. */
  static Context watch(Context context, List<Table> tables) {
    Life quoted =
        tables.stream()
            .map(Table::mapping)
            .filter(TableMapping::owns)
            .map(owner -> owner.life() == null ? Life.NEXT : Life.ANY)
            .findAny()
            .orElse(null);
    RowLives lives = new RowLives(tables, quoted);
    return context.with((configuration, origin, changes) ->
        context.writer().write(configuration, origin, changes.stream().map(lives::named).toList()));
  }

  private Change named(Change change) {
    if (!(change instanceof Change.Versioned)
        || Table.feeding(change.group(), tables).group().many()) {
      return change;
    }
    TableMapping mapping = Table.feeding(change.group(), tables).mapping();
    if (!mapping.owns() && ofOtherTables != null) {
      return mapping.group().link() == null ? change.in(ofOtherTables) : change;
    }
    FieldSpec field = mapping.life();
    Object value =
        field != null && change instanceof Change.Valued row ? row.fields().get(field.id()) : null;
    return switch (value) {
      case Instant time when !time.isBefore(Instant.EPOCH) ->
          change.in(new Life(VersionJson.of(time)));
      case Long count when count >= 0 -> change.in(new Life(Version.of(count)));
      case null, default -> change;
    };
  }
}
