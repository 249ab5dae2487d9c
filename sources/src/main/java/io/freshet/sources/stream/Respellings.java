package io.freshet.sources.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.TextLists;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ConversionTable;
import io.freshet.sources.values.Literals;
import io.freshet.sources.values.Takedowns;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One row can come twice in two spellings, and is then a duplicate and no conflict. MySQL spaces
 * its JSON in a snapshot, and not in its log. Releases up to 0.4.0 stored JSON columns unparsed,
 * arrays in text without breaks, and keywords padded, and those up to 0.3.0 rounded the fractions
 * in JSON to doubles.
 */
final class Respellings {
  private Respellings() {}

  /** Whether that is all by which the stored value differs from the one that was sent. */
  static boolean explain(GroupSpec group, Fields stored, Fields sent) {
    return (group.hides(stored) || !group.hides(sent))
        && group.fields().stream()
            .allMatch(field -> {
              Object exact = sent.get(field.id());
              Object held = Takedowns.of(group, field).spellLoosely(stored.get(field.id()));
              return exact == Fields.Marker.KEEP
                  || Objects.deepEquals(exact, held)
                  || (held instanceof String text && isSpellingOf(exact, text, field))
                  || (held instanceof List<?> list
                      && list.stream()
                          .map(one -> Literals.unpadded(one.toString()))
                          .toList()
                          .equals(exact));
            });
  }

  private static boolean isSpellingOf(@Nullable Object sent, String held, FieldSpec field) {
    try {
      return switch (field.type()) {
        case KEYWORD ->
            Literals.unpadded(held).equals(sent)
                || (sent instanceof List<?> set && Joiner.on(',').join(set).equals(held))
                || Objects.equals(sent, parsed(held, field));
        case TEXT ->
            TextLists.join(Splitter.on(',').splitToList(held)).equals(sent)
                || (sent instanceof String list
                    && list.replace(String.valueOf(TextLists.BREAK), "").equals(held))
                || Objects.equals(sent, parsed(held, field))
                || (sent instanceof String text
                    && tree(held).isContainer()
                    && tree(held).equals(tree(text)));
        case JSON ->
            tree(held).isString()
                ? tree(tree(held).stringValue()).equals(tree(String.valueOf(sent)))
                : sent instanceof String json
                    && (held.equals(ValueReader.read(tree(json), field))
                        || held.equals(ValueReader.read(ConversionTable.tryJson(json), field)));
        case LONG, DOUBLE, BOOLEAN, TIMESTAMP, VECTOR, GEO_POINT -> false;
      };
    } catch (InvalidInputException notJson) {
      return false;
    }
  }

  private static @Nullable Object parsed(String json, FieldSpec field) {
    return ConversionTable.read(new ColumnValue.Scalar(ColumnType.JSON, json), field);
  }

  private static JsonNode tree(String json) {
    return Json.readTree(json.getBytes(UTF_8));
  }
}
