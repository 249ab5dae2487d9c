package io.freshet.sources.kafka.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.WriteRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row moves between shelves, each with its own partition. Those are read in every order. */
class MovedRowsTest {
  private static final int OWNER = 0;
  private static final int SCORES = 1;

  private final List<List<Reading>> partitions =
      List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private Configuration configuration;
  private KafkaSettings source;
  private Row row = Row.EMPTY;
  private long sequence;
  private long lsn;
  private long transaction;

  /**
   * @param steps each a transaction: a move to that shelf, an update, or a delete
   */
  @ParameterizedTest
  @CsvSource({
    "reuses_ids: false, 1u",
    "reuses_ids: false, 10",
    "reuses_ids: false, 12",
    "reuses_ids: false, u1u2u0u",
    "reuses_ids: false, 1010",
    "reuses_ids: false, u1u2d",
    "paths: {life: after.born}, 1u",
    "paths: {life: after.born}, 10",
    "paths: {life: after.born}, u1u2u0u",
    "paths: {life: after.born}, u10d"
  })
  void itemKeepsItsOtherGroupsUnlessItIsDeleted(String setting, String steps) {
    configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {change: long}}
              scores: {fields: {score: long}}
            sources:
              videos: {type: kafka, brokers: none, topic: videos, group: catalog, format: debezium, %s}
            """
                .formatted(setting));
    Setting block = Setting.root(configuration.yaml()).get("sources").get("videos");
    source = new KafkaSettings("videos", block, configuration, () -> true);
    send("c", 0);
    stage(partitions.getFirst().removeFirst());
    apply(new Change.Put(ItemId.of("a"), SCORES, Version.of(1), Fields.of(7L)));
    Row before = row;
    int shelf = 0;
    for (char step : Lists.charactersOf(steps)) {
      transaction++;
      send(step == 'u' ? "u" : "d", shelf);
      if (Character.isDigit(step)) {
        shelf = step - '0';
        send("c", shelf);
      }
    }

    forEachOrder(
        new ArrayList<>(),
        order -> {
          for (int batch : List.of(1, 2, 3, order.size())) {
            row = before;
            read(Lists.partition(order, batch));
            List<String> read = order.stream().map(each -> each.event().position()).toList();
            assertThat(row.isDeleted()).as("%s by %d", read, batch).isEqualTo(steps.endsWith("d"));
            if (!row.isDeleted()) {
              assertThat(List.of(row.cell(OWNER), row.cell(SCORES)))
                  .as("%s by %d", read, batch)
                  .map(Cell::fields)
                  .containsExactly(Fields.of(lsn), Fields.of(7L));
            }
          }
        });
  }

  private void read(List<List<Reading>> batches) {
    MovedRows moved = new MovedRows(source, Long.MAX_VALUE);
    for (List<Reading> batch : batches) {
      moved.passed(batch, stored(moved.toRead(batch)), 0).forEach(this::stage);
    }
    moved.release(stored(moved.overdue(Duration.ofHours(1).toNanos()))).forEach(this::stage);
  }

  private void forEachOrder(List<Reading> taken, Consumer<List<Reading>> check) {
    if (partitions.stream().allMatch(List::isEmpty)) {
      check.accept(taken);
    }
    for (List<Reading> partition : partitions) {
      if (!partition.isEmpty()) {
        taken.add(partition.removeFirst());
        forEachOrder(taken, check);
        partition.addFirst(taken.removeLast());
      }
    }
  }

  /** As PostgreSQL's connector does, whose delete does not show the life. */
  private void send(String op, int shelf) {
    lsn++;
    String key = "{'id':'a','shelf':%d}".formatted(shelf);
    String columns =
        op.equals("d") ? "'before':" + key : "'after':{'id':'a','born':5,'change':" + lsn + "}";
    String value =
        "{'op':'%s',%s,'source':{'lsn':%d,'txId':%d,'ts_ms':%d}}"
            .formatted(op, columns, lsn, transaction, 1001 + transaction);
    KafkaEvent event =
        KafkaEvent.of(
            new ConsumerRecord<>("videos", shelf, lsn, json(key), json(value)),
            new KafkaEvent.Past(1 + shelf, 0, 0, 0, KafkaEvent.Past.NO_HOLE, false, false),
            true);
    partitions.get(shelf).add(source.reader.read(event));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private Map<Target, Row> stored(List<Target> targets) {
    return targets.stream().distinct().collect(Collectors.toMap(target -> target, _ -> row));
  }

  private void stage(Reading reading) {
    apply(reading.event().placed(reading.change()));
  }

  private void apply(Change change) {
    WriteRules.Decision decision =
        new WriteRules(configuration, row, _ -> Fields.EMPTY, false, ++sequence).decide(change);
    assertThat(decision.outcome().isFailure()).as(decision.reason()).isFalse();
    row = decision.row() != null ? decision.row() : row;
  }
}
