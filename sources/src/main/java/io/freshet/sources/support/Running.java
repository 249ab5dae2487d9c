package io.freshet.sources.support;

/** Something that works in the background until it is closed. */
public interface Running extends AutoCloseable {
  @Override
  void close();
}
