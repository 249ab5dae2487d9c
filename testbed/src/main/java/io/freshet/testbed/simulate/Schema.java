package io.freshet.testbed.simulate;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The simulated cluster's groups, and the one value that belongs to each version. */
final class Schema {
  static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          serve: {until: quality.ends}
          groups:
            catalog:
              fields: {title: text, creator: keyword}
            moderation:
              fields: {state: keyword}
              hide_when: {state: [taken_down]}
            quality:
              fields: {note: text, rank: keyword, channel: keyword, ends: timestamp}
            engagement:
              versions: staging
              fields: {views: long}
            stock:
              versions: staging
              fields: {sold: long}
            labels:
              versions: staging
              fields: {write: long}
            tokens:
              derive: {from: [catalog.title], url: "http://127.0.0.1:1/unused"}
              fields: {length: long}
            channel:
              link: quality.channel
              fields: {name: text, banned: boolean}
              hide_when: {banned: true}
          """);

  static final int CATALOG = 0;
  static final int MODERATION = 1;
  static final int QUALITY = 2;

  /** Written only with adds of 1. */
  static final int ENGAGEMENT = 3;

  /** Written only with expects that add 1. */
  static final int STOCK = 4;

  /** Written with patches and as-of rows, each with a number of its own. */
  static final int LABELS = 5;

  static final int TOKENS = 6;

  /** Linked by a field of QUALITY. */
  static final int CHANNEL = 7;

  static final int RANK = 1;
  private static final int LINK = 2;
  private static final int ENDS = 3;
  private static final Instant LONG_AGO = Instant.parse("2001-01-01T00:00:00Z");
  private static final Instant FAR_AHEAD = Instant.parse("2201-01-01T00:00:00Z");

  private Schema() {}

  static boolean isNumberedBySource(int group) {
    return group <= QUALITY;
  }

  /** Not the owner, the group that binds the next item, or what is derived from the owner. */
  static boolean endsWithItsItem(int group) {
    return group != CATALOG && group != MODERATION && group != TOKENS;
  }

  static boolean isCounter(int group) {
    return group == ENGAGEMENT || group == STOCK;
  }

  /** Every other version is large, so that values move in and out of their rows. */
  static Fields value(ItemId id, int group, Version version, boolean bulk) {
    long number = version.part(0);
    String text =
        id
            + (bulk ? " bulk " : " live ")
            + number
            + ".".repeat(number % 2 == 0 ? 40 + (int) (number % 50) : 0);
    return switch (group) {
      case CATALOG -> Fields.of(text, creator(id));
      case MODERATION -> Fields.of(List.of(hides(version) ? "taken_down" : "fine"));
      default ->
          Fields.of(
              text,
              number % 4 == 1 ? rank(number) : null,
              number % 4 == 2
                  ? null
                  : channel(Math.floorMod(id.hash() + number / 3, Channels.COUNT)),
              expiry(number));
    };
  }

  /** A live value for a steady stream. It has no expiry, since staging hurries one that hides. */
  static Fields steadyValue(ItemId id, int group, Version version) {
    Fields value = value(id, group, version, false);
    return group == QUALITY ? Fields.of(value.get(0), value.get(RANK), value.get(LINK)) : value;
  }

  /** Of seven versions, one has expired and one never will. No run comes near either time. */
  static @Nullable Instant expiry(long version) {
    return version % 7 == 3 ? LONG_AGO : version % 7 == 5 ? FAR_AHEAD : null;
  }

  static @Nullable Object expiryIn(@Nullable Fields quality) {
    return quality == null ? null : quality.get(ENDS);
  }

  /** Whether queries hide a record for its expiry, which they also do while that is pending. */
  static boolean isUndue(Row served) {
    Cell quality = served.cell(QUALITY);
    return quality.owed() != null || LONG_AGO.equals(expiryIn(quality.fields()));
  }

  static Fields onlyTheExpiry(long version) {
    return Fields.of(null, null, null, expiry(version));
  }

  static Fields onlyTheExpiry(Fields quality) {
    return Fields.of(null, null, null, quality.get(ENDS));
  }

  static Fields onlyTheExpiryAndLink(ItemId id, Version version) {
    Fields whole = value(id, QUALITY, version, false);
    return Fields.of(null, null, whole.get(LINK), whole.get(ENDS));
  }

  /** The parent that this value of {@link #QUALITY} names, if any. */
  static @Nullable Object channelIn(ItemId id, Version version) {
    return value(id, QUALITY, version, false).get(LINK);
  }

  static String rank(long number) {
    return "0".repeat(40) + number;
  }

  static String channel(int number) {
    return "channel" + number;
  }

  /** The parent that the row links to, if any. */
  static @Nullable Object channelOf(Row row) {
    Cell quality = row.cell(QUALITY);
    Fields value = Objects.requireNonNullElse(quality.fields(), Inheritance.bindingOf(quality));
    return row.isDeleted() ? null : value.get(LINK);
  }

  static Fields channelValue(@Nullable Object channel, long version) {
    return version == 0
        ? Fields.EMPTY
        : Fields.of(channel + ".".repeat(version % 2 == 0 ? 40 : 0) + " " + version, bans(version));
  }

  static boolean bans(long channelVersion) {
    return channelVersion % 3 == 2;
  }

  /** 0 for the empty value of a parent that was never written. */
  static long channelVersion(@Nullable Fields value) {
    return value != null && value.get(0) instanceof String name
        ? Long.parseLong(name.substring(name.indexOf(' ') + 1))
        : 0;
  }

  /** The catalog's value, as a change that keeps the creator. */
  static Fields amendment(ItemId id, Version version) {
    return Fields.of(value(id, CATALOG, version, false).get(0), Fields.Marker.KEEP);
  }

  static boolean hides(Version moderation) {
    return moderation.part(0) % 4 == 0;
  }

  static Fields tokensOf(Fields catalog) {
    return Fields.of((long) String.valueOf(catalog.get(0)).hashCode());
  }

  static long number(@Nullable Fields fields) {
    return fields != null && fields.get(0) instanceof Long number ? number : 0;
  }

  private static List<String> creator(ItemId id) {
    return List.of("by " + id);
  }
}
