package io.freshet.model;

import java.time.Duration;

/** How much of a source's changes staging is known to hold, from the best state to the worst. */
public enum SourceState {
  /** It holds every change but those of the last five seconds. */
  CURRENT,
  /** Older changes may be missing, and will come without anybody's help. */
  BEHIND,
  /** Changes were lost unread. Only a complete reload and its sweep make up for them. */
  GAP;

  /** The delay within which a healthy cluster promises to serve a change. */
  public static final Duration PROMISED = Duration.ofSeconds(5);
}
