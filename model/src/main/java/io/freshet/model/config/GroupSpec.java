package io.freshet.model.config;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.KnownFields;
import io.freshet.model.LooseText;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.VersionUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Fields that come from the same source, and so share a version.
 *
 * @param id stable for the cluster's life, and never reused
 * @param numberedByStaging whether it is written with expect, add and patch, not with versions
 * @param hideWhen by field id, the values that hide the item
 * @param required whether the item is hidden until this group has a value
 * @param serveStale whether an owed group shows its older value, marked stale
 * @param link for a linked group, the keyword field that names the parent
 * @param deletePardons for a linked group, whether the delete of a parent lifts its ban
 * @param lookup how an announced version is fetched; the sources module reads it
 * @param many whether it holds an item's rows of a child table, as a {@link ChildList}
 * @param versionUnit what its bare versions count, if they have the size of such times
 * @param ruledLate whether it may hold takedowns in another spelling, as {@link LateRules} says
 */
public record GroupSpec(
    int id,
    String name,
    List<FieldSpec> fields,
    boolean numberedByStaging,
    Map<Integer, Set<Object>> hideWhen,
    boolean required,
    boolean serveStale,
    @Nullable Derivation derive,
    @Nullable FieldRef link,
    boolean deletePardons,
    @Nullable JsonNode lookup,
    boolean many,
    VersionUnit versionUnit,
    boolean ruledLate) {

  /** Ends the name of the group that holds another's values by its next model. */
  public static final String NEXT = "@next";

  /** The name of the field by which a child's own row names its item. */
  public static final String ITEM = "@item";

  /**
   * How a derived group is computed.
   *
   * @param from its inputs
   * @param model raised by the user to derive every item again
   * @param settings the whole {@code derive} block; the sources module reads it
   */
  public record Derivation(List<FieldRef> from, long model, JsonNode settings) {
    /** The ids of the inputs' groups, rising. */
    public int[] inputGroups() {
      return from.stream().mapToInt(FieldRef::group).distinct().sorted().toArray();
    }

    public boolean hasSeveralGroups() {
      for (FieldRef input : from) {
        if (input.group() != from.getFirst().group()) {
          return true;
        }
      }
      return false;
    }

    /** The input groups' versions in turn, with 0 for one without a value; null if none has one. */
    public @Nullable Version versionOfInputs(Row row) {
      Version joined = null;
      boolean any = false;
      for (int group : inputGroups()) {
        Version version = row.cell(group).version();
        any |= version != null;
        Version next = requireNonNullElse(version, Version.of(0));
        joined = joined == null ? next : joined.append(next);
      }
      return any ? joined : null;
    }
  }

  /** Such a group is derived and stored like any other, but is not served and hides nothing. */
  public boolean isNextModel() {
    return derive != null && name.endsWith(NEXT);
  }

  /** Its name in the configuration's text. */
  public String givenName() {
    return isNextModel() ? name.substring(0, name.length() - NEXT.length()) : name;
  }

  GroupSpec asNextModel() {
    List<FieldSpec> stored = fields.stream().map(FieldSpec::onlyStored).toList();
    return new GroupSpec(
        id,
        name + NEXT,
        stored,
        false,
        Map.of(),
        false,
        false,
        derive,
        null,
        false,
        null,
        false,
        versionUnit,
        ruledLate);
  }

  /**
   * The group as the children's own rows have it. Like parents, they have names apart from the
   * items'. The first field names the child's item.
   */
  GroupSpec asChildRows(int owner) {
    FieldSpec item = new FieldSpec(ChildList.LEDGER, ITEM, FieldType.KEYWORD, false, 1, false, 0);
    List<FieldSpec> all = Stream.concat(Stream.of(item), fields.stream()).toList();
    FieldRef none = new FieldRef(owner, -1);
    return new GroupSpec(
        id,
        name,
        all,
        false,
        hideWhen,
        false,
        false,
        null,
        none,
        true,
        null,
        false,
        versionUnit,
        ruledLate);
  }

  /** Whether it is a group as {@link Configuration#ofChildRows} has it. */
  public boolean isOfChildRows() {
    return link != null && link.field() < 0;
  }

  GroupSpec withFields(List<FieldSpec> some) {
    return new GroupSpec(
        id,
        name,
        some,
        numberedByStaging,
        hideWhen,
        required,
        serveStale,
        derive,
        link,
        deletePardons,
        lookup,
        many,
        versionUnit,
        ruledLate);
  }

  /**
   * A source's version as the group counts it. It may be one that was stored before a conversion.
   */
  public Version counted(Version version) {
    return isConverted() && versionUnit.fits(version)
        ? versionUnit.toMicroseconds(version)
        : version;
  }

  /** Whether an operator has stated a unit from which its versions are converted. */
  public boolean isConverted() {
    return versionUnit != VersionUnit.MICROSECONDS;
  }

  public @Nullable FieldSpec field(String fieldName) {
    for (FieldSpec field : fields) {
      if (field.name().equals(fieldName)) {
        return field;
      }
    }
    return null;
  }

  /** The length of an array that is indexed by field id. */
  public int fieldSlots() {
    int slots = 0;
    for (FieldSpec field : fields) {
      slots = Math.max(slots, field.id() + 1);
    }
    return slots;
  }

  public KnownFields knownFields() {
    int slots = fieldSlots();
    return slots == fields.size()
        ? new KnownFields(slots, List.of())
        : KnownFields.of(slots, id -> fields.stream().anyMatch(field -> field.id() == id));
  }

  /** The fields that the group is derived from or linked by. */
  public List<FieldRef> inputs() {
    return derive != null ? derive.from() : link != null ? List.of(link) : List.of();
  }

  public boolean dependsOn(int group) {
    for (FieldRef input : inputs()) {
      if (input.group() == group) {
        return true;
      }
    }
    return false;
  }

  /** Other values can hide an item too, which {@link Configuration#valueCanHide} knows of. */
  public boolean hasHideWhen() {
    return !hideWhen.isEmpty();
  }

  /** Whether the group's {@code hide_when} lists this value. */
  public boolean hides(Fields value) {
    for (Map.Entry<Integer, Set<Object>> rule : hideWhen.entrySet()) {
      Object held = value.get(rule.getKey());
      if (held instanceof List<?> list
          ? list.stream().anyMatch(one -> isListed(one, rule.getValue()))
          : isListed(held, rule.getValue())) {
        return true;
      }
    }
    return false;
  }

  private boolean isListed(@Nullable Object held, Set<Object> listed) {
    return (ruledLate && held instanceof String text)
        ? listed.stream().anyMatch(one -> LooseText.equal(one.toString(), text))
        : (held != null && listed.contains(held));
  }

  GroupSpec withRuledLate(boolean isLate) {
    return new GroupSpec(
        id,
        name,
        fields,
        numberedByStaging,
        hideWhen,
        required,
        serveStale,
        derive,
        link,
        deletePardons,
        lookup,
        many,
        versionUnit,
        isLate);
  }

  public boolean returnsAll() {
    for (FieldSpec field : fields) {
      if (!field.returned()) {
        return false;
      }
    }
    return true;
  }
}
