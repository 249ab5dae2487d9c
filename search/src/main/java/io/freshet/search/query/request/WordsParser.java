package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Language;
import io.freshet.model.config.Names;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.index.text.NormalText;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.Proofread;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.Words;
import io.freshet.search.query.wire.WordsOrBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads the words of a search. A pair of double quotes makes a phrase; no other character is an
 * operator, so any text that a viewer types is a valid query.
 */
final class WordsParser {
  private static final List<String> MATCHES = List.of("all", "any", "best");

  /** Stands for a text of only punctuation. No item meets it, since no term holds a tab. */
  static final Clause NO_WORD = Clause.newBuilder().addTerms("\t").addPositions(0).build();

  private final Configuration configuration;

  WordsParser(Configuration configuration) {
    this.configuration = configuration;
  }

  Words parse(Input body) {
    Words.Builder words = Words.newBuilder();
    words.addAllFields(body.optional("search_in").map(this::fields).orElseGet(this::allFields));
    if (words.getFieldsList().stream().noneMatch(TextField::getPhrases)) {
      // Or a viewer who types quotes would find nothing.
      words.getFieldsBuilderList().forEach(field -> field.setPhrases(true));
    }
    Optional<Input> share = body.optional("min_match");
    String match =
        body.optional("match").map(WordsParser::match).orElse(share.isPresent() ? "any" : "all");
    boolean typos = body.flag("typos");
    Leniency leniency = new Leniency(body.flag("prefix"), typos, typos || match.equals("best"));
    body.optional("q").ifPresent(q -> addWanted(q, words, leniency));
    words.setAny(!match.equals("all")).setBest(match.equals("best") && words.getWantedCount() > 1);
    share.ifPresent(at -> words.setLeast(least(at, words)));
    body.optional("without").ifPresent(without -> words.addAllUnwanted(unwanted(without, words)));
    return words.build();
  }

  /**
   * @param spacing whether words may have been typed together or apart
   */
  private record Leniency(boolean prefix, boolean typos, boolean spacing) {}

  private static String match(Input match) {
    if (!MATCHES.contains(match.text())) {
      throw match.refuse(Names.unknown("choice", match.text(), MATCHES));
    }
    return match.text();
  }

  private static int least(Input share, WordsOrBuilder words) {
    if (!words.getAny()) {
      throw share.refuse("with 'match: all' every word must match; use 'any' or 'best'");
    }
    double value = share.json().isNumber() ? share.number() : 0;
    if (value <= 0 || value > 1) {
      throw share.refuse("expected a share of the words above 0 and up to 1, such as 0.75");
    }
    return BigDecimal.valueOf(value)
        .multiply(BigDecimal.valueOf(words.getWantedCount()))
        .setScale(0, RoundingMode.CEILING)
        .intValue();
  }

  /** The first words of a query that may have typos, but not one that is still being typed. */
  static Proofread proofread(Input q, boolean prefix, Words words) {
    String typed = new NormalText(q.text()).text();
    Proofread.Builder proofread = Proofread.newBuilder().setText(typed);
    TypedText text = new TypedText(typed, languagesOf(words));
    for (Token word : text.tokens()) {
      int typos = Typos.allowedIn(word.term());
      if (typos > 0
          && proofread.getWordsCount() < Limits.LOOSE_WORDS
          && !(prefix && word.end() == typed.length())) {
        proofread
            .addWordsBuilder()
            .setWord(text.stemmed(List.of(word)).setTypos(typos))
            .setStart(word.start())
            .setEnd(word.end());
      }
    }
    return proofread.build();
  }

  List<TextField> allFields() {
    List<TextField> fields = new ArrayList<>();
    for (GroupSpec group : configuration.groups()) {
      for (FieldSpec field : group.fields()) {
        if (field.type() == FieldType.TEXT && field.indexed()) {
          fields.add(textField(new NamedField(group, field), field.weight()));
        }
      }
    }
    // Or a file that only lists them in another order would end every cursor.
    fields.sort(
        Comparator.comparingInt((TextField text) -> text.getField().getGroup())
            .thenComparingInt(text -> text.getField().getField()));
    return fields;
  }

