package io.freshet.search.query;

import io.freshet.model.config.Configuration;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.wire.Explanation;
import io.freshet.search.query.wire.FieldScore;
import io.freshet.search.query.wire.WordScore;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Writes why a hit has its score. A part that plays no role is left out. */
record ExplanationJson(JsonGenerator out, Configuration configuration) {
  void write(Explanation explanation) {
    out.writeObjectPropertyStart("explanation");
    if (explanation.getWordsCount() > 0) {
      out.writeArrayPropertyStart("words");
      explanation.getWordsList().forEach(this::write);
      out.writeEndArray();
    }
    if (explanation.hasWholeField()) {
      write("whole_field", List.of(explanation.getWholeField()));
    }
    if (explanation.hasShareOfWords()) {
      out.writeNumberProperty("share_of_words", explanation.getShareOfWords());
    }
    if (explanation.hasCosine()) {
      out.writeNumberProperty("cosine", explanation.getCosine());
    }
    if (explanation.hasBoost()) {
      out.writeNumberProperty("boost", explanation.getBoost());
    }
    write("boosts", explanation.getBoostsList());
    if (explanation.getFilterBoostsCount() > 0) {
      out.writeArrayPropertyStart("boost_when");
      explanation.getFilterBoostsList().forEach(factor -> out.writeNumber(factor.floatValue()));
      out.writeEndArray();
    }
    if (explanation.getPinned()) {
      out.writeBooleanProperty("pinned", true);
    }
    if (explanation.getEveryWord() > 0) {
      out.writeNumberProperty("every_word", explanation.getEveryWord());
    }
    if (explanation.getRankByWords() > 0) {
      out.writeNumberProperty("rank_by_words", explanation.getRankByWords());
    }
    if (explanation.getRankByVector() > 0) {
      out.writeNumberProperty("rank_by_vector", explanation.getRankByVector());
    }
    if (explanation.getFirstRank() > 0) {
      out.writeNumberProperty("first_rank", explanation.getFirstRank());
      out.writeNumberProperty("first_score", explanation.getFirstScore());
    }
    out.writeEndObject();
  }

  private void write(WordScore word) {
    out.writeStartObject();
    out.writeStringProperty("word", word.getWord());
    out.writeNumberProperty(
        "score", (float) word.getFieldsList().stream().mapToDouble(FieldScore::getScore).sum());
    if (word.getFieldsCount() > 0) {
      out.writeStringProperty("by", word.getBy());
      out.writeStringProperty("as", word.getMatched());
      out.writeNumberProperty("rarity", word.getRarity());
      write("fields", word.getFieldsList());
    }
    out.writeEndObject();
  }

  private void write(String name, List<FieldScore> parts) {
    if (!parts.isEmpty()) {
      out.writeObjectPropertyStart(name);
      for (FieldScore part : parts) {
        out.writeNumberProperty(
            NamedField.of(configuration, part.getField()).name(), part.getScore());
      }
      out.writeEndObject();
    }
  }
}
