package io.freshet.client.rotation;

/** When a request may go to a second gateway. */
public enum Urgency {
  /** A search, or a read of one item: as soon as it is late. */
  READ,
  /** Live changes: as soon as they are late, which is judged apart from reads. */
  WRITE,
  /** Safe to repeat, but it may be slow by design: only if its gateway fails or stays silent. */
  PATIENT,
  /** Not safe to repeat: only if it surely never arrived. */
  ONCE;

  boolean isPrompt() {
    return this == READ || this == WRITE;
  }
}
