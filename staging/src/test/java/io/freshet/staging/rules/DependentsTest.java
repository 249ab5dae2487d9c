package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;

class DependentsTest {
  private static final int VIDEO = 0;
  private static final int NETWORK = 2;

  @Test
  void aSecondHopCountsAsChangedWhenItsFirstInputIsOwedAndWhenItIsPaid() {
    Item item = new Item();
    item.configuration =
        Configuration.parse(
            """
            owner: video
            groups:
              video: {fields: {creator: keyword}}
              creator: {link: video.creator, fields: {network: keyword}}
              network: {link: creator.network, fields: {region: keyword}}
            """);
    item.live(new Change.Put(A, VIDEO, Version.of(1), Fields.of("c")));
    Cell left = new Cell(NETWORK, item.sequence, Version.of(2), null, false, 0, Fields.EMPTY);
    item.row = item.row.with(left);

    item.live(new Change.Announce(A, VIDEO, Version.of(2)));
    assertThat(item.cell(NETWORK).changedAt()).isEqualTo(item.sequence);
    item.live(new Change.Put(A, VIDEO, Version.of(2), Fields.EMPTY));
    assertThat(item.cell(NETWORK).changedAt()).isEqualTo(item.sequence);
  }
}
