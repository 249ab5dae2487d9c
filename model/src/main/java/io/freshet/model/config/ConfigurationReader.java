package io.freshet.model.config;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.freshet.model.VersionUnit;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns YAML into a configuration, refusing whatever is wrong with it. */
final class ConfigurationReader {
  private static final int MAX_GROUPS = 64;
  private static final int MAX_FIELDS = 256;
  private static final int MAX_SOURCES = 256;
  private static final int MAX_WEIGHT = 1000;

  /** A derived version holds the versions of them all. */
  private static final int MAX_INPUT_GROUPS = 4;

  private static final int MAX_HOPS = 2;

  private static final Pattern NAME = Pattern.compile("[\\p{L}_][\\p{L}\\p{M}\\p{N}_-]{0,63}");
  private static final List<String> TYPES =
      Stream.of(FieldType.values()).map(FieldType::label).toList();
  private static final String STANDARD_ANALYZER = "standard";
  private static final List<String> ANALYZERS =
      Stream.concat(Stream.of(STANDARD_ANALYZER), Stream.of(Language.values()).map(Language::label))
          .toList();

  private final Setting groups;
  private final Ids ids;
  private final Set<String> many;

  /** The groups that get the ids of their next models. */
  private final Set<String> next;

  private final Map<String, List<FieldSpec>> fieldsByGroup = new LinkedHashMap<>();

  private ConfigurationReader(Setting root, Ids ids, Set<String> next) {
    this.next = next;
    this.groups = root.get("groups");
    this.many = ChildGroups.namedIn(root);
    this.ids = ids;
    for (String group : names(groups, "groups", 1, MAX_GROUPS)) {
      Setting spec = groups.get(group);
      spec.allowOnly(
          "fields",
          "versions",
          "hide_when",
          "required",
          "serve_stale",
          "derive",
          "link",
          "delete_pardons",
          "version_unit",
          "lookup",
          "many");
      if (many.contains(group)) {
        ids.reserveFirstField(group);
      }
      Setting fields = spec.get("fields");
      fieldsByGroup.put(
          group,
          names(fields, "fields", 1, MAX_FIELDS).stream()
              .map(field -> field(ids.ofField(idName(group), field), field, fields.get(field)))
              .toList());
    }
  }

  private String idName(String group) {
    return next.contains(group) ? group + GroupSpec.NEXT : group;
  }

  static Configuration read(long version, String yaml, Ids ids) {
    return read(version, yaml, yaml, ids);
  }

  static Configuration read(long version, String yaml, String servedYaml, Ids ids) {
    Setting root = Setting.root(servedYaml);
    root.allowOnly("owner", "groups", "sources", "synonyms", "serve");
    ConfigurationReader reader = new ConfigurationReader(root, ids, Set.of());
    List<GroupSpec> nextModels = yaml.equals(servedYaml) ? List.of() : reader.nextModelsIn(yaml);
    List<GroupSpec> groups =
        Stream.concat(
                reader.fieldsByGroup.keySet().stream().map(reader::group), nextModels.stream())
            .sorted(Comparator.comparingInt(GroupSpec::id))
            .toList();
    int owner = reader.writtenGroup(root.get("owner"), root.get("owner").text(), "derive", "link");
    if (reader.many.contains(root.get("owner").text())) {
      throw root.get("owner").error("an item has one row of its owner, so that cannot be `many`");
    }
    Schedule schedule = reader.schedule(root.get("serve"));
    return new Configuration(
        version,
        owner,
        ZonedBounds.appliedTo(groups, schedule),
        sources(root.get("sources")),
        new Synonyms(root.get("synonyms")),
        schedule,
        yaml,
        servedYaml,
        ids.fieldIdsUsed(),
        Indexing.FIRST,
        Transition.NONE,
        0,
        Restoring.NO);
  }

