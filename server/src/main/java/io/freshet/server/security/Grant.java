package io.freshet.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.freshet.control.CollectionId;
import io.freshet.search.query.request.Sight;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a caller may do.
 *
 * @param name the name of its key
 * @param groups the groups that {@link Permission#WRITE} covers
 * @param filter what every item that it reads must pass; null for none
 * @param fields the only groups and fields that it reads; null for all
 * @param meaning null if it has no filter, or an earlier release made it
 * @param collections by their ids, the names of those that it reaches; null for {@code default}
 *     alone. An admin reaches all
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Grant(
    String name,
    Set<Permission> permissions,
    Set<String> groups,
    @Nullable ObjectNode filter,
    @Nullable List<String> fields,
    @Nullable FilterMeaning meaning,
    @Nullable Map<String, String> collections) {
  private static final Map<String, String> ONLY_DEFAULT =
      Map.of(KeyRing.DEFAULT_ID, CollectionId.DEFAULT.name());

  /** For every caller of a loopback node that has no credentials. */
  public static final Grant LOOPBACK = new Grant("http", Set.of(Permission.ADMIN), Set.of());

  /** For a caller of a public route, whose key is not looked at. */
  public static final Grant NOTHING = new Grant("anonymous", Set.of(), Set.of());

  /** One that reads every item and field that its roles allow. */
  public Grant(String name, Set<Permission> permissions, Set<String> groups) {
    this(name, permissions, groups, null, null, null);
  }

  /** One that reaches only {@code default}, unless it is an admin's. */
  public Grant(
      String name,
      Set<Permission> permissions,
      Set<String> groups,
      @Nullable ObjectNode filter,
      @Nullable List<String> fields,
      @Nullable FilterMeaning meaning) {
    this(name, permissions, groups, filter, fields, meaning, null);
  }

  public boolean reaches(KeyRing collection) {
    return isAdmin() || reached().containsKey(collection.id());
  }

  private Map<String, String> reached() {
    return collections == null ? ONLY_DEFAULT : collections;
  }

  /** The same, reaching these collections and no other. */
  public Grant in(List<KeyRing> only) {
    return reaching(
        only.stream().collect(Collectors.toMap(KeyRing::id, KeyRing::name, (one, _) -> one)));
  }

  /** The same, reaching one more. */
  Grant alsoIn(KeyRing other) {
    Map<String, String> all = new TreeMap<>(reached());
    all.put(other.id(), other.name());
    return reaching(all);
  }

  /** The same, as a backup holds it: it reaches whatever the backup is restored into. */
  Grant unbound() {
    return reaching(ONLY_DEFAULT);
  }

  private Grant reaching(Map<String, String> all) {
    return new Grant(
        name,
        permissions,
        groups,
        filter,
        fields,
        meaning,
        isAdmin() || all.equals(ONLY_DEFAULT) ? null : new TreeMap<>(all));
  }

  /** With a filter of its own, which the caller may change. */
  public Sight sight() {
    return new Sight(
        allows(Permission.HIDDEN),
        filter == null ? null : filter.deepCopy(),
        filterMeaning().types(),
        fields,
        0,
        name);
  }

  public FilterMeaning filterMeaning() {
    return meaning == null ? FilterMeaning.UNRECORDED : meaning;
  }

  public Grant withMeaning(FilterMeaning other) {
    return new Grant(name, permissions, groups, filter, fields, other, collections);
  }

  public boolean isAdmin() {
    return permissions.contains(Permission.ADMIN);
  }

  public boolean allows(Permission permission) {
    return isAdmin() || permissions.contains(permission);
  }

  public boolean mayWrite(String group) {
    return isAdmin() || (permissions.contains(Permission.WRITE) && groups.contains(group));
  }
}
