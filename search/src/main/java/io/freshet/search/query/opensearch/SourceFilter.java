package io.freshet.search.query.opensearch;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.RecordWriter;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which fields a hit's {@code _source} holds.
 *
 * @param isWanted false if there is to be none
 * @param includes patterns; none stands for all fields
 */
public record SourceFilter(boolean isWanted, List<String> includes, List<String> excludes) {
  static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());

  static SourceFilter of(Input given) {
    if (given.json().isBoolean()) {
      return new SourceFilter(given.flag(), List.of(), List.of());
    }
    if (!given.json().isObject()) {
      return new SourceFilter(true, Mapping.names(given), List.of());
    }
    Literals.withKeys(given, "includes", "excludes");
    return new SourceFilter(
        true,
        given.optional("includes").map(Mapping::names).orElse(List.of()),
        given.optional("excludes").map(Mapping::names).orElse(List.of()));
  }

  /** Adds {@code fields} to a search of Freshet's own API, unless it wants the usual ones. */
  void addTo(ObjectNode search, Configuration configuration) {
    if (equals(ALL)) {
      return;
    }
    ArrayNode chosen = search.putArray("fields");
    for (NamedField field : isWanted ? NamedField.all(configuration) : List.<NamedField>of()) {
      if (field.spec().returned()
          && (includes.isEmpty() || names(includes, field))
          && !names(excludes, field)) {
        chosen.add(field.name());
      }
    }
  }

  private static boolean names(List<String> patterns, NamedField field) {
    for (String pattern : patterns) {
      boolean namesACoordinate =
          field.spec().type() == FieldType.GEO_POINT
              && !Mapping.fits(pattern, field.name())
              && Stream.of(".lat", ".lon")
                      .filter(part -> Mapping.fits(pattern, field.name() + part))
                      .count()
                  == 1;
      if (namesACoordinate
          || (pattern.startsWith(field.name() + ".") && field.spec().type().isHeldAsJson())) {
        throw new InvalidInputException(
            "_source: Freshet does not support a part of a field, such as " + Names.quote(pattern));
      }
    }
    return patterns.stream()
        .anyMatch(pattern ->
            Mapping.fits(pattern, field.name()) || Mapping.fits(pattern, field.group().name()));
  }

  /** Writes {@code _source}, and as {@code _pending} the groups whose newer values are owed. */
  void write(JsonGenerator out, Configuration configuration, ItemRecord record) {
    if (!isWanted) {
      return;
    }
    List<String> pending = new ArrayList<>();
    out.writeObjectPropertyStart("_source");
    for (Cell cell : record.row().cells()) {
      GroupSpec group = configuration.servedGroup(cell.group());
      Fields fields = cell.fields();
      if (group != null && fields != null && fields.width() > 0) {
        RecordWriter.writeFields(out.writeName(group.name()), group, fields);
      }
      if (group != null && cell.owed() != null) {
        pending.add(group.name());
      }
    }
    out.writeEndObject();
    if (!pending.isEmpty()) {
      out.writePOJOProperty("_pending", pending);
    }
  }
}
