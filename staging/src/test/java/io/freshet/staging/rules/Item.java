package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.CONFIGURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.KnownFields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;

/** One row under the write rules. Every change passes through the log's encoding. */
final class Item {
  Configuration configuration = CONFIGURATION;
  Edition edition = Edition.CURRENT;
  Row row = Row.EMPTY;
  long sequence;
  KnownFields sender;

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
            .decide(change);
    if (decision.row() != null) {
      row = decision.row();
      assertThat(row.sequence()).isEqualTo(++sequence);
      assertThat(decision.touched()).isEqualTo(row.cellsChangedAfter(sequence - 1));
    }
    return decision;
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
