package io.freshet.staging.shard;

import java.util.function.BiFunction;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Transition;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.SenderFields;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import io.freshet.staging.wire.WriterWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Makes up log entries that reach the rules' corners: every kind of change, on a few rows. */
final class RandomLog {
  private static final String GROUPS =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text, creator_id: keyword}
        moderation:
          fields: {state: keyword, note: keyword}
          hide_when: {state: [taken_down]}
        engagement:
          versions: staging
          fields: {state: keyword, views: long}
          hide_when: {state: [taken_down]}
        ownership:
          fields: {amount: keyword, studio_id: keyword}
        tokens:
          derive: {from: [catalog.title], url: "http://127.0.0.1:9/tokens"}
          fields: {tokens: keyword}
          hide_when: {tokens: [taken_down]}
        creator:
          link: catalog.creator_id
          fields: {state: keyword, name: keyword}
          hide_when: {state: [taken_down]}
      """;
  private static final String STUDIO =
      """
        studio:
          link: ownership.studio_id
          fields: {state: keyword, name: keyword}
          hide_when: {state: [taken_down]}
      """;
  private static final List<String> CONFIGURATIONS =
      List.of(
          GROUPS + STUDIO,
          GROUPS,
          GROUPS.replace("note: keyword}", "note: keyword, extra: keyword}") + STUDIO,
          GROUPS.replace("title: text, ", "title: text, blurb: text, ") + STUDIO,
          GROUPS.replace("amount: keyword", "amount: double") + STUDIO);
  private static final List<String> TEXTS =
      List.of(
          "taken_down",
          "ok",
          "9007199254740993",
          "0.1",
          "long enough to be stored apart from its row");

  private final Random random;
  private final Shard shard;
  private final String moreGroups;
  private final List<Change> sent = new ArrayList<>();
  private BiFunction<Change, GroupSpec, Change> revision = (change, _) -> change;
  private int step;

  RandomLog(long seed, Shard shard) {
    this(seed, shard, "");
  }

  /**
   * @param moreGroups lines that end every configuration
   */
  RandomLog(long seed, Shard shard, String moreGroups) {
    this.moreGroups = moreGroups;
    this.random = new Random(seed);
    this.shard = shard;
  }

  static RandomLog withLaterKinds(long seed, Shard shard) {
    RandomLog log = new RandomLog(seed, shard, LaterKinds.GROUPS);
    log.revision = new LaterKinds(log.random)::revise;
    return log;
  }

  LogEntry next() {
    step++;
    LogEntry.Builder entry = LogEntry.newBuilder().setFormat(ShardFormat.VERSION);
    Configuration current = shard.configuration();
    if (current == null || random.nextInt(current.indexes().size() > 1 ? 15 : 60) == 0) {
      return entry.setConfiguration(after(current).encode()).build();
    }
    Batch.Builder batch = Batch.newBuilder().setCount(1).setBulk(random.nextInt(4) == 0);
    switch (random.nextInt(40)) {
      case 0 ->
          batch.addWriters(
              WriterWindow.newBuilder()
                  .setWriter("w" + random.nextInt(2))
                  .setFloor(random.nextInt(1 + step / 8))
                  .addSeqs(step + random.nextInt(3)));
      case 1, 2, 3, 4, 5, 6 -> batch.setLinks(links());
      default -> {
        Change change = !sent.isEmpty() && random.nextInt(6) == 0 ? pick(sent) : revised(current);
        sent.add(change);
        ByteWriter out = new ByteWriter(64);
        ChangeCodec.write(out, change);
        batch.setChanges(out.toByteString());
        noteSender(batch, change, current);
      }
    }
    return entry.addBatches(batch).build();
  }

  /** The sender may have an earlier configuration. */
  private void noteSender(Batch.Builder batch, Change change, Configuration current) {
    Configuration previous = current.transition().previous();
    SenderFields.note(
        batch, previous != null && random.nextInt(4) == 0 ? previous : current, change.group());
  }

  private Configuration after(Configuration current) {
    if (current == null) {
      return Configuration.parse(CONFIGURATIONS.getFirst() + moreGroups);
    }
    if (current.indexes().size() > 1) {
      return current.building() != null
          ? Transition.switchOver(current)
          : Transition.retire(current);
    }
    boolean rollsBack = current.transition().previous() != null && random.nextBoolean();
    return (rollsBack ? current.rollback() : current.next(pick(CONFIGURATIONS) + moreGroups))
        .next();
  }

  private LinkBatch links() {
    GroupSpec group = pick(shard.linkedGroups());
    ItemId item = item();
    Rows.Held held = shard.rows().get(item);
    ItemId named = Parents.of(held.row, group, held);
    ItemId parent = named != null ? named : Parents.id(group.id(), parentName().getBytes(UTF_8));
    ParentValue.Builder value =
        ParentValue.newBuilder()
            .setGroup(group.id())
            .setRow(ByteString.copyFrom(shard.wholeRow(parent).bytes()));
    Version owed = held.row.cell(group.id()).owed();
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    if (owed == null || named == null || random.nextInt(3) == 0) {
      batch.addSpreads(
          Spread.newBuilder()
              .setParent(ByteString.copyFrom(parent.utf8()))
              .setValue(value)
              .setLimit(1 + random.nextInt(8)));
    } else {
      ByteWriter out = new ByteWriter(16);
      owed.writeTo(out);
      batch.addInheritances(
          Inheritance.newBuilder()
              .setItem(ByteString.copyFrom(item.utf8()))
              .setOwed(out.toByteString())
              .setValue(value));
    }
    return batch.build();
  }

  private Change revised(Configuration current) {
    Change change = change(current);
    return revision.apply(change, current.group(change.group()));
  }

  private Change change(Configuration current) {
    GroupSpec group = random.nextInt(4) == 0 ? current.group(0) : pick(current.groups());
    if ((group.link() != null || group.derive() != null) && random.nextInt(4) == 0) {
      return new Change.Rederive(item(), group.id());
    }
    ItemId id =
        group.link() == null ? item() : Parents.id(group.id(), parentName().getBytes(UTF_8));
    Row row = shard.wholeRow(id);
    Cell cell = row.cell(group.id());
    if (group.derive() != null) {
      return new Change.Put(
          id, group.id(), cell.latest() == null ? version() : cell.latest(), Fields.of(text()));
    }
    return group.numberedByStaging() ? numbered(id, cell) : maybePlaced(versioned(id, row, cell));
  }

  private Change maybePlaced(Change change) {
    if (change instanceof Change.DeleteLatest
        || change instanceof Change.RestoreCell
        || random.nextInt(3) > 0) {
      return change;
    }
    long offset = Math.max(1, step - random.nextInt(40));
    long made = random.nextBoolean() ? 0 : offset;
    return new Change.Placed(change, new Change.Place(random.nextInt(2), offset, made, made));
  }

  private Change numbered(ItemId id, Cell cell) {
    Change.WriterSeq once =
        new Change.WriterSeq("w" + random.nextInt(2), step - random.nextInt(3) + 3);
    Fields value = Fields.of(text(), (long) random.nextInt(3));
    int group = cell.group();
    return switch (random.nextInt(7)) {
      case 0 -> new Change.Expect(id, group, cell.version(), value, once);
      case 1 -> new Change.Expect(id, group, random.nextBoolean() ? null : version(), value, once);
      case 2 -> new Change.Add(id, group, Fields.of(null, 1L), once);
      case 3 -> new Change.Patch(id, group, Fields.of(text()), once);
      case 4 -> new Change.AsOf(id, group, cell.precedence(), value);
      case 5 -> new Change.AsOf(id, group, random.nextLong(shard.sequence() + 1), value);
      default -> new Change.Restore(id, group, version(), value);
    };
  }

  private Change versioned(ItemId id, Row row, Cell cell) {
    int group = cell.group();
    boolean ties = cell.sourceVersion() != null && random.nextInt(3) == 0;
    Version version = ties ? cell.sourceVersion() : version();
    Fields value =
        Fields.of(
            random.nextInt(6) == 0 ? null : text(),
            random.nextInt(3) == 0 ? null : parentName(),
            random.nextInt(8) == 0 ? text() : null);
    Change.Put put = new Change.Put(id, group, version, value);
    long stamp = random.nextBoolean() ? Holds.stampOf(cell) : step;
    Version over = random.nextBoolean() ? null : row.deletedAt();
    boolean isParent = Parents.isParent(id);
    return switch (random.nextInt(isParent ? 5 : 0, 26)) {
      case 0 -> new Change.Delete(id, group, version);
      case 1 -> new Change.DeleteLatest(id, group, new Change.Place(random.nextInt(2), step));
      case 2, 3 -> new Change.Create(id, group, version, value, over);
      case 4 -> new Change.AnnounceCreation(id, group, version, over);
      case 5, 6 -> new Change.Announce(id, group, version);
      case 7 ->
          new Change.Withdraw(id, group, cell.version(), random.nextBoolean() ? null : version());
      case 8 -> new Change.Withdraw(id, group, cell.latest(), null);
      case 9 -> new Change.Found(id, group, version, value, shard.sequence());
      case 10 -> new Change.Correct(id, group, version, value, shard.sequence(), null);
      case 11 -> new Change.Withhold(id, group, version, step);
      case 12 -> new Change.Replay(put, stamp);
      case 13 -> new Change.Release(id, group, stamp);
      case 14 -> new Change.Amend(id, group, version, Fields.of(Fields.Marker.KEEP, parentName()));
      case 15 -> new Change.Put(id, group, version, Fields.EMPTY);
      case 16 ->
          isParent || cell.latest() == null
              ? put
              : new Change.RestoreCell(item(), cell, row.deletedAt());
      case 17, 18 ->
          new Change.Fetched(
              id, group, version, value, Version.of(random.nextLong(version.part(0) + 1)));
      case 19 -> new Change.Remove(id, group, version, random.nextBoolean());
      case 20 -> isParent ? put : new Change.Delete(id, 0, version());
      default -> put;
    };
  }

  private ItemId item() {
    return ItemId.of("item-" + (step / 60 + random.nextInt(3)));
  }

  private String parentName() {
    return "parent-" + random.nextInt(2);
  }

  private Version version() {
    return Version.of(1 + step / 8 + random.nextInt(6));
  }

  private String text() {
    return pick(TEXTS);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