  /** The groups that another text gives another model than they are served by. */
  private List<GroupSpec> nextModelsIn(String yaml) {
    Setting wanted = Setting.root(yaml).get("groups");
    List<String> names =
        wanted.keys().stream()
            .filter(name ->
                modelOf(wanted.get(name).get("derive")) != modelOf(groups.get(name).get("derive")))
            .toList();
    ConfigurationReader reader =
        new ConfigurationReader(Setting.root(yaml), ids, Set.copyOf(names));
    return names.stream().map(name -> reader.group(name).asNextModel()).toList();
  }

  private static SortedMap<String, JsonNode> sources(Setting sources) {
    SortedMap<String, JsonNode> byName = new TreeMap<>();
    if (sources.isGiven()) {
      for (String name : names(sources, "sources", 0, MAX_SOURCES)) {
        byName.put(name, block(sources.get(name)));
      }
    }
    return Collections.unmodifiableSortedMap(byName);
  }

  /** A map whose keys the sources module checks. */
  private static JsonNode block(Setting block) {
    if (block.keys().isEmpty()) {
      throw block.error("has no settings");
    }
    return block.json();
  }

  private static List<String> names(Setting map, String kind, int min, int max) {
    List<String> names = map.keys();
    if (names.size() < min || names.size() > max) {
      throw map.error("there must be " + min + " to " + max + " " + kind + ", not " + names.size());
    }
    for (String name : names) {
      if (!NAME.matcher(name).matches()) {
        throw map.error(
            Names.quote(name)
                + " is not a valid name: use up to 64 letters, digits, '_' and '-',"
                + " starting with a letter or '_'");
      }
    }
    return names;
  }

  private static FieldSpec field(int id, String name, Setting spec) {
    boolean longForm = spec.json().isObject();
    if (longForm) {
      spec.allowOnly(
          "type",
          "index",
          "weight",
          "phrases",
          "analyzer",
          "dimensions",
          "precision",
          "returned",
          "time_zone");
    }
    String label = (longForm ? spec.get("type") : spec).oneOf("type", TYPES);
    FieldType type = FieldType.valueOf(label.toUpperCase(Locale.ROOT));
    Setting weight = optionOf(FieldType.TEXT, type, spec.get("weight"));
    Setting phrases = optionOf(FieldType.TEXT, type, spec.get("phrases"));
    Setting dimensions = optionOf(FieldType.VECTOR, type, spec.get("dimensions"));
    boolean indexed = spec.get("index").flagOr(type != FieldType.JSON);
    if (indexed && type == FieldType.JSON) {
      throw spec.get("index").error("a json field is only stored, and cannot be indexed");
    }
    return new FieldSpec(
        id,
        name,
        type,
        indexed,
        weight.isGiven() ? weight.positiveNumber(MAX_WEIGHT) : 1,
        phrases.flagOr(true),
        dimensions.isGiven() ? (int) dimensions.integer(1, FieldSpec.MAX_DIMENSIONS) : 0,
        language(optionOf(FieldType.TEXT, type, spec.get("analyzer"))),
        spec.get("returned").flagOr(true),
        precision(optionOf(FieldType.VECTOR, type, spec.get("precision"))),
        new LocalTimes(
            zone(optionOf(FieldType.TIMESTAMP, type, spec.get("time_zone"))), false, false));
  }

  private static @Nullable ZoneId zone(Setting zone) {
    try {
      return zone.isGiven() ? ZoneId.of(zone.text()) : null;
    } catch (DateTimeException e) {
      throw zone.error(
          Names.quote(zone.text())
              + " is no time zone; name one such as UTC or America/Los_Angeles");
    }
  }

  private static Precision precision(Setting precision) {
    return precision.isGiven()
        ? Precision.valueOf(
            precision.oneOf("precision", List.of("float", "half", "byte")).toUpperCase(Locale.ROOT))
        : Precision.FLOAT;
  }

