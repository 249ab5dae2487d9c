package io.freshet.server.http;

import com.google.common.collect.ImmutableList;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;

/**
 * Chooses the event loop of a port's next connection. A loop reads its ready sockets in turn, so a
 * crowd's connections get loops of their own, where they hold up no others. Only the listening
 * socket's event loop calls.
 */
final class LoopChoice {
  private final EventLoopGroup group;
  private final int usualLoops;
  private int chosen;

  /**
   * @param group gives its loops to connections in rotation; those after the usual ones are for
   *     crowds
   */
  LoopChoice(EventLoopGroup group, int usualLoops) {
    this.group = group;
    this.usualLoops = usualLoops;
  }

  /** Turns the rotation on, until a loop of the right kind is next. */
  void prepare(boolean forACrowd) {
    List<EventExecutor> loops = ImmutableList.copyOf(group.iterator());
    if (loops.size() < 2 * usualLoops) {
      return; // The port is opening or closing.
    }
    chosen = (chosen + 1) % usualLoops;
    int wanted = chosen + (forACrowd ? usualLoops : 0);
    EventExecutor before = loops.get(Math.floorMod(wanted - 1, loops.size()));
    for (int step = 0; step < loops.size(); step++) {
      if (group.next().equals(before)) {
        return;
      }
    }
  }
}
