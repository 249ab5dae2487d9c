package io.freshet.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.Conversions;
import io.freshet.staging.Staging;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Why a build was given up. That is part of the configuration, which erasure does not reach. So it
 * names items and fields, and their values are read from staging whenever it is shown.
 */
public final class StoredReason {
  private static final String LEFT_OUT = " had a value";
  private static final Pattern MISFIT = Pattern.compile("(?s) is '.*?'(?=, which is no )");
  private static final Pattern DETOUR =
      Pattern.compile("(?s) is served as '.*?'(?= under an earlier type, )");
  private static final Pattern EXAMPLE =
      Pattern.compile(
          "(?s)in item '(?<id>(?:(?!in item ').)+?)', (?<group>[^. ]+)\\.(?<field>[^ ]+)"
              + LEFT_OUT
              + "(?=, which is no (?<type>\\w+))");

  private StoredReason() {}

  /** It goes by the text, since earlier releases have stored theirs with the values. */
  static String withoutValues(String why) {
    return DETOUR.matcher(MISFIT.matcher(why).replaceAll(LEFT_OUT)).replaceAll(" was written");
  }

  /** Puts in the values that still do not fit, if staging answers. */
  public static CompletableFuture<String> withValues(Configuration present, Staging staging) {
    String why = present.transition().abandoned();
    // A long id has been cut short, and may be no valid one.
    return completedFuture(why)
        .thenApply(_ ->
            EXAMPLE
                .matcher(why)
                .results()
                .map(one -> ItemId.of(one.group("id")))
                .distinct()
                .toList())
        .thenCompose(
            ids -> ids.isEmpty() ? completedFuture(Map.<ItemId, Row>of()) : staging.rows(ids))
        .thenApply(rows ->
            EXAMPLE
                .matcher(why)
                .replaceAll(one -> Matcher.quoteReplacement(filled(one, present, rows))))
        .exceptionally(_ -> why);
  }

  private static String filled(MatchResult example, Configuration present, Map<ItemId, Row> rows) {
    Row row = rows.getOrDefault(ItemId.of(example.group("id")), Row.EMPTY);
    GroupSpec group = present.group(example.group("group"));
    FieldSpec field = group == null ? null : group.field(example.group("field"));
    Fields stored = group == null ? null : row.cell(group.id()).fields();
    Object value = field == null || stored == null ? null : stored.get(field.id());
    if (value == null
        || Arrays.stream(FieldType.values())
            .anyMatch(type ->
                type.label().equals(example.group("type")) && Conversions.fits(type, value))) {
      return example.group();
    }
    String place = example.group().substring(0, example.group().length() - LEFT_OUT.length());
    return place + " is " + Names.quote(value.toString());
  }
}
