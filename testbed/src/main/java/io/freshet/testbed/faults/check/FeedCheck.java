package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Shown;
import io.freshet.testbed.load.ServedVersion;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Judges the feed's records as they come, and what its followers hold in the end. */
final class FeedCheck {
  private final Floors<Lane> staged;
  private final Ledger ledger;
  private final Findings findings;

  FeedCheck(Floors<Lane> staged, Ledger ledger, Findings findings) {
    this.staged = staged;
    this.ledger = ledger;
    this.findings = findings;
  }

  void check(Event.Fed fed) {
    switch (fed.part()) {
      case PAGE -> fed.entries().forEach(entry -> checkRecord(fed, Shown.of(entry)));
      case LAST_RECORDS -> checkLastRecords(fed.entries());
      case LAST_NOTICES -> checkLastNotices(fed.entries(), fed.end());
    }
  }

  /** A record reflects every write that was acknowledged before it was asked for. */
  private void checkRecord(Event.Fed page, Shown record) {
    for (Group group : EnumSet.complementOf(EnumSet.of(Group.CREATOR))) {
      Lane lane = record.lane(group);
      long position = record.position(group);
      long floor = staged.get(lane).position();
      if (!record.hidesPosition(group)
          && (position < floor
              || position > ledger.ceiling(lane, page.end())
              || ledger.lacksTie(record, group, page.end()))) {
        findings.add(
            Promise.FEED,
            "%s had reached %s at %s, and the feed then gave %s"
                .formatted(lane, lane.describe(floor), Event.seconds(page.start()), record.json()));
      }
    }
  }

  private void checkLastRecords(List<JsonNode> entries) {
    Map<Item, Shown> records =
        entries.stream().map(Shown::of).collect(Collectors.toMap(Shown::item, record -> record));
    for (Item item : ledger.items()) {
      Shown record = records.get(item);
      if (item.pool() != Item.Pool.CREATOR && (record == null || !isFinal(record))) {
        findings.add(Promise.FEED, "the last record of " + item + " is " + record);
      }
    }
  }

  private boolean isFinal(Shown record) {
    boolean visible = record.json().path("visibility").asString("").equals("visible");
    return visible == ledger.isVisible(record.item())
        && Arrays.stream(Group.values())
            .allMatch(group -> ledger.isFinal(record.lane(group), record.position(group)));
  }

  /** Only the groups whose versions the clients know. A delete has a version of its own. */
  private void checkLastNotices(List<JsonNode> entries, long end) {
    Map<Lane, Long> noticed = new HashMap<>();
    for (JsonNode notice : entries) {
      Lane lane = new Lane(Shown.of(notice).item(), Group.named(notice.path("group").asString()));
      JsonNode version = notice.path("version");
      long number = ServedVersion.number(version);
      boolean isTrue = !ServedVersion.followsATie(version) || ledger.hasTie(lane, number, end);
      noticed.put(lane, isTrue ? number : 0);
    }
    for (Lane lane : ledger.lanes()) {
      long position = ledger.acknowledged(lane);
      long version = position == Lane.DELETED ? Change.DELETE_VERSION : Lane.version(position);
      long last = noticed.getOrDefault(lane, 0L);
      boolean fits = last == version || ledger.isReachedInDoubt(lane, Lane.settled(last));
      if (lane.group() != Group.CREATOR && lane.group() != Group.TABLE && !fits) {
        findings.add(
            Promise.FEED,
            "%s is at %s, and its last notice at %d"
                .formatted(lane, lane.describe(position), last));
      }
    }
  }
}