  List<TextField> fields(Input names) {
    Map<String, TextField> fields = new LinkedHashMap<>();
    if (names.json().isObject()) {
      names
          .members(Limits.NAMED_FIELDS)
          .forEach((name, weight) ->
              fields.put(
                  name, textField(find(name, names), (float) weight.weight(Limits.FIELD_WEIGHT))));
    } else {
      for (Input name : names.elements(Limits.NAMED_FIELDS)) {
        NamedField field = find(name.text(), name);
        fields.put(field.name(), textField(field, field.spec().weight()));
      }
    }
    if (fields.isEmpty()) {
      throw names.refuse("name at least one text field");
    }
    return List.copyOf(fields.values());
  }

  private NamedField find(String name, Input at) {
    return NamedField.indexed(configuration, name, EnumSet.of(FieldType.TEXT), at);
  }

  static TextField textField(NamedField field, float weight) {
    Language language = field.spec().language();
    return TextField.newBuilder()
        .setField(field.id())
        .setWeight(weight)
        .setLanguage(language == null ? "" : language.name())
        .setPhrases(field.spec().phrases())
        .build();
  }

  private static List<Clause> unwanted(Input without, WordsOrBuilder words) {
    List<Clause> clauses = new ArrayList<>();
    for (Stretch stretch : Stretch.allOf(without, languagesOf(words))) {
      if (stretch.quoted()) {
        clauses.add(stretch.text().exactPhrase());
      } else {
        clauses.addAll(stretch.text().exactly());
      }
    }
    return clauses.stream().distinct().toList();
  }

  static List<String> languagesOf(WordsOrBuilder words) {
    List<String> languages = new ArrayList<>();
    for (TextField field : words.getFieldsList()) {
      if (!field.getLanguage().isEmpty() && !languages.contains(field.getLanguage())) {
        languages.add(field.getLanguage());
      }
    }
    return languages;
  }

  private void addWanted(Input q, Words.Builder words, Leniency leniency) {
    List<String> languages = languagesOf(words);
    // By the clause as it was typed, before its neighbours gave it further variants.
    Map<Clause, Clause.Builder> clauses = new LinkedHashMap<>();
    List<String> typed = new ArrayList<>();
    int respaced =
        Math.min(Limits.LOOSE_WORDS, Limits.RESPACED_WORDS / Math.max(1, languages.size()));
    int roomForSynonyms = Limits.SYNONYMS;
    for (Stretch stretch : Stretch.allOf(q, languages)) {
      TypedText text = stretch.text();
      if (stretch.quoted()) {
        count(text.phrase(), clauses);
      } else {
        List<Clause.Builder> own = new ArrayList<>();
        for (Clause word : text.words(leniency.prefix && stretch.last())) {
          int typos = leniency.typos ? Typos.allowedIn(word.getTerms(0)) : 0;
          own.add(count(typos == 0 ? word : word.toBuilder().setTypos(typos).build(), clauses));
        }
        int loose = leniency.spacing ? respaced - typed.size() : 0;
        Spacing.addTo(own, text, loose);
        if (!configuration.synonyms().sets().isEmpty()) {
          roomForSynonyms =
              Thesaurus.of(configuration.synonyms()).addTo(own, text, loose, roomForSynonyms);
        }
      }
      typed.addAll(text.plainWords());
    }
    if (roomForSynonyms < 0) {
      throw q.refuse("the words may have at most " + Limits.SYNONYMS + " synonyms in all");
    }
    if (clauses.size() > Limits.LOOSE_WORDS
        && clauses.keySet().stream().filter(at -> at.getTypos() > 0).count() > Limits.LOOSE_WORDS) {
      throw q.refuse("typos can be forgiven in at most " + Limits.LOOSE_WORDS + " words");
    }
    if (clauses.isEmpty() && !new NormalText(q.text()).text().isBlank()) {
      words.addWanted(NO_WORD);
    }
    clauses.values().forEach(words::addWanted);
    for (int i = 0; i < typed.size() && typed.size() <= WholeFields.MOST_WORDS; i++) {
      words.getWholeBuilder().addTerms(typed.get(i)).addPositions(i);
    }
  }

  private static Clause.Builder count(Clause clause, Map<Clause, Clause.Builder> clauses) {
    return clauses.merge(
        clause, clause.toBuilder(), (known, _) -> known.setRepeats(known.getRepeats() + 1));
  }
}
