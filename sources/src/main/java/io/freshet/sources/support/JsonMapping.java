package io.freshet.sources.support;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.values.ColumnValue.Document;
import io.freshet.sources.values.ConversionTable;
import io.freshet.sources.values.Takedowns;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BigIntegerNode;
import tools.jackson.databind.node.BooleanNode;

/**
 * Finds an item's id, its version and one group's fields in another system's JSON. Keys that it
 * does not need are ignored, unless they look like a {@linkplain KeyDrift renamed field}. Its
 * methods throw {@link InvalidInputException}.
 *
 * @param namesVersion whether the version's path was given
 * @param life where the item's life is; null if the documents name none
 * @param container the object that holds the fields
 * @param places by field, its path within the container
 * @param deleted where {@code true} says that the source has no value for the item
 * @param create where {@code true} says that the item is new, even if its id is not
 */
public record JsonMapping(
    JsonPath id,
    JsonPath version,
    boolean namesVersion,
    @Nullable JsonPath life,
    @Nullable JsonPath deleted,
    @Nullable JsonPath create,
    JsonPath container,
    Map<FieldSpec, JsonPath> places,
    GroupSpec group,
    KeyDrift drift,
    Statements statements) {

  /** Where Debezium marks a delete when it sends rows without their envelopes. */
  private static final JsonPath REWRITTEN_DELETE = JsonPath.of("__deleted");

  private static final Pattern DIGITS = Pattern.compile("[0-9]{1,19}");

  /** Reads a value that is not null, from its place in the container. */
  public interface Decoder {
    @Nullable Object read(JsonNode value, FieldSpec field, JsonPath place);

    /** Whether the value, which may be null, is what its encoding also has for one left out. */
    default boolean mayBeUnset(JsonNode value, JsonPath place) {
      return false;
    }
  }

  /** Reads a {@code paths} block, whose keys the caller has checked. */
  public static JsonMapping read(Setting paths, GroupSpec group, Statements statements) {
    return read(paths, group, statements, "fields", "id");
  }

  /** The same, for documents that usually have their fields and their id elsewhere. */
  public static JsonMapping read(
      Setting paths,
      GroupSpec group,
      Statements statements,
      String usualContainer,
      String usualId) {
    Setting fields = paths.get("fields");
    boolean byField = fields.json().isObject();
    if (byField) {
      fields.allowOnly(group.fields().stream().map(FieldSpec::name).toArray(String[]::new));
    }
    JsonPath id = JsonPath.read(paths.get("id"), usualId);
    JsonPath version = JsonPath.read(paths.get("version"), "version");
    JsonPath container = byField ? JsonPath.of(".") : JsonPath.read(fields, usualContainer);
    Map<FieldSpec, JsonPath> places = new LinkedHashMap<>();
    for (FieldSpec field : group.fields()) {
      places.put(
          field,
          field.name().equals(GroupSpec.ITEM)
              ? within(container, id, paths.get("id"))
              : JsonPath.read(fields.get(field.name()), field.name()));
    }
    List<JsonPointer> ofFields =
        places.values().stream().map(place -> container.pointer().append(place.pointer())).toList();
    JsonPath deleted = flag(paths, "deleted", ofFields);
    JsonPath create = flag(paths, "create", ofFields);
    List<JsonPath> others = new ArrayList<>(List.of(id, version));
    JsonPath life = paths.get("life").isGiven() ? JsonPath.read(paths.get("life"), ".") : null;
    Stream.of(life, deleted, create).filter(Objects::nonNull).forEach(others::add);
    if (paths.get("ignore").isGiven()) {
      paths.get("ignore").values().forEach(path -> others.add(JsonPath.read(path, ".")));
    }
    KeyDrift drift = new KeyDrift(group, statements.hiding(), container, places, others);
    return new JsonMapping(
        id,
        version,
        paths.get("version").isGiven(),
        life,
        deleted,
        create,
        container,
        places,
        group,
        drift,
        statements);
  }

  /** A child's own row has its item's id as a field. */
  private static JsonPath within(JsonPath container, JsonPath id, Setting place) {
    String prefix = container.text().equals(".") ? "" : container.text() + ".";
    if (!place.isGiven() || !id.text().startsWith(prefix)) {
      throw place.error(
          "name the column that has the child's item, such as " + prefix + "video_id");
    }
    return JsonPath.of(id.text().substring(prefix.length()));
  }

  /**
   * A flag has no default place where that is a field's, whose value it would take for an order.
   */
  private static @Nullable JsonPath flag(Setting paths, String name, List<JsonPointer> ofFields) {
    JsonPath path = JsonPath.read(paths.get(name), name);
    return paths.get(name).isGiven() || !ofFields.contains(path.pointer()) ? path : null;
  }

  public static ItemId toId(JsonNode value) {
    if (!value.isString() && !value.isIntegralNumber()) {
      throw new InvalidInputException("an id must be a string or an integer");
    }
    return ItemId.of(value.asString());
  }

  public ItemId idOf(JsonNode document) {
    return toId(id.require(document, "id"));
  }

  public @Nullable Version versionOf(JsonNode document) {
    JsonNode value = version.find(document);
    try {
      return value == null ? null : group.counted(VersionJson.read(asNumber(value)));
    } catch (InvalidInputException e) {
      throw new InvalidInputException("the version: " + e.getMessage());
    }
  }

  public @Nullable Life lifeOf(JsonNode document) {
    JsonNode value = life == null ? null : life.find(document);
    return value == null ? null : VersionJson.readLife(asNumber(value));
  }

  /** Protobuf's JSON, and many other writers, put a number of 64 bits in a string. */
  private static JsonNode asNumber(JsonNode value) {
    return value.isString() && DIGITS.matcher(value.stringValue()).matches()
        ? BigIntegerNode.valueOf(new BigInteger(value.stringValue()))
        : value;
  }

  public boolean isDeleted(JsonNode document) {
    return isSet(deleted, document);
  }

  /** Whether it is the old row of a delete, which has its last version at best. */
  public boolean isDeletedRow(JsonNode document) {
    return isSet(REWRITTEN_DELETE, document);
  }

  private static boolean isSet(@Nullable JsonPath path, JsonNode document) {
    if (path == null) {
      return false;
    }
    try {
      return BooleanNode.TRUE.equals(
          ConversionTable.convert(new Document(document.at(path.pointer())), FieldType.BOOLEAN));
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "expected true or false at %s; if that is the time of a soft delete, map it to a field, and name that under serve.until"
              .formatted(Names.quote(path.text())));
    }
  }

  public boolean isCreation(JsonNode document) {
    return create != null && BooleanNode.TRUE.equals(create.find(document));
  }

  public Fields fieldsOf(JsonNode document) {
    return fieldsOf(
        document,
        (value, field, _) ->
            Takedowns.of(group, field)
                .spellLoosely(ConversionTable.read(new Document(value), field)));
  }

  public Fields fieldsOf(JsonNode document, Decoder decoder) {
    JsonNode object = container.require(document, "object of fields");
    if (!object.isObject()) {
      throw new InvalidInputException("expected an object at " + Names.quote(container.text()));
    }
    drift.check(document);
    @Nullable Object[] values = new Object[group.fieldSlots()];
    places.forEach((field, place) -> {
      JsonNode value = place.find(object);
      try {
        if (value != null) {
          values[field.id()] = decoder.read(value, field, place);
        }
      } catch (InvalidInputException e) {
        throw new InvalidInputException(group.name() + "." + field.name() + ": " + e.getMessage());
      }
    });
    return FieldsReader.encode(values)
        .noting(statements.unstated(places, place -> isStated(object, place, decoder)));
  }

  /** A null on the way to a field states that field too. */
  private static boolean isStated(JsonNode object, JsonPath place, Decoder decoder) {
    JsonPointer reached = place.pointer();
    while (object.at(reached).isMissingNode()) {
      reached = reached.head();
    }
    JsonNode value = object.at(reached);
    return (value.isNull() || reached.equals(place.pointer())) && !decoder.mayBeUnset(value, place);
  }
}
