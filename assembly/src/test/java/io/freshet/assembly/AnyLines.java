package io.freshet.assembly;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/** Changes of every kind for the groups that have times and links, with no sense in their order. */
record AnyLines(Random random, boolean namesLives) {
  static final ItemId ID = ItemId.of("it");
  static final String YAML =
      """
      owner: catalog
      serve: {from: rights.time, until: counter.time}
      groups:
        catalog: {fields: {title: text}}
        rights: {LOOKUP fields: {time: timestamp, by: keyword, note: keyword}}
        verdict: {LOOKUP fields: {time: timestamp, by: keyword, note: keyword}, hide_when: {note: [down]}}
        counter: {versions: staging, fields: {time: timestamp, by: keyword, note: keyword}}
        credits: {many: true, fields: {by: keyword, note: keyword}}
        studio: {link: rights.by, fields: {state: keyword, by: keyword}, hide_when: {state: [down]}}
        judge: {link: verdict.by, fields: {state: keyword, by: keyword}, hide_when: {state: [down]}}
        actor: {link: credits.by, fields: {state: keyword, by: keyword}, hide_when: {state: [down]}}
        network: {link: studio.by, fields: {state: keyword, by: keyword}, hide_when: {state: [down]}}
      """;
  private static final long STAMP = 5000;

  /**
   * @param step the versions and lives rise slowly with it
   */
  Change next(Configuration configuration, Row row, int step) {
    GroupSpec group =
        configuration.group(oneOf("catalog", "rights", "rights", "verdict", "counter", "credits"));
    Version version = Version.of(1 + step / 6 + random.nextInt(4));
    Change change =
        group == null || group.id() == configuration.owner()
            ? ofOwner(configuration.owner(), version)
            : group.many()
                ? ofChildren(group.id(), version, row)
                : group.numberedByStaging()
                    ? ofCounter(row.cell(group.id()), step)
                    : ofSource(row.cell(group.id()), version, row.sequence());
    if (change instanceof Change.Versioned && random.nextInt(5) == 0) {
      change =
          new Change.Placed(change, new Change.Place(change.group(), step + random.nextInt(3)));
    }
    return namesLives && random.nextInt(4) != 0
        ? change.in(new Life(Version.of(1 + step / 12 + random.nextInt(2))))
        : change;
  }

  private Change ofOwner(int owner, Version version) {
    return oneOf(
        new Change.Delete(ID, owner, version),
        new Change.Create(ID, owner, version, Fields.of("rye")),
        new Change.Create(ID, owner, version, Fields.of("rye")),
        new Change.Put(ID, owner, version, Fields.of("rye")),
        new Change.AnnounceCreation(ID, owner, version, null));
  }

  private Change ofChildren(int group, Version version, Row row) {
    String key = oneOf("1", "2", "3");
    Child child =
        oneOf(
            Child.removed(key, version),
            Child.live(key, version, Fields.of(null, parent(), "a part")),
            Child.live(key, version, Fields.of(null, parent(), "a part")));
    Extent extent = oneOf(Extent.SOME, Extent.SOME, Extent.SOME, Extent.ALL, Extent.ALL_FOUND);
    return random.nextInt(8) == 0 && row.sequence() > 0
        ? new Change.Announce(ID, group, version)
        : new Change.Children(ID, group, version, List.of(child), extent, null);
  }

  private Change ofCounter(Cell cell, int step) {
    Change.WriterSeq once = new Change.WriterSeq("w", step);
    return oneOf(
        new Change.Patch(ID, cell.group(), value(), once),
        new Change.Patch(ID, cell.group(), Fields.of(Fields.Marker.CLEAR), once),
        new Change.Expect(ID, cell.group(), cell.version(), value(), null),
        new Change.Withdraw(ID, cell.group(), cell.version(), null));
  }

  private Change ofSource(Cell cell, Version version, long sequence) {
    int group = cell.group();
    Change.Put put = new Change.Put(ID, group, version, value());
    return oneOf(
        put,
        put,
        put,
        new Change.Announce(ID, group, version),
        new Change.Announce(ID, group, version),
        new Change.Remove(ID, group, version),
        new Change.Amend(ID, group, version, Fields.of(Fields.Marker.KEEP, parent(), "ok")),
        new Change.Fetched(ID, group, Version.of(version.part(0) + 1), value(), version),
        new Change.Found(ID, group, version, value(), sequence),
        new Change.Correct(ID, group, version, value(), sequence, null),
        new Change.Withdraw(ID, group, cell.version(), version),
        new Change.Withdraw(ID, group, cell.latest(), null),
        new Change.Seen(ID, group),
        new Change.Withhold(ID, group, version, STAMP),
        new Change.Release(ID, group, STAMP),
        new Change.Replay(put, STAMP));
  }

  private Fields value() {
    return Fields.of(
        oneOf(null, Instant.EPOCH, Instant.ofEpochSecond(1)), parent(), oneOf("ok", "ok", "down"));
  }

  private String parent() {
    return oneOf(null, "fine", "down");
  }

  @SafeVarargs
  final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
