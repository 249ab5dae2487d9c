package io.freshet.model;

/** What can be shown about one group, and may end a {@link Doubt} in it. */
public enum Proof {
  /** Every row was read again after the doubt arose, and the others were swept. */
  RELOAD,
  /** The source has delivered every row of its present topics or tables. */
  WHOLE_READ,
  /** A scan of staging, or of the settings, has found nothing of what the doubt is about. */
  CLEAN_SCAN,
  /** An operator has answered this very doubt. */
  OPERATORS_WORD,
  /** An operator has accepted it, and its source no longer fills the group, so nothing can come. */
  GIVEN_UP,
  /** It was opened ahead of a configuration that never came into force. */
  NEVER_IN_FORCE
}