  private static @Nullable Language language(Setting analyzer) {
    String name = analyzer.isGiven() ? analyzer.oneOf("analyzer", ANALYZERS) : STANDARD_ANALYZER;
    return name.equals(STANDARD_ANALYZER) ? null : Language.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static Setting optionOf(FieldType needed, FieldType actual, Setting option) {
    if (option.isGiven() && needed != actual) {
      throw option.error("applies to " + needed.label() + " fields, not to " + actual.label());
    }
    return option;
  }

  private GroupSpec group(String name) {
    Setting spec = groups.get(name);
    Setting versions = spec.get("versions");
    boolean byStaging =
        versions.isGiven()
            && versions.oneOf("value", List.of("source", "staging")).equals("staging");
    List<String> kinds =
        Stream.concat(
                Stream.of("derive", "link", "lookup").filter(key -> spec.get(key).isGiven()),
                byStaging ? Stream.of("versions: staging") : Stream.empty())
            .toList();
    if (kinds.size() > 1 && !kinds.equals(List.of("link", "lookup"))) {
      throw spec.error("a group cannot have both " + kinds.get(0) + " and " + kinds.get(1));
    }
    if (many.contains(name)) {
      ChildGroups.check(spec, kinds, requireNonNull(fieldsByGroup.get(name)));
    }
    Setting pardons = spec.get("delete_pardons");
    if (pardons.isGiven() && !spec.get("link").isGiven()) {
      throw pardons.error(
          "applies to linked groups; in any other, a delete always lifts a takedown");
    }
    return new GroupSpec(
        ids.ofGroup(idName(name)),
        name,
        requireNonNull(fieldsByGroup.get(name)),
        byStaging,
        spec.get("hide_when").isGiven() ? hideWhen(name, spec.get("hide_when")) : Map.of(),
        spec.get("required").flagOr(false),
        spec.get("serve_stale").flagOr(false),
        spec.get("derive").isGiven() ? derivation(spec.get("derive")) : null,
        spec.get("link").isGiven() ? link(name) : null,
        pardons.flagOr(false),
        spec.get("lookup").isGiven() ? block(spec.get("lookup")) : null,
        many.contains(name),
        versionUnit(
            spec.get("version_unit"),
            byStaging || spec.get("derive").isGiven() || many.contains(name)),
        false);
  }

  private static VersionUnit versionUnit(Setting unit, boolean isUnfit) {
    if (!unit.isGiven()) {
      return VersionUnit.MICROSECONDS;
    }
    if (isUnfit) {
      throw unit.error(
          "does not apply to a group that is derived, holds children, or is numbered by staging");
    }
    List<String> labels =
        Stream.of(VersionUnit.values())
            .filter(each -> each != VersionUnit.MICROSECONDS)
            .map(VersionUnit::label)
            .toList();
    return VersionUnit.valueOf(unit.oneOf("unit", labels).toUpperCase(Locale.ROOT));
  }

  private Map<Integer, Set<Object>> hideWhen(String group, Setting rules) {
    ImmutableMap.Builder<Integer, Set<Object>> byField = ImmutableMap.builder();
    for (String name : rules.keys()) {
      Setting rule = rules.get(name);
      FieldSpec field = fieldOf(rule, group, name);
      ImmutableSet.Builder<Object> values = ImmutableSet.builder();
      for (Setting value : rule.values()) {
        switch (field.type()) {
          case KEYWORD -> values.add(value.text());
          case LONG -> values.add(value.integer(Long.MIN_VALUE, Long.MAX_VALUE));
          case BOOLEAN -> values.add(value.flag());
          default ->
              throw rule.error(
                  "only keyword, long and boolean fields can hide an item, and this one is "
                      + field.type().label());
        }
      }
      byField.put(field.id(), values.build());
    }
    return byField.buildOrThrow();
  }

  private GroupSpec.Derivation derivation(Setting derive) {
    JsonNode settings = block(derive);
    List<FieldRef> from =
        derive.get("from").values().stream()
            .map(input -> reference(input, EnumSet.allOf(FieldType.class), "derive", "link"))
            .distinct()
            .toList();
    if (from.stream().map(FieldRef::group).distinct().count() > MAX_INPUT_GROUPS) {
      throw derive
          .get("from")
          .error("the inputs may be of at most " + MAX_INPUT_GROUPS + " groups");
    }
    return new GroupSpec.Derivation(from, modelOf(derive), settings);
  }

  private static long modelOf(Setting derive) {
    Setting model = derive.get("model");
    return model.isGiven() ? model.integer(0, Long.MAX_VALUE) : 0;
  }

  private Schedule schedule(Setting serve) {
    if (!serve.isGiven()) {
      return Schedule.ALWAYS;
    }
    block(serve);
    serve.allowOnly("from", "until");
    return new Schedule(bound(serve.get("from")), bound(serve.get("until")));
  }

  private @Nullable FieldRef bound(Setting place) {
    if (!place.isGiven()) {
      return null;
    }
    if (many.contains(groupIn(place))) {
      throw place.error(place.text() + " is a list, and an item has one time for each bound");
    }
    FieldRef bound = reference(place, EnumSet.of(FieldType.TIMESTAMP), "derive");
    if (!groups.get(groupIn(place)).get("fields").get(fieldIn(place)).get("index").flagOr(true)) {
      throw place.error(place.text() + " has index: false, and searches must filter on it");
    }
    return bound;
  }

  private FieldRef link(String group) {
    Setting link = groups.get(group).get("link");
    FieldRef field = reference(link, EnumSet.of(FieldType.KEYWORD), "derive");
    List<String> path = new ArrayList<>(List.of(group));
    for (Setting hop = link; hop.isGiven(); hop = groups.get(path.getLast()).get("link")) {
      boolean isCycle = path.contains(groupIn(hop));
      path.add(groupIn(hop));
      if (isCycle) {
        throw link.error("the links form a cycle: " + String.join(" to ", path));
      }
    }
    if (path.size() - 1 > MAX_HOPS) {
      throw link.error(
          "a link may have at most "
              + MAX_HOPS
              + " hops, and this one has more: "
              + String.join(" to ", path));
    }
    return field;
  }

  private static String groupIn(Setting reference) {
    return partsOf(reference)[0];
  }

  private static String fieldIn(Setting reference) {
    return partsOf(reference)[1];
  }

  private static String[] partsOf(Setting place) {
    String[] parts = place.text().split("\\.", -1);
    if (parts.length != 2) {
      throw place.error("expected group.field, but found " + Names.quote(place.text()));
    }
    return parts;
  }

  private FieldRef reference(Setting place, Set<FieldType> types, String... barredKeys) {
    int group = writtenGroup(place, groupIn(place), barredKeys);
    FieldSpec field = fieldOf(place, groupIn(place), fieldIn(place));
    if (!types.contains(field.type())) {
      String needed = types.stream().map(FieldType::label).collect(Collectors.joining(" or "));
      throw place.error(place.text() + " must be a " + needed + ", not " + field.type().label());
    }
    return new FieldRef(group, field.id());
  }

  /** The id of a group that has none of some keys. */
  private int writtenGroup(Setting place, String name, String... barredKeys) {
    if (!fieldsByGroup.containsKey(name)) {
      throw place.error(Names.unknown("group", name, fieldsByGroup.keySet()));
    }
    if (Stream.of(barredKeys).anyMatch(key -> groups.get(name).get(key).isGiven())) {
      throw place.error(
          "needs a group that a source writes, but " + name + " is derived or linked");
    }
    return ids.ofGroup(name);
  }

  private FieldSpec fieldOf(Setting place, String group, String name) {
    List<FieldSpec> fields = requireNonNull(fieldsByGroup.get(group));
    List<String> names = fields.stream().map(FieldSpec::name).toList();
    if (!names.contains(name)) {
      throw place.error(Names.unknown("field", name, names));
    }
    return fields.get(names.indexOf(name));
  }
}
