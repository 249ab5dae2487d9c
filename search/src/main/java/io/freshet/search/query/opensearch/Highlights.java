package io.freshet.search.query.opensearch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.common.collect.ObjectArrays;
import com.google.common.html.HtmlEscapers;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.wire.Highlight;
import io.freshet.search.query.wire.Piece;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Translates {@code highlight}, and writes a hit's fragments. */
final class Highlights {
  private static final int MOST_FRAGMENTS = 100;
  private static final int MOST_TAG_CHARS = 128;
  private static final String[] SETTINGS = {
    "pre_tags",
    "post_tags",
    "number_of_fragments",
    "fragment_size",
    "require_field_match",
    "encoder",
    "type"
  };

  private record Style(String before, String after, boolean escapes) {}

  private final ObjectNode own = Nodes.object();
  private final Map<String, Style> styles = new HashMap<>();

  Highlights(Input asked, Mapping mapping) {
    Literals.withKeys(asked, ObjectArrays.concat("fields", SETTINGS));
    for (Input some :
        asked.optional("fields").map(at -> at.elements(MOST_FRAGMENTS)).orElse(List.of())) {
      some.members(MOST_FRAGMENTS)
          .forEach((name, settings) -> {
            ObjectNode all = Nodes.object().setAll((ObjectNode) asked.json());
            all.setAll((ObjectNode) Literals.withKeys(settings, SETTINGS).json());
            mapping
                .matching(name, settings)
                .forEach(field -> add(field, new Input(all, settings.place())));
          });
    }
  }

  private void add(NamedField field, Input settings) {
    if (field.spec().type() != FieldType.TEXT && field.spec().type() != FieldType.KEYWORD) {
      return;
    }
    Literals.setting(settings, "type", "unified", "plain");
    int fragments = Literals.count(settings, "number_of_fragments", 5);
    own.putObject(field.name())
        .put("fragments", fragments == 0 ? MOST_FRAGMENTS : Math.min(MOST_FRAGMENTS, fragments))
        .put("size", fragments == 0 ? 0 : Literals.count(settings, "fragment_size", 100))
        .put("any_field", !Literals.flag(settings, "require_field_match", true));
    styles.put(
        field.name(),
        new Style(
            tag(settings, "pre_tags", "<em>"),
            tag(settings, "post_tags", "</em>"),
            Literals.setting(settings, "encoder", "default", "html").equals("html")));
  }

  private static String tag(Input settings, String key, String usual) {
    return settings
        .optional(key)
        .flatMap(at -> at.elements(MOST_FRAGMENTS).stream().findFirst())
        .map(at -> at.text(MOST_TAG_CHARS))
        .orElse(usual);
  }

  void addTo(ObjectNode search) {
    if (!own.isEmpty()) {
      search.set("highlight", own);
    }
  }

  void write(JsonGenerator out, Configuration configuration, List<Highlight> fragments) {
    if (fragments.isEmpty()) {
      return;
    }
    out.writeObjectPropertyStart("highlight");
    Multimaps.index(fragments, Highlight::getField)
        .asMap()
        .forEach((id, ofField) -> {
          String name = NamedField.of(configuration, id).name();
          out.writeArrayPropertyStart(name);
          ofField.forEach(
              fragment -> out.writeString(marked(fragment, requireNonNull(styles.get(name)))));
          out.writeEndArray();
        });
    out.writeEndObject();
  }

  private static String marked(Highlight fragment, Style style) {
    StringBuilder text = new StringBuilder();
    for (Piece piece : fragment.getPiecesList()) {
      String own =
          style.escapes ? HtmlEscapers.htmlEscaper().escape(piece.getText()) : piece.getText();
      text.append(piece.getMatch() ? style.before + own + style.after : own);
    }
    return text.toString();
  }
}
