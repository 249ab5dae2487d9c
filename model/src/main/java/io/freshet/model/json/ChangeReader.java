package io.freshet.model.json;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads one line of JSON as a {@link Change} that is valid under a configuration. */
public final class ChangeReader {
  public static final int MAX_LINE_BYTES = 4 << 20;
  public static final int MAX_WRITER_BYTES = 128;

  private final Configuration configuration;
  private final @Nullable ToLongFunction<ItemId> asOf;
  private final boolean fromBackup;

  /** An item's lines often follow one another. Threads may race for it. */
  private @Nullable ItemId lastId;

  public ChangeReader(Configuration configuration) {
    this(configuration, null);
  }

  /**
   * @param asOf for a bulk job with an as-of fence, the fence's sequence in an item's shard; a line
   *     with only {@code fields} is then an as-of row
   */
  public ChangeReader(Configuration configuration, @Nullable ToLongFunction<ItemId> asOf) {
    this(configuration, asOf, false);
  }

  private ChangeReader(
      Configuration configuration, @Nullable ToLongFunction<ItemId> asOf, boolean fromBackup) {
    this.configuration = configuration;
    this.asOf = asOf;
    this.fromBackup = fromBackup;
  }

  /** Reads a backup's lines, whose versions and sizes may be ones that no source could give. */
  public static ChangeReader forBackup(Configuration configuration) {
    return new ChangeReader(configuration, null, true);
  }

  public Change read(byte[] utf8, int offset, int length) {
    if (length > MAX_LINE_BYTES && !fromBackup) {
      throw new InvalidInputException(
          "a line may have at most " + MAX_LINE_BYTES + " bytes, but this one has " + length);
    }
    ChangeLine plain =
        fromBackup ? null : PlainLine.read(configuration, lastId, utf8, offset, length);
    if (plain == null) {
      return parse(utf8, offset, length);
    }
    lastId = plain.id;
    return plain.toChange(configuration, asOf);
  }

  Change parse(byte[] utf8, int offset, int length) {
    try (JsonParser in = parser(utf8, offset, length)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw Json.expected("a JSON object", in);
      }
      String first = in.nextName();
      if (fromBackup && EarlierCellLines.FIRST_KEY.equals(first)) {
        return EarlierCellLines.read(in, configuration);
      }
      ChangeLine line = new ChangeLine();
      line.fromBackup = fromBackup;
      for (String name = first; name != null; name = in.nextName()) {
        ChangeLine.Key key = line.claim(name);
        in.nextToken();
        if (key.holdsFields()) {
          line.fields =
              readFields(
                  in,
                  key,
                  line.group != null ? line.group : findGroup(utf8, offset, length),
                  new LineBytes(utf8, offset, length));
        } else if (key == ChangeLine.Key.CHILDREN) {
          line.children =
              ChildrenJson.readSent(
                  in, line.group != null ? line.group : findGroup(utf8, offset, length));
        } else {
          readScalar(in, key, line);
        }
      }
      if (in.nextToken() != null) {
        throw new InvalidInputException(
            "the line goes on after its object; send one change a line");
      }
      Change change = line.toChange(configuration, asOf);
      return fromBackup && change instanceof Change.Put put ? savedWithoutMarks(put) : change;
    } catch (JacksonException e) {
      throw Json.malformed(e);
    }
  }

  /**
   * A backup of 0.2.0 or earlier does not say which values were bulk rows. Most are restored as
   * such, but a takedown is not, since the stream could then lift it at its own version.
   */
  private Change savedWithoutMarks(Change.Put put) {
    if (!requireNonNull(configuration.group(put.group())).hides(put.fields())) {
      return put;
    }
    Cell cell = new Cell(put.group(), 0, put.version(), null, false, 0, put.fields());
    return new Change.RestoreCell(put.id(), cell, null);
  }

  private JsonParser parser(byte[] utf8, int offset, int length) {
    return fromBackup ? Json.backupParser(utf8, offset, length) : Json.parser(utf8, offset, length);
  }

  /** The group of this name, or a refusal that suggests the nearest. */
  public static GroupSpec group(Configuration configuration, String name) {
    GroupSpec group = configuration.group(name);
    if (group == null) {
      List<String> known = configuration.groups().stream().map(GroupSpec::name).toList();
      throw new InvalidInputException(Names.unknown("group", name, known));
    }
    return group;
  }

  private Fields readFields(JsonParser in, ChangeLine.Key key, GroupSpec group, LineBytes line) {
    return switch (key) {
      case ADD -> FieldsReader.readAmounts(in, group);
      case PATCH -> FieldsReader.readPatch(in, group);
      default ->
          fromBackup ? FieldsReader.readStored(in, group) : FieldsReader.read(in, group, line);
    };
  }

  private void readScalar(JsonParser in, ChangeLine.Key key, ChangeLine line) {
    try {
      switch (key) {
        case ID -> line.id = readId(in);
        case GROUP -> line.group = readGroup(in);
        case VERSION, ANNOUNCE, RESTORE -> line.version = VersionJson.read(in);
        case EXPECT ->
            line.version = in.hasToken(JsonToken.VALUE_NULL) ? null : VersionJson.read(in);
        case LIFE -> line.life = new Life(VersionJson.fromSource(VersionJson.read(in)));
        case WRITER -> line.writer = ValueReader.string(in, "a writer's name", MAX_WRITER_BYTES);
        case SEQ -> line.seq = ValueReader.integer(in);
        case CREATE -> line.creates = ValueReader.flag(in);
        case COMPLETE -> line.isComplete = ValueReader.flag(in);
        case DELETE -> {
          if (!ValueReader.flag(in)) {
            throw Json.expected("true", in);
          }
        }
        case FIELDS, ADD, PATCH, CHILDREN -> throw new AssertionError(key);
      }
    } catch (InvalidInputException e) {
      throw Json.at("\"" + key.label + "\"", e);
    }
  }

  private static ItemId readId(JsonParser in) {
    if (!in.hasToken(JsonToken.VALUE_STRING)) {
      throw Json.expected("a string", in);
    }
    return ItemId.of(in.getString());
  }

  private GroupSpec readGroup(JsonParser in) {
    return group(
        configuration, ValueReader.string(in, "a group's name", ValueReader.MAX_KEYWORD_BYTES));
  }

  /** Looks ahead for the group, when a line gives its fields first. */
  private GroupSpec findGroup(byte[] utf8, int offset, int length) {
    try (JsonParser in = parser(utf8, offset, length)) {
      in.nextToken();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        if (name.equals(ChangeLine.Key.GROUP.label)) {
          return readGroup(in);
        }
        in.skipChildren();
      }
    }
    throw ChangeLine.missing(ChangeLine.Key.GROUP);
  }
}
