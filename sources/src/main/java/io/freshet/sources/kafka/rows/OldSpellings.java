package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.sources.kafka.decode.RowValues;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.values.Takedowns;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;

/**
 * Releases up to 0.4.0 stored a keyword as Debezium spells it: padded, in any case, or as the text
 * of a {@code SET} or of JSON. Such a takedown matches no {@code hide_when}. So this looks for them
 * once, and withholds each, with its item, until an event brings its row again.
 */
public record OldSpellings(KafkaSettings source, Context context, Activity activity) {

  public void withhold() throws InterruptedException {
    Stored<String> done =
        new Stored<>(context.metadata(), "sources/respelled/" + source.group.id(), String.class);
    String rule =
        source.group.fields().stream()
            .flatMap(field ->
                Takedowns.of(source.group, field).listed().stream()
                    .map(value -> field.id() + "=" + value))
            .sorted()
            .toList()
            .toString();
    if (!source.isDebezium
        || !source.group.hasHideWhen()
        || source.group.isOfChildRows()
        || rule.equals(done.get())) {
      return;
    }

    context.scan(items -> {
      List<Change> holds = new ArrayList<>();
      for (Staging.Item item : items) {
        Cell cell = item.row().cell(source.group.id());
        if ((source.group.link() != null) == (item.parentName() != null)
            && isMissedTakedown(cell)) {
          holds.add(
              new Change.Withhold(
                  requireNonNullElse(item.parentName(), item.id()),
                  cell.group(),
                  requireNonNull(cell.latest()),
                  Cell.HIDING_IN_DOUBT));
        }
      }
      context.deliver(Origin.live(source.name), holds, activity);
    });
    done.update(_ -> rule);
  }

  /** Since 0.5.0, each of Debezium's events leaves its position in the cell's lineage. */
  private boolean isMissedTakedown(Cell cell) {
    Fields value = cell.fields();
    return value != null
        && !cell.marks().lineage().isLogged()
        && !source.group.hides(value)
        && source.group.fields().stream()
            .anyMatch(field ->
                RowValues.spellsATakedown(
                    value.get(field.id()), Takedowns.of(source.group, field)));
  }
}
