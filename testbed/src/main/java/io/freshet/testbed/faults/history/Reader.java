package io.freshet.testbed.faults.history;

import java.util.List;
import java.util.Locale;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The holder of a key that reads {@link Reel}s. */
public enum Reader {
  VIEWER,
  MODERATOR,
  /** Sees its own items, hidden ones too. */
  STUDIO,
  /** Sees some fields, of the items that pass a filter on a field that it may not read. */
  PARTNER;

  private static final List<String> PARTNERS_FIELDS =
      List.of("catalog", "reel.rank", "reel.mark", "reel.line", "reel.look", "network.rank");

  /** The request that makes its key. */
  public ObjectNode grant(int attempt) {
    ObjectNode grant = JsonNodeFactory.instance.objectNode();
    grant.put("name", name().toLowerCase(Locale.ROOT) + attempt).putArray("roles").add("search");
    if (maySeeHidden()) {
      grant.withArrayProperty("roles").add("hidden");
    }
    if (mayReadFeed()) {
      grant.withArrayProperty("roles").add("feed");
    }
    if (this == STUDIO) {
      grant.putObject("filter").put("reel.studio", "ours");
    } else if (this == PARTNER) {
      grant.putObject("filter").put("deal.tier", "licensed");
      PARTNERS_FIELDS.forEach(grant.putArray("fields")::add);
    }
    return grant;
  }

  public boolean maySeeHidden() {
    return this == MODERATOR || this == STUDIO;
  }

  public boolean mayReadFeed() {
    return this == STUDIO || this == PARTNER;
  }

  public boolean mayRead(String group, String field) {
    return this != PARTNER
        || PARTNERS_FIELDS.contains(group)
        || PARTNERS_FIELDS.contains(group + "." + field);
  }

  public boolean sees(Reel reel, boolean withHidden) {
    return reel.exists()
        && (withHidden || !reel.isHidden())
        && (this != STUDIO || reel.isOfStudio())
        && (this != PARTNER || reel.isLicensed());
  }

  /** Those of a reel's {@link Reel#groups} and fields that it may read. */
  public ObjectNode partOf(Reel reel) {
    ObjectNode part = JsonNodeFactory.instance.objectNode();
    reel.groups()
        .forEachEntry((group, fields) ->
            fields.forEachEntry((field, value) -> {
              if (mayRead(group, field)) {
                part.withObjectProperty(group).set(field, value);
              }
            }));
    return part;
  }
}
