package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Boost;
import io.freshet.search.query.wire.SortKey;
import java.util.ArrayList;
import java.util.List;

/** Reads what orders the hits: boosts and sort keys. */
final class RankingParser {
  private static final String SCORE = "score";

  private final Configuration configuration;

  RankingParser(Configuration configuration) {
    this.configuration = configuration;
  }

  List<Boost> boosts(Input boosts) {
    List<Boost> parsed = new ArrayList<>();
    boosts
        .members(Limits.BOOSTS)
        .forEach((name, settings) ->
            parsed.add(
                boost(
                    NamedField.indexed(configuration, name, NamedField.NUMBERS, boosts),
                    settings)));
    return parsed;
  }

  private static Boost boost(NamedField field, Input settings) {
    settings.withKeys(List.of("weight", "min", "max", "half"));
    double min = settings.optional("min").map(at -> point(field, at)).orElse(0.0);
    if (field.spec().type() == FieldType.LONG && min < Long.MIN_VALUE) {
      throw settings.required("min").refuse("expected a value that fits in 64 bits");
    }
    boolean saturates = settings.optional("half").isPresent();
    if (saturates == settings.optional("max").isPresent()) {
      throw settings.refuse(
          "give either 'max', the value that earns the whole weight, or 'half', which earns half");
    }
    Input end = settings.required(saturates ? "half" : "max");
    double top = point(field, end);
    if (!(top - min >= Double.MIN_NORMAL && top - min <= Double.MAX_VALUE)) {
      throw end.refuse("expected a value above 'min', which is 0 by default");
    }
    Boost.Builder boost =
        Boost.newBuilder()
            .setField(field.id())
            .setIsDouble(field.spec().type() == FieldType.DOUBLE)
            .setWeight(
                settings.optional("weight").map(at -> at.weight(Limits.BOOST_WEIGHT)).orElse(1.0))
            .setMin(min)
            .setSaturates(saturates);
    return boost.setSpan(top - min).build();
  }

  private static double point(NamedField field, Input at) {
    return field.spec().type() == FieldType.TIMESTAMP
        ? (double) IndexFields.toLong(at.value(field.spec()))
        : at.number();
  }

  List<SortKey> sort(Input keys) {
    List<SortKey> parsed = keys.elements(Limits.SORT_KEYS).stream().map(this::sortKey).toList();
    SortKey byScore = SortKey.newBuilder().setDescending(true).build();
    return parsed.equals(List.of(byScore)) ? List.of() : parsed;
  }

  private SortKey sortKey(Input key) {
    String[] parts = key.text().split(":", 2);
    boolean byScore = parts[0].equals(SCORE);
    String direction = parts.length == 2 ? parts[1] : byScore ? "desc" : "asc";
    if (!direction.equals("asc") && !direction.equals("desc")) {
      throw key.refuse(Names.unknown("direction", direction, List.of("asc", "desc")));
    }
    SortKey.Builder parsed = SortKey.newBuilder().setDescending(direction.equals("desc"));
    if (!byScore) {
      NamedField field = NamedField.indexed(configuration, parts[0], NamedField.COMPARABLE, key);
      parsed.setIsDouble(field.spec().type() == FieldType.DOUBLE);
      parsed.setIsTimestamp(field.spec().type() == FieldType.TIMESTAMP);
      boolean keyword = field.spec().type() == FieldType.KEYWORD;
      parsed.setField(field.id()).setKind(keyword ? SortKey.Kind.KEYWORD : SortKey.Kind.NUMBER);
    }
    return parsed.build();
  }
}
