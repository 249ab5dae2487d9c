package io.freshet.server.backup.restore;

import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.jobs.InParallel;
import io.freshet.server.jobs.Tally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/**
 * Loads the parts of a point that are not in yet, in an order that is right.
 *
 * @param despiteRefusals whether a part counts as loaded though some of it was refused
 */
public record PointLoader(Manifest point, Carrier carrier, boolean despiteRefusals, Tally tally) {
  /**
   * @param place in {@link Manifest#allParts}
   * @param run the one that added its rows, from 0; -1 for a part of the state
   */
  public record Item(int place, int run, Manifest.Part part) {
    boolean ofState() {
      return run < 0;
    }
  }

  /** Brings parts to the cluster: the nodes themselves, or the command. */
  public interface Carrier {
    int partsAtOnce();

    Refused load(Item item, Movers.Reach lines) throws IOException, InterruptedException;

    void markLoaded(LoadedParts parts) throws IOException, InterruptedException;
  }

  /** In the order of their places. */
  static List<Item> itemsOf(Manifest point) {
    List<Item> items = new ArrayList<>();
    for (int run = 0; run < point.runs().size(); run++) {
      for (Manifest.Part part : point.runs().get(run)) {
        items.add(new Item(items.size(), run, part));
      }
    }
    point.state().forEach(part -> items.add(new Item(items.size(), -1, part)));
    return items;
  }

  public void load(BitSet loaded) throws IOException, InterruptedException {
    TreeMap<Integer, List<Callable<Refused>>> byRun = new TreeMap<>();
    for (Item item : itemsOf(point)) {
      if (loaded.get(item.place())) {
        count(item, item.ofState() ? 0 : item.part().lines());
      } else {
        byRun.computeIfAbsent(item.run(), _ -> new ArrayList<>()).add(() -> loadPart(item));
      }
    }
    Refused refused = Refused.NONE;
    // The first copy of a cell stays, so the newest run goes first and ends before the next.
    for (List<Callable<Refused>> run : byRun.reversed().values()) {
      refused = InParallel.run(carrier.partsAtOnce(), run).stream().reduce(refused, Refused::and);
      // An older run's copy would take a refused cell's place, also when that is sent again.
      if (refused.count() > 0 && !despiteRefusals) {
        throw new BackupException(
            refused.describe()
                + ". The cluster stays closed; to open it without them, run this again with --open-early");
      }
    }
    if (refused.count() > 0) {
      tally.note(refused.describe());
    }
  }

  private Refused loadPart(Item item) throws IOException, InterruptedException {
    Refused refused = carrier.load(item, lines -> count(item, lines));
    if (refused.count() == 0 || despiteRefusals) {
      BitSet one = new BitSet();
      one.set(item.place());
      carrier.markLoaded(LoadedParts.of(one, tally.read().rows()));
    }
    return refused;
  }

  private void count(Item item, long lines) {
    tally.count(item.place(), lines, (double) lines / Math.max(1, point.lines()));
  }
}
