package io.freshet.search.query.request;

import com.google.common.collect.Iterables;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.search.query.tree.Trees;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.KeywordSet;
import io.freshet.search.query.wire.Marking;
import io.freshet.search.query.wire.Query;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads which fields to highlight, and finds what a search's trees look for in each. */
final class Markings {
  private static final int USUAL_FRAGMENTS = 5;
  private static final int USUAL_CHARS = 100;

  private Markings() {}

  /**
   * @param asked a list of fields, or each field with its settings
   * @param sought all that the search looks for
   */
  static List<Marking> parse(Input asked, Query sought, Configuration configuration) {
    List<Marking> markings = new ArrayList<>();
    if (!asked.json().isObject()) {
      for (Input name : asked.elements(Limits.MARKED_FIELDS)) {
        markings.add(of(field(name.text(), name, configuration), sought, false).build());
      }
      return markings.stream().distinct().toList();
    }
    asked
        .members(Limits.MARKED_FIELDS)
        .forEach((name, settings) -> {
          settings.withKeys(List.of("fragments", "size", "any_field"));
          markings.add(
              of(field(name, settings, configuration), sought, settings.flag("any_field"))
                  .setFragments(
                      settings
                          .optional("fragments")
                          .map(at -> at.integer(1, Limits.FRAGMENTS))
                          .orElse(USUAL_FRAGMENTS))
                  .setFragmentChars(
                      settings
                          .optional("size")
                          .map(at -> at.integer(0, 1 << 20))
                          .orElse(USUAL_CHARS))
                  .build());
        });
    return markings;
  }

  private static NamedField field(String name, Input at, Configuration configuration) {
    return NamedField.find(configuration, name, at)
        .requireType(EnumSet.of(FieldType.TEXT, FieldType.KEYWORD), at);
  }

  private static Marking.Builder of(NamedField field, Query sought, boolean ofAnyField) {
    Set<Clause> clauses = new LinkedHashSet<>();
    Set<Filter> keywords = new LinkedHashSet<>();
    FieldId id = field.id();
    Trees.forEachWanted(
        sought,
        words -> {
          if (ofAnyField && field.spec().type() == FieldType.KEYWORD) {
            KeywordSet.Builder same = KeywordSet.newBuilder().setField(id);
            words.getWantedList().forEach(clause -> same.addAllValues(clause.getTermsList()));
            keywords.add(Filter.newBuilder().setKeywords(same).build());
          } else if (ofAnyField
              || Iterables.any(words.getFieldsList(), text -> text.getField().equals(id))) {
            words.getWantedList().forEach(clause -> addClause(clause, clauses));
          }
        },
        filter -> {
          if ((filter.hasKeywords() && filter.getKeywords().getField().equals(id))
              || (filter.hasKeywordPattern() && filter.getKeywordPattern().getField().equals(id))
              || (filter.hasKeywordRange()
                  && (filter.getKeywordRange().hasLower() || filter.getKeywordRange().hasUpper())
                  && filter.getKeywordRange().getField().equals(id))) {
            keywords.add(filter);
          }
        });
    return Marking.newBuilder()
        .setField(WordsParser.textField(field, 0))
        .addAllClauses(clauses)
        .addAllKeywords(keywords);
  }

  /** The words of a phrase with slop or an open end are marked wherever they stand. */
  private static void addClause(Clause clause, Set<Clause> into) {
    if (clause.getSlop() == 0 && !clause.getIsUnfinished()) {
      into.add(clause);
      return;
    }
    for (Clause form : Forms.of(List.of(clause))) {
      for (int i = 0; i < form.getTermsCount(); i++) {
        boolean mayGoOn = form.getIsUnfinished() && i == form.getTermsCount() - 1;
        into.add(
            Clause.newBuilder()
                .addTerms(form.getTerms(i))
                .addPositions(0)
                .setPrefix(mayGoOn)
                .build());
      }
    }
  }
}
