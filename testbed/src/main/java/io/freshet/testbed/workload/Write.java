package io.freshet.testbed.workload;

/** One change, without its content, which the {@link Catalogue} gives. */
public record Write(int item, Group group, long version, Kind kind) {
  /** What is sent. */
  public enum Kind {
    PUT,
    /** Only the version is sent, and the value must be looked up. */
    ANNOUNCE,
    DELETE
  }

  public static Write put(int item, Group group, long version) {
    return new Write(item, group, version, Kind.PUT);
  }

  public Write announced() {
    return new Write(item, group, version, Kind.ANNOUNCE);
  }
}
