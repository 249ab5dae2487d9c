package io.freshet.runtime;

/** A node, named by the {@code host:port} at which its peers reach it. */
public record NodeId(String address) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return address.compareTo(other.address);
  }

  @Override
  public String toString() {
    return address;
  }
}
