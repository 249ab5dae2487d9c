package io.freshet.client;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An item's record, as a query or the feed shows it.
 *
 * @param score a search hit's score
 * @param visibility in the feed: {@code visible}, {@code hidden} or {@code deleted}
 * @param explanation why a hit has its score, if the query asked for that
 * @param hidden in a search with {@code include_hidden}: whether others do not see it
 * @param idSha256 in the feed, in place of the id, of an item that is {@code outside} the key's
 *     filter
 * @param sortValues a hit's values of the sort keys, such as its distance, if the query asked for
 *     them
 * @param collection in a {@link MergedReply}: the collection that the hit is from
 */
public record Item(
    String id,
    Map<String, Group> groups,
    double score,
    @Nullable JsonNode highlights,
    @Nullable String visibility,
    @Nullable JsonNode explanation,
    boolean hidden,
    @Nullable String idSha256,
    @Nullable JsonNode sortValues,
    @Nullable String collection) {
  public Item {
    groups = Objects.requireNonNullElse(groups, Map.of());
  }

  /** Without sort values and a collection, as release 0.6.0 had it. */
  public Item(
      String id,
      Map<String, Group> groups,
      double score,
      @Nullable JsonNode highlights,
      @Nullable String visibility,
      @Nullable JsonNode explanation,
      boolean hidden,
      @Nullable String idSha256) {
    this(id, groups, score, highlights, visibility, explanation, hidden, idSha256, null, null);
  }

  /**
   * One source's part of a record.
   *
   * @param pending a version that was announced and has not arrived yet
   * @param stale whether the fields are older than {@code pending}; a group must opt in to that
   */
  public record Group(
      @Nullable Version version,
      @Nullable JsonNode fields,
      @Nullable Version pending,
      boolean stale) {}

  /** A field's value, or a missing node. */
  public JsonNode field(String group, String name) {
    Group part = groups.get(group);
    return part == null || part.fields() == null
        ? Wire.PLAIN.missingNode()
        : part.fields().path(name);
  }
}
