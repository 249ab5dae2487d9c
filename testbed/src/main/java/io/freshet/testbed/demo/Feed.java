package io.freshet.testbed.demo;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What fills the demo's cluster and keeps it busy. Its methods are called in their order here. */
public interface Feed extends AutoCloseable {
  /** Something for the user to try, and the shell commands that do it. */
  record Suggestion(String what, List<String> commands) {}

  /**
   * Starts what the cluster will connect to.
   *
   * @param folder its own, and deleted with the cluster
   * @return the cluster's configuration
   */
  String setUp(Path folder) throws IOException;

  /** Returns when the items are searchable. */
  void load(List<String> urls, int items);

  List<Suggestion> suggestions(String url);

  /** Sends live changes for a while, and says in one line how that went. */
  String run(double changesPerSecond, Duration time);

  /** It may be called from another thread, and more than once. */
  @Override
  void close();
}
