package io.freshet.sources.connector;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Clock;
import io.freshet.sources.support.Secrets;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A kind of source, which fills one group with whole rows. Nodes find it with {@link
 * java.util.ServiceLoader}. It keeps no state outside its readers, and two readers of one source
 * may be open at once, on different nodes.
 */
public interface Connector {
  /** What a source's {@code type} says. */
  String type();

  /** The keys that a source may have beside {@code type}, {@code group} and {@code on_gap}. */
  List<String> keys();

  /**
   * Reads a source's settings, without contacting anything.
   *
   * @throws InvalidInputException as {@link Setting#error} makes it
   */
  void check(Setting settings);

  /** It must change nothing in the source's system, since it is also called just to try it. */
  Reader open(Start start) throws Exception;

  /**
   * @param checkpoint that of a barrier, after which the reader goes on. If it is null, the reader
   *     gives every row that the source has before its first barrier
   * @param secrets expands {@code ${env:NAME}} in a setting, and keeps the value out of reports
   */
  record Start(Setting settings, @Nullable String checkpoint, Secrets secrets, Clock clock) {}

  /** One thread uses it. After a failure it is closed, and another is opened. */
  interface Reader extends Closeable {
    /**
     * The next messages, in their order; perhaps none. It should return within a second, with no
     * more than a few megabytes, and must end if its thread is interrupted.
     */
    List<Message> poll() throws Exception;

    @Override
    default void close() throws IOException {}
  }
}
