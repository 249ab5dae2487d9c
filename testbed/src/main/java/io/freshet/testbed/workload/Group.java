package io.freshet.testbed.workload;

import com.google.common.collect.ImmutableList;
import java.util.Locale;

/** Quillmarket's 12 sources. Ordinals are the group ids of {@code quillmarket.yaml}. */
public enum Group {
  CATALOG(288, "title", "description", "creator_id", "category", "duration", "published_at"),
  ENGAGEMENT(1500, "views", "likes"),
  TOKENS(240, "tokens"),
  QUALITY(240, "score"),
  MODERATION(120, "state"),
  EMBEDDING(120, "vector"),
  CREATOR(80, "name", "followers"),
  TAGS(80, "tags"),
  TRANSCRIPT(80, "keywords"),
  RIGHTS(80, "regions"),
  THUMBNAIL(80, "url"),
  MONETIZATION(80, "enabled", "price");

  public static final ImmutableList<Group> ALL = ImmutableList.copyOf(values());

  /** Of 3,000 changes. The catalog has 12 more, which are creations and deletions. */
  final int share;

  private final String label = name().toLowerCase(Locale.ROOT);
  private final ImmutableList<String> fields;

  Group(int share, String... fields) {
    this.share = share;
    this.fields = ImmutableList.copyOf(fields);
  }

  @SuppressWarnings("EnumOrdinal") // WorkloadTest holds the order to the configuration's
  public int id() {
    return ordinal();
  }

  public String label() {
    return label;
  }

  /** The field names, by field id. */
  public ImmutableList<String> fields() {
    return fields;
  }
}
