package io.freshet.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Outcome;
import io.freshet.runtime.rpc.Lane;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Search;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.json.JsonMapper;

/** An index in memory that keeps every promise, until a test gives it a flaw. */
final class FakeTarget implements Target {
  enum Flaw {
    NONE,
    LOSES_SOME_WRITES,
    FORGETS_DELETIONS,
    LAST_WRITE_WINS,
    SERVES_AN_OLD_VALUE_UNDER_A_NEW_VERSION,
    ONE_NODE_LAGS,
    THROTTLES
  }

  private final Http http =
      new Http(List.of("http://unused", "http://unused"), Duration.ofSeconds(1));
  private final Catalogue catalogue;
  private final Flaw flaw;
  private final Map<Integer, long[]> versions = new HashMap<>();
  private final Map<Integer, long[]> previous = new HashMap<>();
  private final Set<Integer> deleted = new HashSet<>();
  private final IdentityHashMap<Http.Reply, List<Served>> replies = new IdentityHashMap<>();
  final List<Write> live = new ArrayList<>();
  volatile Duration writeDelay = Duration.ZERO;
  volatile boolean refusesOneBatch;
  volatile boolean refusesSearches;
  private int requests;

  FakeTarget(Catalogue catalogue, Flaw flaw) {
    this.catalogue = catalogue;
    this.flaw = flaw;
  }

  @Override
  public Http http() {
    return http;
  }

  @Override
  public boolean promisesMonotonicReads() {
    return true;
  }

  @Override
  public Written write(int node, List<Write> writes, Lane lane) {
    Tasks.sleep(writeDelay);
    synchronized (this) {
      if (flaw == Flaw.THROTTLES && requests++ % 3 == 0) {
        return Written.all(writes.size(), Outcome.THROTTLED, "busy");
      }
      if (refusesOneBatch && writes.size() > 3) {
        refusesOneBatch = false;
        return Written.all(writes.size(), Outcome.INVALID, "no");
      }
      writes.forEach(this::apply);
      if (lane == Lane.LIVE) {
        writes.stream().filter(write -> write.item() >= 0).forEach(live::add);
      }
      return Written.all(writes.size(), Outcome.APPLIED, "");
    }
  }

  private void apply(Write write) {
    boolean ordinary = write.item() >= 0;
    if (write.kind() == Write.Kind.DELETE) {
      if (flaw != Flaw.FORGETS_DELETIONS) {
        deleted.add(write.item());
      }
    } else if (!(flaw == Flaw.LOSES_SOME_WRITES && ordinary && write.version() % 20 == 0)) {
      long[] row = versions.computeIfAbsent(write.item(), _ -> new long[Group.ALL.size()]);
      previous.putIfAbsent(write.item(), new long[Group.ALL.size()]);
      int group = write.group().id();
      if (write.version() > row[group] || (flaw == Flaw.LAST_WRITE_WINS && ordinary)) {
        previous.get(write.item())[group] = row[group];
        row[group] = write.version();
      }
    }
  }

  @Override
  public Http.Reply search(int node, Search search) {
    return refusesSearches
        ? new Http.Reply(429, "{\"error\":{\"code\":\"throttled\"}}".getBytes(UTF_8))
        : search(node, List.of(), Set.of());
  }

  @Override
  public synchronized Http.Reply search(int node, List<Integer> items, Set<Group> groups) {
    Http.Reply reply = new Http.Reply(200, new byte[0]);
    replies.put(
        reply,
        items.stream().filter(this::isVisible).map(item -> serve(node, item, groups)).toList());
    return reply;
  }

  private boolean isVisible(int item) {
    long[] row = versions.get(item);
    return row != null
        && !deleted.contains(item)
        && row[Group.CATALOG.id()] > 0
        && !(row[Group.MODERATION.id()] > 0 && catalogue.hides(item, row[Group.MODERATION.id()]));
  }

  private Served serve(int node, int item, Set<Group> groups) {
    Map<Group, Shown> shown = new EnumMap<>(Group.class);
    for (Group group : groups) {
      long latest = versions.get(item)[group.id()];
      long older =
          item >= 0 && group == Group.ENGAGEMENT
              ? Math.max(1, previous.get(item)[group.id()])
              : latest;
      long version =
          flaw == Flaw.ONE_NODE_LAGS && node == 1
              ? Math.min(latest, item >= 0 && group == Group.ENGAGEMENT ? 1 : latest)
              : latest;
      long content = flaw == Flaw.SERVES_AN_OLD_VALUE_UNDER_A_NEW_VERSION ? older : version;
      if (latest > 0) {
        byte[] json =
            JsonLines.of(
                List.of(group),
                (out, _) -> {
                  catalogue.writeFields(out.writeStartObject(), item, group, content);
                  out.writeEndObject();
                });
        shown.put(group, new Shown(version, JsonMapper.shared().readTree(json)));
      }
    }
    return new Served(Items.id(item), shown);
  }

  @Override
  public synchronized List<Served> hits(Http.Reply reply) {
    return replies.remove(reply);
  }

  @Override
  public boolean confirms(int node, Write probe) {
    return true;
  }
}
