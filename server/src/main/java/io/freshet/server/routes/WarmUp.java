package io.freshet.server.routes;

import io.freshet.runtime.UnavailableException;
import java.util.List;

/** How far a node has come since it started. */
public interface WarmUp {
  /** Why it is not ready; empty once it is. */
  List<String> problems();

  /**
   * Lets a client's request in.
   *
   * @throws UnavailableException if the client should go elsewhere for now
   */
  void admit();
}
