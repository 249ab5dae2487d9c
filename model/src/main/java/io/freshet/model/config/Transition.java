package io.freshet.model.config;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where a configuration stands between the one before it and the next. A change that needs another
 * index takes three versions: that index is built, it is switched to, and the old one is retired.
 * The configurations named here have no transition of their own.
 *
 * @param second that of the index being built, or of the one being retired
 * @param previous the one that a rollback returns to
 * @param abandoned why the last build was given up; empty if it was not
 * @param unconfirmed release 0.4.0 began the build without a yes, though it loosens a rule
 */
public record Transition(
    @Nullable Configuration second,
    @Nullable Configuration previous,
    String abandoned,
    boolean unconfirmed) {
  static final Transition NONE = new Transition(null, null, "");

  // What is stored before a configuration that may be absent.
  private static final int ABSENT = 0;
  private static final int PRESENT = 1;
  private static final int PRESENT_AND_UNCONFIRMED = 2;

  private Transition(
      @Nullable Configuration second, @Nullable Configuration previous, String abandoned) {
    this(second, previous, abandoned, false);
  }

  /** The configuration that serves {@code present} while the index of {@code target} is built. */
  static Configuration begin(Configuration present, Configuration target) {
    Configuration second = target.at(target.version(), Indexing.rebuilt(present, target), NONE);
    return following(present, new Transition(second, present.transition().previous(), ""));
  }

  /** The configuration that takes the place of {@code present} on the same index. */
  static Configuration inPlace(Configuration present, Configuration target) {
    return target.at(
        target.version(), present.indexing(), new Transition(null, wayBack(present, target), ""));
  }

  /** Queries move to the new index. The old one is kept current for those who have not heard. */
  public static Configuration switchOver(Configuration present) {
    Configuration target = requireNonNull(present.building());
    long version = present.version() + 1;
    Indexing next = target.indexing();
    // From now on, values of the new types reach the old index too.
    Configuration old =
        present.at(
            version,
            new Indexing(
                present.index(),
                next.retyped(),
                next.reshaped(),
                present.indexing().ruledLate(),
                next.tables()),
            NONE);
    return target.at(version, next, new Transition(old, wayBack(present, target), ""));
  }

  /** Drops the index that was switched from. */
  public static Configuration retire(Configuration present) {
    return abandon(present, "");
  }

  /** Drops the index that was being built. Its linked groups have cells, so their ids stay used. */
  public static Configuration abandon(Configuration present, String why) {
    Configuration dropped = present.transition().second();
    return following(
        dropped == null ? present : present.withGroupIdsOf(dropped),
        new Transition(null, present.transition().previous(), why));
  }

  private static Configuration following(Configuration present, Transition transition) {
    return present.at(present.version() + 1, present.indexing(), transition);
  }

  /** The end of a change of model must not close the way back to what the same file removed. */
  private static Configuration wayBack(Configuration present, Configuration target) {
    Configuration earlier = present.transition().previous();
    boolean endsModels =
        !present.nextModels().isEmpty()
            && (target.yaml().equals(present.yaml()) || target.yaml().equals(present.servedYaml()));
    return (endsModels && earlier != null && hasLost(present, earlier)) ? earlier : alone(present);
  }

  private static boolean hasLost(Configuration present, Configuration earlier) {
    return earlier.groups().stream()
        .filter(was -> was.derive() == null)
        .anyMatch(was -> {
          GroupSpec now = present.group(was.id());
          return now == null
              || was.fields().stream().anyMatch(field -> now.field(field.name()) == null)
              || !present.hidingFields(now).containsAll(earlier.hidingFields(was))
              || !now.hideWhen().equals(was.hideWhen());
        });
  }

  private static Configuration alone(Configuration configuration) {
    return configuration.at(configuration.version(), configuration.indexing(), NONE);
  }

  static Transition readFrom(ByteReader in, Function<ByteReader, Configuration> reader) {
    long second = in.varint();
    return new Transition(
        readOptional(second, in, reader),
        readOptional(in.varint(), in, reader),
        in.string(),
        second == PRESENT_AND_UNCONFIRMED);
  }

  void writeTo(ByteWriter out, Consumer<Configuration> writer) {
    writeOptional(out, second, unconfirmed ? PRESENT_AND_UNCONFIRMED : PRESENT, writer);
    writeOptional(out, previous, PRESENT, writer);
    out.string(abandoned);
  }

  private static @Nullable Configuration readOptional(
      long mark, ByteReader in, Function<ByteReader, Configuration> reader) {
    return mark == ABSENT ? null : reader.apply(in);
  }

  private static void writeOptional(
      ByteWriter out,
      @Nullable Configuration configuration,
      int mark,
      Consumer<Configuration> writer) {
    out.varint(configuration == null ? ABSENT : mark);
    if (configuration != null) {
      writer.accept(configuration);
    }
  }
}
