package io.freshet.model;

import org.jspecify.annotations.Nullable;

/** One write to one item. Its values were checked against the configuration by whoever made it. */
public sealed interface Change {
  ItemId id();

  /** The id of the group that is written. For a delete it is the owner group. */
  int group();

  /** Names one write of one writer, so that a resend is applied once. */
  record WriterSeq(String writer, long seq) {}

  /** Replaces a group numbered by its source, or answers a derived group's owed version. */
  record Put(ItemId id, int group, Version version, Fields fields) implements Change {}

  /**
   * A put in which some values are {@link Fields.Marker#KEEP}. It is a {@code conflict} if the
   * group has no value to keep them from.
   */
  record Amend(ItemId id, int group, Version version, Fields fields) implements Change {}

  /** Says that the source holds {@code version}, without its value. The group becomes owed. */
  record Announce(ItemId id, int group, Version version) implements Change {}

  /** Replaces a group numbered by staging, if it is at {@code expected} (null: never written). */
  record Expect(
      ItemId id, int group, @Nullable Version expected, Fields fields, @Nullable WriterSeq once)
      implements Change {}

  /** Adds to {@code long} and {@code double} fields. An absent field counts as 0. */
  record Add(ItemId id, int group, Fields amounts, WriterSeq once) implements Change {}

  /** Sets some fields, removes those that are {@link Fields.Marker#CLEAR}, and keeps the rest. */
  record Patch(ItemId id, int group, Fields fields, WriterSeq once) implements Change {}

  /** Deletes the item for good. */
  record Delete(ItemId id, int group, Version version) implements Change {}

  /**
   * A bulk row for a group numbered by staging.
   *
   * @param fence the sequence, in the item's shard, up to which the file holds every write
   */
  record AsOf(ItemId id, int group, long fence, Fields fields) implements Change {}

  /**
   * A backup's value of a group numbered by staging, which keeps its version. It loses to a higher
   * one, and to any live write.
   */
  record Restore(ItemId id, int group, Version version, Fields fields) implements Change {}

  /**
   * Makes a derived or linked group owed if it has inputs, and no value of the configured model.
   */
  record Rederive(ItemId id, int group) implements Change {}
}
