package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.CONFIGURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import org.junit.jupiter.api.Assertions;

/** One row under the write rules. Every change passes through the log's encoding. */
final class Item {
  Configuration configuration = CONFIGURATION;
  Edition edition = Edition.CURRENT;
  Row row = Row.EMPTY;
  long sequence;
  KnownFields sender;
  boolean byTable;

  /** The change as a connector sends it. A place with a source is a database's, with a column. */
  static Change event(Change change, Change.Place place) {
    LogEvent.Kind kind =
        switch (change.stated()) {
          case Change.Create _, Change.AnnounceCreation _ -> LogEvent.Kind.INSERT;
          case Change.Delete _, Change.DeleteLatest _, Change.Remove _ -> LogEvent.Kind.DELETE;
          default -> place.sourcePosition() == 0 ? LogEvent.Kind.LATER_ROW : LogEvent.Kind.UPDATE;
        };
    LogEvent log =
        new LogEvent(kind, LogEvent.Numbering.COLUMN, place.sourcePosition(), 0, false, 0);
    return new Change.Placed(
        change, place, place.hasSource() && !(change instanceof Change.Withdraw) ? log : null);
  }

  WriteRules.Decision decide(Change change, boolean bulk) {
    ByteWriter logged = new ByteWriter(32);
    ChangeCodec.write(logged, change);
    assertThat(ChangeCodec.read(new ByteReader(logged.toByteArray()))).isEqualTo(change);
    WriteRules.Decision decision =
        new WriteRules(
                configuration,
                row,
                group -> {
                  throw new AssertionError("the row is whole");
                },
                bulk,
                sequence + 1,
                edition)
            .sentWith(sender)
            .byTable(byTable)
            .decide(change);
    if (decision.row() != null) {
      row = decision.row();
      assertThat(row.sequence()).isEqualTo(++sequence);
      assertThat(decision.touched()).isEqualTo(row.cellsChangedAfter(sequence - 1));
    }
    return decision;
  }

  /** The same row, as a backup brings it to a new cluster. */
  Item restored() {
    Item restored = new Item();
    restored.configuration = configuration;
    for (Cell cell : row.cells()) {
      Change.RestoreCell saved = new Change.RestoreCell(ItemId.of("a"), cell, row.deletedAt());
      byte[] block = new BlockWriter(configuration).add(saved).finish();
      restored.bulk(BlockReader.read(configuration, block, Assertions::fail).getFirst());
    }
    return restored;
  }

  Outcome live(Change change) {
    return decide(change, false).outcome();
  }

  Outcome bulk(Change change) {
    return decide(change, true).outcome();
  }

  Cell cell(int group) {
    return row.cell(group);
  }
}
