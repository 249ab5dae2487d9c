package io.freshet.sources.capture;

import com.google.common.base.Splitter;
import io.freshet.model.config.Names;
import io.freshet.sources.sql.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Judges those of a connector's settings that concern some tables, and not others. */
record TableSettings(ConnectorSettings connector) {
  private static final String SELECTS = "snapshot.select.statement.overrides";
  private static final String KEYS = "message.key.columns";
  private static final String FILTER = "org.apache.kafka.connect.transforms.Filter";
  private static final String OF_TOMBSTONES =
      "org.apache.kafka.connect.transforms.predicates.RecordIsTombstone";

  private static final Pattern BY_NAMES =
      Pattern.compile(".*clude\\.list|(transforms|predicates).*");

  /** Beside the routers, these are listed. They change only headers. */
  private static final Set<String> HARMLESS_TRANSFORMS =
      Set.of(
          "org.apache.kafka.connect.transforms.InsertHeader",
          "org.apache.kafka.connect.transforms.DropHeaders",
          "io.debezium.transforms.ExtractChangedRecordState");

  private static final Map<String, String> LOSSES_BY_TRANSFORM =
      Map.of(
          "io.debezium.transforms.ExtractNewRecordState",
          "drops truncations and log positions",
          "io.debezium.transforms.Filter",
          "drops events",
          FILTER,
          "drops events");

  List<Objection> of(TableName table, UsedColumns columns) {
    List<Objection> objections = new ArrayList<>(ofQueries(table.toString()::equals));
    objections.addAll(ofTransforms(connector.routeOf(table).transforms()));
    for (String entry : Splitter.on(';').trimResults().split(connector.get(KEYS, ""))) {
      String tables = entry.substring(0, Math.max(0, entry.lastIndexOf(':')));
      if (ConnectorSettings.anyMatches(List.of(tables), table.toString())) {
        objections.add(
            Objection.unknown(
                connector.subject() + " gives " + table + " another key",
                "take the table out of " + KEYS));
      }
    }
    columns.all().forEach(column -> objections.addAll(ofColumn(table + "." + column)));
    return objections;
  }

  /** What can be said of a topic whose tables are not known. */
  List<Objection> ofUnknownTable(String topic) {
    List<Objection> objections = new ArrayList<>(ofQueries(table -> topic.endsWith("." + table)));
    objections.addAll(
        ofTransforms(
            connector.list("transforms").stream()
                .filter(it -> !connector.isForSomeTopics(it))
                .toList()));
    return objections;
  }

  private List<Objection> ofQueries(Predicate<String> isOwn) {
    return connector.list(SELECTS).stream()
        .filter(isOwn)
        .map(table ->
            Objection.loss(
                connector.subject()
                    + " has its own query for "
                    + table
                    + ", so a snapshot may lack rows",
                "take the table out of " + SELECTS))
        .toList();
  }

  private List<Objection> ofColumn(String column) {
    List<Objection> objections = new ArrayList<>();
    if (!connector.allows("column", column)) {
      objections.add(
          Objection.unlisted(
              connector.subject() + " leaves out " + column + ", which the source reads",
              "let column.include.list and column.exclude.list pass it"));
    }
    for (String key : new TreeSet<>(connector.all().keySet())) {
      if ((key.startsWith("column.mask.") || key.startsWith("column.truncate."))
          && ConnectorSettings.anyMatches(connector.list(key), column)) {
        objections.add(
            Objection.unlisted(
                connector.subject()
                    + " alters the values of "
                    + column
                    + ", which the source reads",
                // The key of a hash ends in its salt.
                "take the column out of " + key.replaceFirst("\\.with\\.salt\\..*", "")));
      }
    }
    return objections;
  }

  private List<Objection> ofTransforms(List<String> passed) {
    List<Objection> objections = new ArrayList<>();
    for (String transform : passed) {
      String type = connector.typeOf(transform);
      String what = connector.subject() + " has the transform " + type;
      String fix = "take " + Names.quote(transform) + " out of transforms";
      String loss = LOSSES_BY_TRANSFORM.get(type);
      if (isListed(transform)) {
        continue;
      }
      if (loss == null) {
        objections.add(
            Objection.unknown(what, fix + ", or keep it from this table with a predicate"));
      } else {
        // Any other predicate may keep it from all of the table's events.
        boolean isSure =
            connector.predicateOf(transform).isEmpty() || connector.isForSomeTopics(transform);
        objections.add(Objection.loss(what + ", which " + loss, fix).inDoubtIf(!isSure));
      }
    }
    return objections;
  }

  private boolean isListed(String transform) {
    String type = connector.typeOf(transform);
    // A delete's own event says all that its tombstone does.
    boolean dropsOnlyTombstones =
        type.equals(FILTER)
            && connector.predicateOf(transform).equals(OF_TOMBSTONES)
            && !connector.isNegated(transform);
    return dropsOnlyTombstones
        || connector.isRouter(transform)
        || HARMLESS_TRANSFORMS.contains(type);
  }

  /** Whether {@link ConnectorSettings#routeOf} is sure to be right for every table. */
  boolean areRoutesKnown() {
    return ListedSettings.namesTopicsAsUsual(connector)
        && connector.all().entrySet().stream()
            .filter(
                it -> it.getKey().startsWith("topic.") || BY_NAMES.matcher(it.getKey()).matches())
            // Connect shows a value from a provider of secrets only as its reference.
            .noneMatch(it -> it.getValue().contains("${"))
        && connector.list("transforms").stream()
            .allMatch(it -> isListed(it) || LOSSES_BY_TRANSFORM.containsKey(connector.typeOf(it)));
  }
}
