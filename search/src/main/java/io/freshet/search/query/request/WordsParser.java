package io.freshet.search.query.request;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Language;
import io.freshet.model.config.Names;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.index.text.NormalText;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.Words;
import io.freshet.search.query.wire.WordsOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the words of a search. A pair of double quotes makes a phrase; no other character is an
 * operator, so any text that a viewer types is a valid query.
 */
final class WordsParser {
  private static final int LETTERS_FOR_ONE_TYPO = 5;
  private static final int LETTERS_FOR_TWO_TYPOS = 9;
  private static final int MOST_LETTERS_FOR_TYPOS = 40;

  /** Stands for a text of only punctuation. No item meets it, since no term holds a tab. */
  private static final Clause NO_WORD = Clause.newBuilder().addTerms("\t").addPositions(0).build();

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
    words.setAny(body.optional("match").map(WordsParser::matchesAny).orElse(false));
    boolean prefix = body.flag("prefix");
    boolean typos = body.flag("typos");
    body.optional("q").ifPresent(q -> addWanted(q, words, prefix, typos));
    body.optional("without").ifPresent(without -> words.addAllUnwanted(unwanted(without, words)));
    return words.build();
  }

  private static boolean matchesAny(Input match) {
    return switch (match.text()) {
      case "all" -> false;
      case "any" -> true;
      default -> throw match.refuse(Names.unknown("choice", match.text(), List.of("all", "any")));
    };
  }

  private List<TextField> allFields() {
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

  private List<TextField> fields(Input names) {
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
        .setWeight(IndexFields.wordWeight(field.spec(), weight))
        .setLanguage(language == null ? "" : language.name())
        .setPhrases(field.spec().phrases())
        .build();
  }

  private static List<Clause> unwanted(Input without, WordsOrBuilder words) {
    List<Clause> clauses = new ArrayList<>();
    for (Stretch stretch : stretches(without, words)) {
      if (stretch.quoted()) {
        clauses.add(stretch.text().exactPhrase());
      } else {
        clauses.addAll(stretch.text().exactly());
      }
    }
    return clauses.stream().distinct().toList();
  }

  private static List<Stretch> stretches(Input input, WordsOrBuilder words) {
    return Stretch.allOf(
        input,
        words.getFieldsList().stream()
            .map(TextField::getLanguage)
            .filter(language -> !language.isEmpty())
            .distinct()
            .toList());
  }

  private static void addWanted(Input q, Words.Builder words, boolean prefix, boolean typos) {
    Multiset<Clause> clauses = LinkedHashMultiset.create();
    List<String> typed = new ArrayList<>();
    for (Stretch stretch : stretches(q, words)) {
      typed.addAll(stretch.text().plainWords());
      if (stretch.quoted()) {
        clauses.add(stretch.text().phrase());
      } else {
        for (Clause word : stretch.text().words(prefix && stretch.last())) {
          clauses.add(
              word.toBuilder().setTypos(typos ? allowedTypos(word.getTerms(0)) : 0).build());
        }
      }
    }
    if (clauses.elementSet().stream().filter(clause -> clause.getTypos() > 0).count()
        > Limits.LOOSE_WORDS) {
      throw q.refuse("typos can be forgiven in at most " + Limits.LOOSE_WORDS + " words");
    }
    if (clauses.isEmpty() && !new NormalText(q.text()).text().isBlank()) {
      clauses.add(NO_WORD);
    }
    clauses.forEachEntry(
        (clause, times) -> words.addWanted(clause.toBuilder().setRepeats(times - 1)));
    for (int i = 0; i < typed.size() && typed.size() <= WholeFields.MOST_WORDS; i++) {
      words.getWholeBuilder().addTerms(typed.get(i)).addPositions(i);
    }
  }

  /** A word with a digit is a number or a code, in which a different character is no typo. */
  private static int allowedTypos(String word) {
    int letters = word.codePointCount(0, word.length());
    if (letters < LETTERS_FOR_ONE_TYPO
        || letters > MOST_LETTERS_FOR_TYPOS
        || word.codePoints().anyMatch(Character::isDigit)) {
      return 0;
    }
    return letters < LETTERS_FOR_TWO_TYPOS ? 1 : 2;
  }
}
