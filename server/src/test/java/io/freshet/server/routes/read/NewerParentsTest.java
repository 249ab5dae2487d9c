package io.freshet.server.routes.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.freshet.assembly.RecordBuilder;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewerParentsTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          "{owner: core, groups: {core: {fields: {by: keyword}}, creator: {link: core.by, fields: {state: keyword}, hide_when: {state: [banned]}}}}");
  private static final ItemId ITEM = ItemId.of("item");

  @Test
  void aBanThatHasNotReachedAnItemYetHidesItsRecord() {
    Row row =
        Row.EMPTY
            .with(new Cell(0, 2, Version.of(1), null, false, 0, Fields.of("ada")))
            .with(
                new Cell(
                    1, 3, Version.of(1).append(Version.of(1)), null, false, 1, Fields.of("ok")));
    Row banned = Row.EMPTY.with(new Cell(1, 4, Version.of(2), null, false, 0, Fields.of("banned")));
    Staging staging =
        Reflection.newProxy(
            Staging.class,
            (_, _, _) -> completedFuture(Map.of(Parents.id(1, "ada".getBytes(UTF_8)), banned)));
    NewerParents parents = new NewerParents(staging, CONFIGURATION);

    parents.read(List.of(new Staging.Item(ITEM, row)), _ -> {}).join();

    ItemRecord record = new RecordBuilder(CONFIGURATION).build(ITEM, parents.applyTo(row));
    assertThat(record.visibility()).isEqualTo(ItemRecord.Visibility.HIDDEN);
    assertThat(record.row().cell(1).version()).isEqualTo(Version.of(1).append(Version.of(2)));
  }
}
