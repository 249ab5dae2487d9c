package io.freshet.sources.support;

import io.freshet.runtime.ThreadPriority;

/**
 * Lets a connector's thread go first on busy cores while it starts. Its source's changes wait
 * meanwhile, and a start is mostly the loading of classes. One thread uses it.
 */
public final class Hurry {
  private boolean raised = ThreadPriority.URGENT.take();

  public void end() {
    if (raised) {
      raised = !ThreadPriority.USUAL.take();
    }
  }
}
