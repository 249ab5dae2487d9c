package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Context;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * A transaction's deletes. They wait for its commit, since it may insert the same ids again.
 *
 * <p>Those that do not fit in memory go to a file. No insert looks for its delete there: at the
 * commit staging has all the inserts, and a delete is dropped if its group holds a later change.
 */
final class HeldDeletes implements AutoCloseable {
  private static final int MAX_IN_MEMORY = 20_000;
  private static final int PAGE = 4000;

  private record Delete(Target target, long ordinal) {}

  private final Session session;
  private final Context context;
  private final HotItems hot;
  private final Map<Target, Long> ordinals = new LinkedHashMap<>();
  private final ScratchFile file;
  private long filed;

  HeldDeletes(Session session, HotItems hot) {
    this.session = session;
    this.hot = hot;
    context = session.context;
    file = new ScratchFile(context);
  }

  void hold(Target target, long ordinal) throws IOException {
    ordinals.put(target, ordinal);
    if (ordinals.size() < MAX_IN_MEMORY) {
      return;
    }
    DataOutputStream out = file.append();
    for (Map.Entry<Target, Long> held : ordinals.entrySet()) {
      out.writeUTF(held.getKey().id().toString());
      out.writeInt(held.getKey().group());
      out.writeLong(held.getValue());
    }
    out.flush();
    filed += ordinals.size();
    ordinals.clear();
  }

  boolean isEmpty() {
    return ordinals.isEmpty() && file.isEmpty();
  }

  /** The row is back, so its delete and its insert are an update. */
  void cancel(Target target) {
    ordinals.remove(target);
  }

  /**
   * Hands over the deletes that stand at the commit.
   *
   * @param versions gives the version of the transaction's change with an ordinal
   */
  void release(Sink sink, LongFunction<Version> versions) throws IOException, InterruptedException {
    if (!file.isEmpty()) {
      hot.releaseAll();
      sink.flush();
      DataInputStream in = file.readFromStart();
      while (filed > 0) {
        List<Delete> page = new ArrayList<>();
        for (; filed > 0 && page.size() < PAGE; filed--) {
          page.add(new Delete(new Target(ItemId.of(in.readUTF()), in.readInt()), in.readLong()));
        }
        releaseUnlessOvertaken(page, sink, versions);
      }
      close();
    }
    for (Map.Entry<Target, Long> held : ordinals.entrySet()) {
      stage(held.getKey(), versions.apply(held.getValue()), sink);
    }
    ordinals.clear();
  }

  private void releaseUnlessOvertaken(List<Delete> page, Sink sink, LongFunction<Version> versions)
      throws InterruptedException {
    Map<Target, Row> rows = Target.read(context, page.stream().map(Delete::target).toList());
    for (Delete delete : page) {
      Target target = delete.target();
      Version version = versions.apply(delete.ordinal());
      Cell cell = requireNonNull(rows.get(target)).cell(target.group());
      if (!session.rivals.isOvertaken(version, cell)) {
        stage(target, version, sink);
      }
    }
  }

  private void stage(Target target, Version version, Sink sink) throws InterruptedException {
    Table table = session.tableOf(target.group());
    hot.release(table, target.id().toString());
    Object[] onlyId = {target.id().toString()};
    sink.add(
        Context.removal(context.configuration(), target.id(), target.group(), version),
        new Table.Tuple(table, version, onlyId, false));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
