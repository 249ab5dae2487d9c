package io.freshet.model;

/** How much of a source's changes staging is known to hold, from the best state to the worst. */
public enum SourceState {
  /** It holds every change but those of the last five seconds. */
  CURRENT,
  /** Older changes may be missing, and will come without anybody's help. */
  BEHIND,
  /** Changes were lost unread. Only a complete reload and its sweep make up for them. */
  GAP
}
